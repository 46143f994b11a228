# After a rotation, version 1 could not be installed again

- **Found by** a model that tested rosters.
- **Symptom.** A member that had rotated its key and lost `rosters/` could install only the later versions. It then lacked its earlier sessions, and was counted twice for a period.
- **Cause.** The first installed version had to list the current key, and the chain could grow only upward.
- **Fix.** A retired or pending key also qualifies. `roster install` and a running node accept the predecessor of their first version, which its `previous_id` pins. The node then [restarts](roster-read-error.md) to fetch its sessions,
  and the [lookup across versions](period-lock-across-versions.md) covers the time until then.
- **Cost.** None.
- **Test.** `test_lost_rosters_are_installed_again_after_a_rotation` in `tests/alliance/test_member_commands.py`.
