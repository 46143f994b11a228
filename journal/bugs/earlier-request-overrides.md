# An earlier or interrupted request overrode a later withdrawal

**Found by** models that tested 0.5.0 (CL4, CL5, CL6, CL20).

**Symptom.** A large or TLS upload to a paused node, or a light command that waited for the lock, applied after a later withdrawal. Ctrl-C did not stop a light command or `submit-many`, and a light wait ignored its timeout.

**Cause.** Requests were dated after their wait, or not at all. Nothing stopped the thread that ran them.

**Fix.** [Requests are dated](../request-order.md) before any wait. An interrupt or a timeout ends a light operation as a crash would, and closes the connections of `submit_files`.

**Test.** `tests/node/test_request_order.py`, `tests/light/test_light_requests.py`.

**Cost.** Overlapping requests of unknown order can get 409. The client's `timeout_seconds` now also applies to a light member.
