# The checks for partial reads guessed wrongly in both directions

**Found by** a model that retested [those checks](gaps-in-partial-read-checks.md).

**Invariant.** A file is read in the meaning that its cells prove. Otherwise its error names an option that settles it.

| Symptom | Cause | Fix |
|---|---|---|
| A cost merged over load `A` counted twice, and `FTL 53ft` was rejected | A digit decided what a load number is | Any text but a known kind of load is one. `merged_costs=keep` overrides that |
| A load's subtotal or payment in the next month rejected the file | Every amount was a charge | A labelled total that equals the load's sum is none, nor is a payment without a lane |
| A date range dropped a charge without a lane | It had no load number, or a total's label | It continues the preceding load, and a total must equal the sum |
| `QWHZKT` beside `XKQZB7` was rejected despite `outliers=keep` | The test for random codes overrode the option | It only sets the default |
| A deadhead's cost, or a note with an average, was a second table | Any shared word in the headers counted, and a note had to repeat a row | Adjacent columns in another layout need a number or a word such as `Return`. Others, and labelled summaries, are reported |
| A second table's load that equalled another was only reported | Any repeated amount was a note | Under a cost's name it must equal all costs of its lane |
| `75/stop` was added, `2/load` was multiplied, and 0 plus `2.10/mi` was 2.10 | Only known rates counted, and the first column gave the unit | Every displayed unit counts, and the first nonzero term gives the row's |

**Rejected.** `outliers=keep` cannot settle merged costs: members set it for other reasons, and would count a load once per stop.

**Cost.** A rate that is merged over rows with an unknown kind of load, such as `Steel`, needs the new option. Inside the date range, `Fuel lump sum` without a lane is still skipped and reported as a total.

**Test.** `tests/files/test_file_meanings.py` has the cases of both reports, and applies each error's option.
