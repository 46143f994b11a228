# A call of the Python client undid a later withdrawal

**Found by** a model that tested the clients on node processes (WC2).

**Symptom.** `submit_curves` began while its node was paused, and a withdrawal 3 s later. Both succeeded, and the member was counted.

**Cause.** The call first reads the specification, so its PUT began after the withdrawal. Only commands dated their requests back. `submit_fleet`, and the files of `submit_files` beyond its 64 connections, had the same gap.

**Fix.** Those calls send the age header, on connections of their own. A reused connection has a lower bound that the age would move before the previous call, which would give sequential calls a 409.
Up to 64 files are not dated, since they all begin at once, and a busy thread overstates the age.

**Cost.** One more TCP connection per call.

**Tests.** `tests/node/test_call_order.py`. All three cases fail without the fix, and the tester's script passes.
