# One paused neighbor made a timely correction miss the close

- **Found by** a model that retested the fixes of the operator's tools.
- **Symptom.** On a node that had once lost a disk, a correction 4 s before `closes_at` waited 5 s and got 409, so the wrong input counted.
- **Cause.** Every input [awaited all neighbors](lost-newest-roster.md), although the session's first input had already done so.
- **Fix.** A correction awaits no single neighbor and verifies no single report. Rejecting it would leave the first input in the session anyway.
- **Cost.** None. A first input on such a node still waits 5 s for a silent neighbor.
- **Test.** `test_only_a_first_input_awaits_a_silent_neighbor` in `tests/node/test_period_lookup.py`.
