# One end of a date range read other periods' loads

**Found by** a model that tested clients.

**Symptom.** In 2027-01, `date_to` alone included a load of 2026.

**Cause.** The missing end was unbounded.

**Fix.** Each end defaults to that of a calendar period, and an empty range is an error. Three existing test cases expected the unbounded end, and
were replaced.

**Cost.** A range that leaves the period needs both ends.

**Tests.** `tests/files/test_cell_values.py`.
