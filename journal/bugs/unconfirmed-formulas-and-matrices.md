# Stale formula results and matrices of miles counted as costs

**Found by** a model that tested earlier releases (K36, K38).

**Symptom.** In an uncalculated workbook, the stale result of `IF` or of a formula with another sheet counted. An untitled matrix of miles became costs, and a second table that ended in `Total` was dropped.

**Cause.** Each was accepted unless the reader had evidence against it.

**Fix.** Each needs evidence for it. A result must be confirmed by recalculation. A matrix needs a currency, cents, a title such as `Cost`, or `cost=count`; it is no longer compared with the catalog's distances,
which let an organizer probe its values. `Total` is the row's own only after columns such as `From hub` and `To hub`.

**Test.** `tests/files/test_layouts.py`, `test_cell_values.py` and `test_ambiguous_files.py`.

**Cost.** An untitled matrix of whole costs needs the option, and a generated workbook with other functions must be saved once in a spreadsheet program.

**Open.** `1873,25` under `cost,volume` has the bytes of the template, and a Mexican postal code without a town or country those of a ZIP code: `tests/open_bugs/test_second_meanings.py`.
