# `observations` blamed an honest coordinator

**Found by** a model that tested pauses during the dealing.

**Symptom.** After a member's pause, it and its neighbors listed the coordinator as misbehaving.

**Cause.** They did so for every certified entry that the manifest lacked. An honest coordinator omits one that arrives after its deadline or fails the privacy rule, and no other member knows when it arrived.

**Fix.** An omission is no observation. Its proof stays in the outcome, for `peermean verify`, and voters object as before.

**Cost.** A cheating coordinator's omissions are not in `observations` either.

**Tests.** `test_pause_during_the_dealing_causes_no_observation`, `test_weakly_connected_entry_is_pruned_and_recorded_without_blame`.
