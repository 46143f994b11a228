# Subtotals counted as loads, and loads were skipped as totals

**Found by** a model that tested files.

**Symptom.** Subtotals with `NULL` as their load, rounded terms or a summed volume counted. Loads with `Lump sum` or an empty cell were skipped.

**Cause.** A load number was recognized by its length, and did not protect its row. Only exact sums of costs counted, and one coincidence changed the
rule for all lanes.

**Fix.** A row with its own load number is never skipped on its amount. Whole amounts may be rounded, and volumes confirm a total. Unlabelled
subtotals must be on every lane, or are an error.

Without load numbers, a customer `Total` at the rate of the one row before it has the cells of a subtotal, and is reported as one.

**Cost.** Such files need `total_rows=keep`.

**Tests.** `tests/files/test_units_and_totals.py`.
