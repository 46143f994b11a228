# Reading members' spreadsheets

A misread cost is worse than a rejected file: once masked, nobody can see it again. So the reader guesses nothing that the
file does not prove.

## Ambiguous numbers

`1.234` and `1,234` each have two readings.

| Option | Outcome |
|---|---|
| Take the convention from the delimiter | Not used: decimal commas also occur, quoted, in comma-separated files |
| Take the reading that lies in the lane's range | Not used: a price in the wrong unit would be accepted as 1,000 times itself |
| Infer from the same column | It rejected 4 of 112 generated variants that a person reads without doubt: the volume `1,200` beside the cost `1,873.25` |
| Infer from all value columns, else ask for `decimal_separator` | Chosen |

The 112 variants are one CSV and one xlsx sample, each changed in one way. 61 give the sample's values. 4 differ as
intended (an emptied cell, no rows). 47 are rejected with the cause: changed lane names, `NaN` and other text as a cost,
full-width digits, a totals, units or stray row, a missing column, an empty file. None is misread.

The two public data sets in [docs/input-files.md](../docs/input-files.md) load for each of their 37 and 9 carriers, and every lane
equals an independent computation with fractions.

## Formulas

openpyxl returns the same value for an empty cell and for a formula without a stored result, as programs write them. An empty cost
means "not served", so such a workbook would have submitted nothing, silently. The reader therefore opens the workbook twice, for
values and for formulas, and rejects the cell.

## Speed

| 2,000 rows, one core of an AMD EPYC | Time |
|---|---|
| General reader, plain numbers | 19 ms |
| General reader, decimal commas | 34 ms |
| xlsx | 220 ms |
| `files/plain.py`: one regular expression over the file, then whole columns in numpy | 2.1 ms |

19 ms would be a large part of a node's CPU time for a whole session, and machine-written files are the ones that come in bursts. So
they get the fast path. It only accepts or declines, which leaves every error message in one place, and a test compares both readers on
6,000 mutated files. People's spreadsheets stay on the general reader.
