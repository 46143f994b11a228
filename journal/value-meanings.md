# The meaning of a row's type, status and unit

**Problem.** 0.4.0 added or multiplied whatever it did not recognize. Of nine model-made load exports it stored seven with wrong costs, and refused two valid ones:
a total repeated on three item rows gave 3,600 for 1,200, a void invoice 3,675 for 1,875, an unsigned discount 5,212.50 for 1,312.50, a rate per hundredweight 1,902.40 for 861, and a cancelled load 937.50 for 1,875.

**Decision.** Word lists now say what may be read without asking. Everything else is an error that names the values, and the member answers once with `value_meaning` or `load_amounts`.
Three of the nine files now read correctly as they are, and six are refused. 185 other sample files and controls keep their outcome. [Input files](../docs/input-files.md#charges-and-rates) has the rules.

## Which columns need meanings

| Option | Result |
|---|---|
| Columns that are named as a status, type or unit, or have a known word of that kind | Kept, but not enough: a cancelled load at its full amount passes under an unknown header |
| Also every column with few values, if under a third of the header is English | Dropped. `Result: Lost`, `Type: Avoir`, `Art: Maut`, and Greek and Hungarian statuses were all averaged in files with `Lane` and `Cost` |
| Also every column with up to 8 values that differ within a lane, unless its name is known to describe a load | Chosen. An unusual descriptive column costs one `COLUMN:*=count`: `svc_cd` refused 4 of the 9 carriers in the public Brunel freight rates until `svc` was listed |
| Every text column | Not built. Each export with a customer or driver would need options |

## Other choices

- **A void row with an amount is not skipped by default.** A ledger may keep it together with a negative reversal, and a cancelled load may have a fee. The first version stored 75 for 1,875 with `Void=skip` and a counted reversal; that is now an error.
- **A positive discount is not negated by default.** The amounts beside it may already be net of it.
- **Rows without any label are added only if each fills other cost columns.** The first version added any under half of the highest, and so a replaced invoice of 800 to its successor of 1,900.
- **A new entry extends the saved ones.** If it replaced them, as a filter does, each new status would need the whole list again.
- **Headers are split into words** at capitals and before a unit, so `RatePerTruckDay` has one. Added columns with different stated units are an error at any size of the amounts.
- **Two open cases became errors:** a cost merged over rows of one lane without load numbers, and an adjacent lane followed by an amount of a load's size.

## An independent test

331 model-made cases, written from the manual alone and mostly hard ones, gave 243 silently wrong results in 0.4.0 and 109 with the rules above. With these changes, 6 remain.

| Cause | Change |
|---|---|
| A declared meaning of a number was ignored, so `Code:999=subtract` added | Any cell takes a meaning that names its column |
| Yes, no, 0 and 1 were harmless under any name, as was a date under `Void date` | They need a meaning unless the name is known to be descriptive |
| A rate per day, pallet or ton in the lane's range counted as a cost, if the header or all rows stated its unit | An error. For a header, only if the file has the quantity, since a session may ask for such rates |
| An unsigned `Discount` among the cost columns was added | An error |
| Load codes without digits, with a suffix, or only on a load's first row hid repeated totals and rebills | Such rows are compared too |

The price is refusals. Of 122 harmless columns, 23 needed `COLUMN:*=count`, and 1 after the word list was extended for them. Of 66 rarer ones, written afterwards, 36 did
(30 before flags were questioned, and none in 0.4.0). The list was extended again, but expect that share for names it has not seen.
Sparing columns whose values are all frequent was rejected: half of a file's quotes can be lost.

Five other checks by size were disabled in turn, to see whether they had become redundant. Without each of them, a wrong file was accepted.

## A second independent test

55 model-made exports imitated accounting and dispatch systems and hand-kept workbooks. 22 were silently wrong, and 4 remain.

| Cause | Change |
|---|---|
| A load number had to be in the first column or have a known name, so `Freight Bill` hid a repeated total | Any unclassified column of codes with one length is compared. Shorter numbers than 5 digits are taken for amounts |
| Only a line or stop number showed the repetition, or the rows lacked the numbers of the others | An error |
| An empty status counted. With a status on a load's first row only, `Void=skip` kept its other rows | Those rows inherit it, and any other empty status needs a meaning. Asking for both was rejected: `Status:=skip` would drop the charges of valid loads |
| `Void` had to start a cell, and was not sought in the load number. Strikethrough was not read | Both need a meaning |
| `Rate` beside `Qty`, and an added `Day rate` beside `Days` | An error, unless each quantity is 1 |
| A second table with two lane columns and unrelated headers | An error, unless its amount is named as a total, as after `From hub, To hub` |

A month of charge lines on running nodes also found a refusal: in 2 of 40 valid exports, a linehaul equalled the sum of the rows above it. A row with a load number and a type of charge is no subtotal now.

Of the four, a word that fills a whole lane under an unknown name looks like a region, and `CM-0012` like any invoice number. The others are the member's own choice of columns: one in cents within the range, and `Total` plus `Fuel`.
All four are [errors now](whole-file-accounting.md). `tests/open_bugs/test_second_meanings.py` has the remaining second meanings that no reader can know. Each has the bytes of a documented form: whole costs with volumes under 100, a matrix of whole costs, a column of small quantities, a free note, and
loads at one contract rate. Refusing it would refuse that form.

## Cost

The tests for random load codes, the count of main charges and the separate check for compound units are gone, but the reader grew by about 670 lines. The expectation that it would shrink was wrong:
the checks by size remain necessary for files without a type column, and the vocabulary is what lets ordinary exports pass without options.

Labels are cached by column and text. CPU seconds of `parse_file` for 60,000 CSV rows, in three alternating runs on a busy host, at equal peak memory:

| File | 0.4.0 | Now |
|---|---|---|
| `lane,cost` | 1.45, 1.59, 2.02 | 1.18, 1.83, 1.86 |
| 10 columns with customers and statuses | 2.53, 2.42, 3.27 | 2.21, 2.78, 3.03 |
| Two charges per load | 1.89, 1.82, 2.82 | 2.12, 2.15, 2.69 |

The second test's checks and the loads that a [rolling window](standing-files.md#rolling-windows) needs raised 60,000 dated loads from 2.74, 2.62 and 2.55 CPU seconds to 3.02, 2.88 and 3.05. Those loads take 1.4 MB.

With `load_column` and 12 columns, including free notes, the labels cost more. CPU seconds and peak memory, on a busier host:

| File | 0.4.0 | Now |
|---|---|---|
| 150,000 rows of CSV | 10.3, 11.0, 10.8 at 165 MiB | 12.6, 12.7, 12.5 at 191 MiB |
| 40,000 rows of xlsx | 11.9, 13.4, 12.3 at 73 MiB | 12.4, 13.2, 12.1 at 84 MiB |
