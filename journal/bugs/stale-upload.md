# An upload that timed out replaced a later acknowledged write

**Found by** a model that tested the clients.

**Symptom.** With the node paused, one client timed out on a new connection, and another then withdrew or corrected on an established one. In 21 of 44 trials the first upload was applied last, and counted.

**Cause.** Requests were numbered when their handlers started. The event loop reads established connections before it accepts queued ones, and it ran the requests of clients that had gone.

**Fix.** Every write polls its socket for a closed peer when it starts, and a submission again right before it is applied. Requests are ordered by the kernel's time of their last received data, plus 20 ms for the kernel's tick, so sequential requests are never reversed.

**Cost.** A client that sends a write and disconnects without reading the answer no longer gets it applied. Two requests within 20 ms, or a body larger than the socket buffer whose client still waits, are concurrent and may apply in either order.

**Test.** `tests/node/test_request_order.py`.
