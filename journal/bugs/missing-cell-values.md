# Missing results and dashes counted as 0, and merged costs twice

**Found by** a model that tested files.

**Symptom.** A text formula without a result read as empty, also in a filter column. A zero shown as an en dash was a cost. A merged cost was added
for each row of its load.

**Cause.** openpyxl returns None for both a missing and an empty result. Only a hyphen in a format's third section counted. Only merged numbers were
marked, and not in the first cost column.

**Fix.** The value element is checked directly, and lane and filter cells too. A zero that its format does not show as a digit is no cost. Merged text
is marked, and a load with a merged cost is an error.

**Cost.** None.

**Tests.** `tests/files/test_cell_values.py` and `tests/files/test_units_and_totals.py`.
