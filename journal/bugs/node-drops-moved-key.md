# A promoted member's node dropped the earlier key, and changed the noise factor

- **Found by** a model that reviewed the same fix for `roster install` (YJ3), on node processes.
- **Symptom.** A light member moved its key as the member guide says, but copied the roster file into `rosters/`. The node overwrote `member.key` with the pending key alone, so the persistent noise factor changed.
- **Cause.** Of the three callers of `adopt_next_key`, only the node did not pass its current keys.
- **Fix.** It passes them. A rotation's pending key has them already.
- **Cost.** None.
- **Test.** `test_node_keeps_the_noise_secret_if_it_adopts_the_moved_key_from_a_copied_roster_file` in `tests/alliance/test_promoted_members.py`, which fails without the fix.
