# The upgrade from 0.2.0 forgot the contributions that `min_period_hours` counts

- **Found by** a model that tested storage.
- **Symptom.** A second session of a topic got 409 before the upgrade, and 200 after it.
- **Cause.** 0.3.0 moved `lock/recent/SESSION` to `lock/recent/TOPIC/SESSION` without a migration.
- **Fix.** Each start moves the old keys, also in a store that 0.3.0 has converted, unless the submission has been withdrawn or released since.
- **Elsewhere.** Of the other keys that 0.1.0 and 0.2.0 write, only `liars` and `witness/damage` have no reader or migration. They concern runs that the upgrade discards.
- **Cost.** None.
- **Test.** `tests/upgrade/test_version2_requests.py`.
