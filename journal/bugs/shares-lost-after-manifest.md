# Disks that are lost after a manifest delay its session for good

- **Found by** models that tested 0.5.0 and its fixes (K47 and VC3), and by the one that wrote [the share recovery](../lost-shares.md).
- **Symptom.** With all nodes ready, a session waits for "36 consistent shares" after 4 of 9 are restored just after its close, or after moves and lost disks. The [stall of linked prices](lost-disks-stall-prices.md) has its own entry.
- **Cause.** Only a slot can refuse a session, and this one is consumed.
- **Open.** [A fallback was built and removed](../failed-openings.md), because a cheater could use it to give the session two answers. That entry also proves that the restores just after a close have no safe end.
- **A later joint restore (YA4)** stalls a session too, if one intact member stopped between storing its manifest and storing its result. The others adopt that manifest, and lack its shares.
  It seemed to depend on the roster. It depends on that member's commit: the phase `mixing` shows before the decision is durable, and the script killed the node at once. In the simulator all 7 runs with a stored decision stalled, with 4 different members, and the one without it ended as refused. On node processes with other rosters, the 2 runs in which that node restarted in `agreement` were refused, and the one in `mixing` stalled.
  Not adopting the manifest would need that member to confirm a gap against its own decision, while a certificate of the result exists. That is the removed fallback again, so it was not built.
- **Test.** Expected failures in `test_restores.py`, `test_unfinished_openings.py` and `test_progress.py` of `tests/open_bugs`.
