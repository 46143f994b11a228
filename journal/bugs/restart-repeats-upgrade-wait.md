# Each restart began the wait for members of 0.4.0 again

- **Found by** a model that read [the longer wait](late-upgrade-omits-input.md). The simulator confirmed it on that release's disks.
- **Symptom.** A closed session stayed `delayed` for 10 minutes after the latest restart, if one member had not upgraded.
- **Cause.** The time of the admission was monotonic, and only in memory.
- **Fix.** A member stores the running time that has passed, and continues from it. After a start it still waits for the absence timeout.
- **Rejected.** A Unix time. An outage of all members, or a fast clock, would use up the wait and omit inputs.
- **Test.** `test_restart_continues_the_wait_for_a_member_that_has_not_upgraded` in `tests/upgrade/test_version4_sessions.py`, which fails without the fix.
- **Cost.** At most 200 small writes per migrated session. A restart repeats up to 3 s of the wait.
