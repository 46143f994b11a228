# A rule overrode a manual submission in a replacing session

**Found by** a model that tested the changes to standing rules (VD3). Release 0.5.0 has it too.

**Symptom.** A rule submitted 1,800, and the member submitted the same values by hand. After a cancellation, the replacing session got the file's later 5,500.

**Cause.** An input counted as automatic if its digest equaled the export's.

**Fix.** A manual submission marks the export's record as overridden, in the same commit.

**Failed attempt.** Reading the period lock's `is_automatic`. A refusal releases the lock, so no replacing session would have got a file.

**Cost.** One optional field in a stored record. An equal manual submission that was made under 0.5.0 has no mark.

**Test.** `tests/node/test_standing_overrides.py`.
