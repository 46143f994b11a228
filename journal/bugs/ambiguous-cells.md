# Empty filter cells, placeholders and mixed dates gave wrong values

**Found by** a model that tested files.

**Symptom.** Rows under an outline's first value were filtered out. Loads numbered `N/A` were added up. `#N/A` and continuation rows added 0, a curve
lost its zero, and half-converted or year-first dates were filtered out.

**Cause.** Each cell was read alone, with one of its two meanings.

**Fix.** Each is an error where the column shows the second meaning. A flag column's empty cells still exclude their rows.

**Cost.** With the other checks of rows, 100,000 loads in CSV took 3.2 s instead of 2.9 s, in one run each on a busy host.

**Tests.** `tests/files/test_cell_values.py`, `tests/files/test_unread_rows.py` and `tests/files/test_units_and_totals.py`.
