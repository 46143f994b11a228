# One `submit-many` made every later command of a light member crash

**Found by** models that tested 0.5.0 (CL1, RE10, CL12).

**Symptom.** A session ended while the command prepared its other files. Every command then raised `KeyError`, and the counted submission was replaced on the disk.

**Cause.** The preparation of a later file fetched the outcome, and the engine stored the request without a check. Undoing it looked only among unfinished sessions. Each file also polled every unsettled session, which widened the window to 35 s.

**Fix.** The engine refuses a request to a finished session, and each start undoes a stored one. The files of a command share their polls.

**Test.** `tests/light/test_light_requests.py`.

**Cost.** None.
