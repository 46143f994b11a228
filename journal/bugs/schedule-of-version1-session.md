# A schedule of a session of 0.1.0 announced sessions that took no input

- **Found by** a model that tested the operator's tools.
- **Symptom.** Every node answered 409 to inputs for the new period.
- **Cause.** The copy kept the catalog of 0.1.0, and with it that release's encoding.
- **Fix.** The lanes are copied into a new catalog, as for `copy_from`.
- **Cost.** None.
- **Test.** `tests/upgrade/test_version1_schedules.py`.
