# Accounting for every part of a file

**Problem.** 0.5.0 misread 35 and wrongly refused 6 of 41 model-made files. It questioned unknown words in a row's cells, but ignored the other parts: headings, captions, formats and unread numbers.

**Decision.** Each kind of part has one module that uses it, shows that it cannot change a cost, or names it in an error. The answer is always a `value_meaning`, so it is saved with the topic, and
saved options keep their format. [Input files](../docs/input-files.md#parts-beside-the-costs) has the rules.

| Module | Part | What counts as harmless |
|---|---|---|
| `headings` | Texts between rows become labels of the rows below | A date, a descriptive column's value, or headings that share no lane |
| `captions` | Titles, footers, rows of units, sheet names | No currency, scale, percentage or unit; or a unit that belongs to its own amount, as in `$75 per hour` |
| `amount_columns` | Unread numbers, and the cost's name and format | The arithmetic of the first 200 rows explains the column, or its name is a known quantity or charge |
| `currency_columns` | All currency columns, where the nearest one applied | They agree, or name another column, or the amount was converted |
| `load_numbers`, `loads` | Prefixes, suffixes and leading zeros | The digits differ, or the suffix counts the loads of a date or contract |
| `validity` | Effective and expiry dates | They overlap the period |

No option gave the right value for totals, cents, percentages or legs. The meanings `total of COLUMN` and `times NUMBER`, `per` on an added column, and `load_amounts=add-related` do.
`add` was not extended to related numbers, because a saved `add` would then add a rebill to its original.

## Options that failed

| Option | Result |
|---|---|
| Question every unknown heading | Refused a report grouped by customer. Now a lane must be under two headings, or another heading must be a status or a charge. An unknown status over lanes of its own passes |
| Question every title and footer | Not built: a plain table with a title must need no option |
| Question an unknown column of numbers if any cell is 0 | Refused 10 of 60 ordinary columns, among them dwell time and aging. With a third of the cells empty, and `deadhead` and `balance` listed, 5 remain |
| Accept `Total` beside `Loads` if it is the sum of other columns | A sum of summed charges passed. Now only a column with cost times loads shows a cost per load |
| Keep every load number for the check of prefixes | 621 MiB against 525 for 650,000 rows. With 1,000 examples per prefix, and hashes of the stems, 522 |
| Delete the check for labels on small amounts | A test then accepted a surcharge as a load |

## Results

| Model-made files | 0.5.0 | Now |
|---|---|---|
| The 41 files, wrong or wrongly refused | 41 | 0 |
| 155 ordinary files and controls, refused | 36 | 36 |
| 80 earlier hard files, wrong | 1 | 0 |
| 63 hard files written after the design, accepted | 58 | 29 at first, and 4 after changes for them |
| 60 ordinary columns, each in an export of 60 loads, refused | 0 | 5 (`Other`, `Extra`, `Wait`, `Rating`, `Score`) |

The 29 are the estimate for a new set that is aimed at the reader: names and phrases are still recognized by lists, and only arithmetic and structure are not. None of the 9 carriers in the public Brunel freight rates is refused.

## Cost

The aim that the reader does not grow was missed by about 1,000 lines. The distance heuristics, the list of lookup functions and the choice of the nearest currency column are gone, but the remaining
word lists are what lets ordinary files pass without options.

CPU seconds for 60,000 loads with 15 columns, in three alternating runs on a busy host: 2.65, 3.38 and 3.87 before, and 4.10, 3.66 and 4.42 now. For 650,000 loads with two columns of numbers, 22.8 and 30.3.
