# Disks that are lost after a manifest delay its session for good

- **Found by** models that tested 0.5.0 and its fixes (K47 and VC3), and by the one that wrote [the share recovery](../lost-shares.md).
- **Symptom.** With all nodes ready, a session waits for "36 consistent shares" after 4 of 9 are restored just after its close, or after moves and lost disks. The [stall of linked prices](lost-disks-stall-prices.md) has its own entry.
- **Cause.** Only a slot can refuse a session, and this one is consumed.
- **Open.** [A fallback was built and removed](../failed-openings.md), because a cheater could use it to give the session two answers. That entry also proves that the restores just after a close have no safe end.
- **Test.** Expected failures in `test_restores.py`, `test_unfinished_openings.py` and `test_progress.py` of `tests/open_bugs`.
