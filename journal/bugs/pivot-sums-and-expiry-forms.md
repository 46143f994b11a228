# Pivot sums, currencies in formats and expired rates were read silently

**Found by** a model that tested the clients (WC3 to WC5).

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| WC3 | A matrix under `Sum of Cost` counted two loads as one | Any word for a cost was taken as evidence | A pivot table's caption needs a meaning, unless it is an average of whole costs. So does such a cost column without a count or load numbers |
| WC4 | `$2,800.00 CAD` in a number format counted as USD | Only the format's first mark was kept | A specific mark or a currency's name precedes a shared sign |
| WC5 | A rate that `Expires` in `Jun-26`, or is `Expired`, counted | Texts that are no dates were skipped | Months, quarters and years are compared with the period, and any other text needs a meaning. A short name such as `End` may still hold a town |

**Test.** `tests/files/test_stated_exceptions.py`. The tester's script passes on node processes.

**Cost.** A text such as `Q4 FY26` under `Expires` needs one option. [Some others](refused-descriptions.md) no longer do. The functions of a pivot table are a closed list, here in English and partly in three other languages.
