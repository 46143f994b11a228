# A closed session did not wait for a member that was upgrading

- **Found by** a model that tested 0.5.0 (OP4).
- **Symptom.** A session of 0.4.0 that closed over 30 s after the upgrade had its result at once, without the input of a node that was ready 5 s later.
- **Cause.** The absence timeout ran from the admission.
- **Fix.** It runs from the later of the admission and the close, for neighbors that have not reported their migration.
- **Cost.** Such a session takes 30 s if a member has not upgraded. Sessions of 0.5.0 have no barrier: with 2 of 9 node processes still off, one counted all inputs 0.2 s after its close.
- **Limit.** A longer absence still omits the input (K5). Up to 0.4.0 it exists only on its member's disk, and that release omitted it too if the node was off at the close. Waiting without a bound would let one departed member block the period.
- **Test.** `tests/upgrade/test_version4_sessions.py`.
