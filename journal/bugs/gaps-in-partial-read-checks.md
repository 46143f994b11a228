# The checks for partial reads missed some files, and rejected valid ones

**Found by** a model that tested [those checks](parts-of-loads-and-sheets.md). 0.3.0 misread the first four kinds too, and read the others correctly.

| Symptom | Cause | Fix |
|---|---|---|
| 450 and 2.10 displayed as `/mi` became 452.10 | Only the first cost column's format counted | A displayed rate is not added to another unit, or to an unmarked term above 20 |
| A date range dropped a load's `Fuel lump sum`, or its row without a lane | Such a row was assumed to be a total | That guess is deleted |
| Two loads named `MANUAL` beside `L10001` were added up | The word had the length of a code | Only a random code can lack digits by chance, and two rows with one label may be two loads |
| A second table vanished if its cost came first, or its lanes had other columns | Only the first table's layout was sought | Behind a blank column, another lane with an amount is at least reported |
| `Highest, DAL-LAX, 2500` or a backhaul's weight was rejected | Any amount was a cost | One that repeats a row, or has neither a cost's name nor the lane's range, is only reported |
| A rate merged over two lanes with `Load` = `FTL` was rejected | Any text was a load number | A column without a digit needs `load_column` to count as one |
| Two rates per mile, 40 times apart, were rejected | The larger was assumed to be an amount | Its format says that it is a rate |

**Failed attempt.** Rejecting every new layout with a cost's name also rejected `Total, Next lane` and `Stop 1, Stop 2, Stop 3, Total`. Such a layout is an error only if its header assigns the amount to the lane.

**Not decidable.** Among random codes, `MANUAL` with 2500 and 1200 and no labels has the cells of one load with a surcharge. Rejecting it would reject most such exports, since a seventh of all codes of 6 characters have no digit.

**Cost.** A weight within the lane's range, after a lane behind a blank column, still needs `lane_column`. The 176 sample files and both public data sets are read as before.

**Tests.** `tests/files/test_partial_reads.py`, and `tests/files/test_value_meanings.py` for the case that was [fixed later](../value-meanings.md).
