# Parts of a load, a curve or a sheet were lost or counted twice

**Found by** a model that tested the clients.

| Symptom | Cause | Fix |
|---|---|---|
| A cost merged over three stops counted as three loads | The check needed `load_column`, and one lane | It uses any recognized load column, across lanes |
| A fuel line dated in the next month was dropped from its load | Dates were compared row by row | With `load_column`, a date range that splits a load is an error |
| A second table beside the first vanished | Unrequested columns were never read | Another catalog lane with an amount is an error, or is reported if `lane_column` or `origin_column` selects the table. In a catalog, a further lane with a range is an error |
| A rate per mile was multiplied by a distance displayed as `km` | A format's text was ignored | The unit in the format of a cost or a distance counts |
| `Default price (USD)` was dropped | That column had its own lookup | It is found like the others, and a similar name with numbers is an error |
| An empty cell for a curve's 0 moved its minimizer | Only placeholders were checked | A price without a cost is an error on a lane that has other points |

**Not decidable.** These files have a second, valid meaning with the same cells, and keep the documented one:

| File | Read as | Other meaning |
|---|---|---|
| A cost merged over rows without a load column | Loads at one rate | One load's stops |
| Costs 1700, 1900 and 1800 with volumes 1, 1 and 2, and a further empty cell in the last row | A subtotal, which is reported | A third load; `total_rows=keep` reads it |
| `Previous lane` and `Total` directly after the table | Details of the row | A second table |
| `Route`, `Low` and `High` beside a catalog | Details of the row | A second table |

Rejecting the second was tried, and refused a report with one subtotal that `test_subtotal_of_volumes_is_skipped` requires.

**Cost.** A lookup table of rates beside the loads needs `lane_column`. An export whose lines have their own posting dates needs a date of the load, as does
one that reuses a load number on a lane. A second table with names in the header is sought in the first 200 rows.

**Tests.** `tests/files/test_partial_reads.py`. The merged cost and the second table were [fixed later](../value-meanings.md), in `tests/files/test_value_meanings.py`.
