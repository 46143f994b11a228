# A total of several loads, or one on several rows, counted as a load

**Found by** models that tested files (VD5, K37, VD6). A comparison with 0.5.0 on the public airfare data found the last row.

| File | Cause | Fix |
|---|---|---|
| `Total Cost` beside `Trucks` was one load's cost | Only listed names were counts | Without load numbers, any plural name over whole numbers is one, unless it is a known quantity of a load |
| So was a cost under `Weekly cost for 2 loads` | Captions were checked for units, not counts | A count of 2 to 99 loads needs a meaning, unless the rows are loads |
| A total on two item rows counted twice | The check needed other rows with load numbers | It also applies under an empty load column, and to rows of one date that differ in another cell, if the lane has another amount |
| `Void loads are excluded` was refused | The last title was always the first heading | A negated one is a heading only if the table has another |
| `CHI-1001` beside `DAL-2001` was refused | Every rarer prefix was questioned | A prefix that repeats a part of its lane marks nothing |
| 36 of 37 carriers' airfares were refused, and none by 0.5.0 | `mkt_fare` had cents, a share had zeros, and `city1` was unknown | Over half of most costs is another price, and `0.0125` is no amount. A descriptive name may have a digit. 1 remains, with a single row |

**Test.** `tests/files/test_totals_of_several_rows.py`. Its errors and the five ordinary files of the table fail without the fixes.

**Cost.** About 40 lines, and no new list of words. Two contract loads of one day without numbers, beside another amount, need `load_amounts=separate`. So does `Based on 5 loads` over a rate table need `Cost=count`.
Of the 80 other ordinary sample files and public carriers, none was refused before or is now. [What stays open](../second-meanings.md) has no fix.
