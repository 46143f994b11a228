# Catalogs lost lanes, and announced hidden ranges and totals

**Found by** a model that tested files.

**Symptom.** Lanes on a further sheet or above the header were dropped. Hidden rows and columns, `Total` rows and two currencies were announced.

**Cause.** The catalog reader had none of the checks of members' files.

**Fix.** Each is an error, since an announcement has no report of skipped rows.

**Cost.** A workbook with other numeric tables needs `sheet`.

**Tests.** `tests/files/test_catalog_checks.py`.
