# A topic was announced after its schedule was deleted

- **Found by** a model that tested the clients.
- **Symptom.** While one announcement waited for paused neighbors, `unschedule` of a second topic succeeded. That topic was announced when they returned.
- **Cause.** A pass ran a snapshot of the schedules.
- **Fix.** Right before it signs an announcement, the node checks that the schedule is still stored and unchanged.
- **Cost.** None.
- **Test.** `tests/node/test_standing_periods.py`.
