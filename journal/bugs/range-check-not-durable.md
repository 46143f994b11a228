# After a kill, a rejected file was rejected again under other ranges

**Found by** a model that tested the clients.

**Symptom.** A node that was killed 3 s after a range error gave the organizer a second answer about the same file.

**Cause.** The record of the file's first limits waited for the next commit.

**Fix.** A rejection and a dry run answer only once the record is durable.

**Cost.** Each waits for one commit.

**Test.** `tests/node/test_request_order.py`.
