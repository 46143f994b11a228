# The renewal took the number of a forgotten roster version

- **Found by** the model that wrote [the slot skips](../slot-skips.md), before their release.
- **Symptom.** All running nodes were restored together with `rosters/`, and renewed the roster within seconds. A node that returned with the forgotten version then ran a fork. Release 0.5.0 took the version from that node.
- **Cause.** A gap triggered the renewal, although only a new session needs one.
- **Fix.** The next announcement requests it, as after a change of light members. That removes the gap's own trigger, and nodes are ready once the gap is decided.
  A version that a skipped slot has decided starts without genesis records, because the lost disks may have voted in it. Its chain then skips too.
- **Open.** An announcement before that node returns still forks. So did one in 0.5.0, in the chain. The restored nodes have the same state with and without the forgotten version, so only waiting for every member could avoid it.
  The returning node could give up its version instead, but would lose the results of that version, and undo its expulsions.
- **Test.** `test_intact_member_supplies_a_version_that_the_restored_roster_directories_lack` in `tests/protocol/amendments/test_joint_restores.py`. `tests/open_bugs/test_restores.py` has the open case.
- **Cost.** The first announcement after a joint restore waits for one more slot and the new engine's start: about 6 s on 9 node processes, in three runs.
