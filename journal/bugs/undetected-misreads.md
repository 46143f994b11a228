# Decimal commas, unknown surcharges, stale results and mileage matrices were misread

**Found by** a model that tested files.

**Symptom.** `1873,25` under `cost,miles` was 1873. `Diesel floater` counted as a load. Stale results of `MAX` or of a parameter cell counted. A
matrix of miles was read as costs.

**Cause.** The checks needed rows of unequal length, a load number, a formula within one row, or exact symmetry.

**Fix.** Cents in every row of an unused column, unless it is named for small numbers, are an error, as are unequal rows of one invoice. Formulas with `MIN`, `MAX` and the first 50 rows are
recalculated. Symmetry has a tolerance of 2%.

**Open.** These files have a second, valid meaning with the same bytes, so no reader can tell:

| File | Valid meaning |
|---|---|
| `Origin,PDX` over `SEA,174`, without a title or distances in the catalog | A cost of 174 |
| `SEA-PDX,1873,25` under `lane,cost,volume` | 25 loads |
| `Haulage,1500` and `Floater,520` without a shared number | Two loads |

Refusing them would refuse documented forms. They are stated limits, which `tests/files/test_ambiguous_files.py` pins.

**Failed attempt.** A stale result of another function or sheet still counts, in a workbook that a program edited without recalculating. Two spreadsheet engines were tried on a loaded machine:

| Engine | Workbook | Result |
|---|---|---|
| formulas 1.3.4 | 2,000 rows with `IF` | 10.7 s and 248 MB; the documented dry run takes 1.1 s |
| IronCalc 0.9.1 | The same | 0.05 s |
| | 20,000 rows with `SUMIF` over a column | 62 s |
| | 20,000 rows with `VLOOKUP` over a column | Over 150 s, so a valid file would be refused |
| | A reference to another workbook | An error, since the file lacks the operands |

An export library's right results look like stale ones until they are recalculated, so refusing every unchecked formula would refuse valid exports.
A lookup in an uncalculated workbook is now refused without recalculation: editing its table is the usual way to get a stale result, and few libraries can compute a right one. For other functions,
`test_stale_result_of_any_function_does_not_count` is expected to fail.

**Cost.** Whole costs before a column of small numbers may need `decimal_separator`.

**Tests.** `tests/files/test_cell_values.py` and `tests/files/test_layouts.py`.
