# A coordinator that had lost its disk was named as a cheater

- **Found by** a model that reviewed the engine.
- **Symptom.** It proposed a second value in its view, and `observations` named it for two proposals.
- **Cause.** A proposal waited for the local commit only, and not for the disk check.
- **Fix.** A leader whose disk is unchecked, or may lack an action in the slot, waits for its witnesses. After a loss they never confirm it, and the next view follows.
- **Cost.** One view timeout after such a loss. A checked disk waits no longer than before, so a loss before any witness has the view's record can still give two proposals. Safety never depended on this.
- **Test.** `tests/faults/test_restored_coordinator.py`, which has that remaining case as an expected failure.
