# Waits failed at a restart, and ignored their timeout

**Found by** a model that tested the clients.

**Symptom.** `wait_for_result` raised if the node was killed after the final status, or a proxy answered 502. With a paused node, a timeout of 2 s still blocked after 25 s.

**Cause.** Only the status was requested in the retry loop, and each request had the client's timeout of 150 s.

**Fix.** One function retries all requests of a wait, and limits each to the deadline plus 2 s. The statuses 502 and 504 are `UnavailableError`.

**Cost.** None.

**Test.** `tests/node/test_waits.py`.
