# Layouts and accounting exports

Release 0.2.0 checked each cell, and still misread files in which a correct number means something else: miles under a second table's header, a credit
note (1,900 and (150) gave 875), a fuel line, a rate per mile, a hidden row, a formula's placeholder 0. Later worksheets without a header vanished.
The rule from [input-files.md](input-files.md) stays: convert only what the file proves, and otherwise name the cause and the option that resolves it.

| Kind | Chosen | Rejected, and why |
|---|---|---|
| Hidden rows | An error if one would count; `hidden_cells` decides and is not saved | Skipping them: a filter left over from viewing, or a collapsed outline, would drop lanes |
| A formula's 0 | A placeholder if the workbook has no `calcPr` or sets `fullCalcOnLoad` | openpyxl's `calculation.fullCalcOnLoad`, which defaults to true when the attribute is absent. Refusing every 0: a real surcharge can be 0 |
| Later worksheets | An error if one has a lane and an amount in its first 200 rows, unless its header shows other data, or costs of lanes already read | An error for any sheet with lanes: mileage lists and pivot tables would need `sheet` every month |
| A second header | An error once a lane follows it | Remapping the columns: the second table may be another year's |
| Surcharge rows | A word and the amounts: most rows with that charge type are below half of their lane's other rows. Or a shared load number | The word alone: `Detention` is also a remark on a whole load. Adding up by an inferred load number: a row's sign is not always in its amount |
| Rates per mile | One decision for the file, from the marks and the ranges | A decision per row: under a range of 0 to 6,000, 2.50 for 2,800 miles would stay 2.50, because only that reading is in range. The mark alone: `Per mile` also stands beside totals |
| Unmarked subtotals | An error for a sum of three rows, or of two on half of the lanes, unless the row has a load number of its own | Skipping them: 700, 700 and 1,400 are plausible loads |
| `1,873` in rows of equal length | An error if the joined number is in range and closer, by ratio, to the file's other costs | The pattern alone, which also matches `950,716` and a rate of 2 for 716 miles |

Accepting date headers created a new wrong answer: a saved `cost_column=Jan-27` would read January in February. A saved column that names a period is now
refused in another one. The fast path for `lane,cost,volume` had the split number too, and now declines such files.

All 46 carriers of the two public data sets give the same costs as before, with none refused. A first version crashed on a quoted `"1,900.00"` in the last
column, which matched the split pattern as a pair of one. After that fix, 40,000 mutations of five samples raised only input errors.

Four misreads were left at first. Each is now an error where the file has evidence:

| Kind | Evidence | Still undetected |
|---|---|---|
| An unquoted decimal comma before a numeric column | No cost has decimals, and either only such rows have the full length, or a quantity would be `05` | Rows of equal length without cents below 10 |
| A surcharge with an unknown label | In a column such as `Charge code`, two rows and 80% of a label's rows are under half of another label's median | Labels in other columns, where a cheap customer or service looks the same |
| A formula's stale result | The workbook is marked as uncalculated, and arithmetic over the formula's own row gives another result | Lookups, other rows, and the copies of a shared formula. Refusing every such workbook would refuse correct exports |
| An untitled matrix of miles | No cents, currency or word for a cost, and either 75% of the values within 5% of the catalog's miles, or three symmetric pairs and no other | A one-way matrix for a catalog without distances |

174 generated variants of a matrix (CSV and xlsx) and of an export with mixed rates gave no misread. Four ordinary matrices were refused (a column of
remarks, or the origins in the last column), and are now accepted. Fixing those exposed a misread that no variant had: a second matrix with an empty corner
and other columns lost its header as "a note".

## python-calamine

| | python-calamine 0.12 | openpyxl 3.1, through `worksheets.py` |
|---|---|---|
| The cells of 100,000 rows, three runs | 0.22 to 0.36 s | 4.3 to 4.8 s |
| Strict Open XML | Read | Read after replacing the namespaces (20 lines) |
| Hidden rows and columns | Not reported | Reported |
| A formula without a result, or with the placeholder 0 | An empty cell, which means "not served", or 0 | Detected |
| Number formats: currency, percentage, displayed decimals, a date's text | Not reported | Reported |

It is 12 to 20 times faster, but the last three rows are wrong costs, and recovering them needs the same pass over the XML. So openpyxl stays, and `.xls` and
`.ods` are still refused by name.

## Speed

The new checks raised the CPU time for a CSV of 200,000 loads from 1.2 to 2.0 s to 2.7 to 2.9 s, in two alternating runs on an overloaded host. The profile is
flat. Plain `lane,cost` files, which come in bursts, do not take this path. For workbooks, openpyxl spent 14% of the profile on rich text objects for plain
inline strings, which the reader now takes directly.
