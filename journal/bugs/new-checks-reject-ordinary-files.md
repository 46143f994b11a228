# Stricter checks rejected ordinary files, and missed some variants

**Found by** a model that retested the reader.

**Symptom.** Notes with a line break, whole costs before `22` or `53 Van`, the node's own template, `Per shipment`, and `$` beside a header with `CAD` were rejected. At one contract rate, a real row was taken for a total.
A corner with arrows was transposed, `usd` passed beside `cad`, and a further sheet of formulas without results was skipped.

**Cause.** Each check had weaker evidence than it needed, or knew one spelling.

**Fix.** An enclosed row must have the header's width, and split cents need bare digits in a column that is not named for small numbers. Among equal costs, a row with the summed volume and an empty cell is an error. A header's currency applies to all amounts.
A down arrow or the word "rows" names the rows' axis, codes count in lower case, and a formula without a result is an amount.

Two marks apply to the axes in order. A value in an added surcharge column that may be a rate is an error, and a row with a catalog lane is no header.

**Failed attempts.** A model that retested them found two wrong readings: giving a mark to the nearest axis transposed `O/D (rows/columns)`, and accepting load codes without a digit joined two loads named `MANUAL`.

Such a code now joins its rows if it has the length of the file's codes with letters and digits, and only one row reaches half of its highest amount. `KQWMRT` with 1700 and 1200
has the cells of two loads named `MANUAL`, so it needs `outliers=keep`.

**Still errors.** `Tarp` on a lane far shorter than the rest may be that fee alone, and `per contract` beside two cost columns may be a unit. Each error names the option that settles it.

**Cost.** None.

**Tests.** `tests/files/test_ordinary_files.py`.
