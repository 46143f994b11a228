# Parallel downloads took 2 GB and excluded the node's member

- **Found by** a model that tested under load.
- **Symptom.** Eight CSV downloads of a result with 50,000 lanes took 2 GB, and other sessions meanwhile left the member out.
- **Cause.** Each request derived and converted the result at once, in its own thread. The event loop waited 5 ms for the interpreter lock after each system call.
- **Fix.** Results, comparisons and contribution reports are derived one at a time, and not for a client that has left. Threads switch after 0.1 ms.
- **Failed attempt.** The queue alone bounded the memory, but the member still missed 2 of 12 sessions.
- **Cost.** A download waits for the earlier ones. The peak is 504 MB.
- **Test.** `tests/node/test_concurrent_exports.py`.
