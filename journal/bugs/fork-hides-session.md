# Forks hid a counted session from a member with an empty disk

**Found by** a model that reviewed the source.

**Symptom.** A cheating organizer sent 128 forks first. The member never learned the real session, and was counted twice for its period.

**Cause.** The limit of forks also kept out the real session. One fork sufficed if the neighbors listed none.

**Fix.** A fork that most neighbors list is admitted past the limit. A member that has lost its state runs the period check of `backfill` while a
consumed sequence number may belong to a session that it lacks, and asks again for a consumed number that it holds as invalid.

**Cost.** That member then needs answers of five neighbors for each new period; for good, once the chain has consumed a fork. If no neighbor lists the
fork, the hidden result arrives only when its period is checked.

**Tests.** `test_decoys_do_not_hide_a_session_that_counted_the_member` in `tests/protocol/test_lost_disk_catch_up.py`.
