# Review of confirmed layouts

A model-made review of [confirmed layouts](confirmed-layouts.md). It used 145 small model-made exports of the seven faults, written before the code was read, and followed the printed answers for 23 of them on a cluster.
76 gave another cost than their author meant, without a question. 25 still do: see [what is left](#what-is-left).

## Found and fixed

| Fault | Rule now |
|---|---|
| Without `cost_includes`, linehaul passed beside fuel, with only a note | A known charge always needs an answer, and so does an unknown amount beside a named cost column |
| The advice "name it as a further cost_column", taken literally, submitted the fuel alone | The advice lists all columns, and a far greater unread amount needs an answer |
| A `Total` passed although its own terms omit the fuel | Its terms are compared with each known charge |
| After the advice to read a lane's average, the reader asked to add the lane's total | A whole multiple of the cost is no charge. Nor is a column that equals the computed cost |
| Several unknown columns of `True` and `False` passed | They need an answer or the confirmation, like a single one |
| 12 of 15 footers about missing rows passed | No word is interpreted. A footer passes only as a count of the rows, a last page number or a dated report line |
| Years, weeks, month numbers, days without a year, Unix times and titles were not compared with the period | They are |
| An order date to the left vouched for a later pickup, and the preview proposed it as the load's date | The reader and the preview share one pattern for the pickup's column. Other columns that disagree need an answer |
| `date_to`, a filter or a dismissal evaded `min_data_age_days` | The parser returns the latest date of a counted row, and the node or light member checks its age |
| A filter removed a charge with an unknown code, or a row of a load under `Ref`; a rate table's footer said `Plus fuel` | Each needs an answer |
| A minimum or a total was recognized by `min` or `revenue` | Any unread amount above a rate's product, and any cost beside a count that is not named as a rate or `cost` |

Options saved by 0.6.0 were read by this version, by 0.6.0 again and by this version again, with the same costs. Only the file with unread fuel needed an answer.

## Options that were rejected

- **Ask about every unread number in every session.** 48 of 1,714 tests failed, many for a second price, another month's column or a side table. There `cost_column` is the member's choice.
- **Let a matching total excuse a footer.** A spreadsheet adds up the rows that it has, so a truncated export can match too.
- **A structural rule for `True` and `False`.** `contractual,data_verified` and `tendered,sandbox` can have the same cells, so none exists. The sample file must pass without options,
  so the existing list of descriptive flags gained the stems `contract` and `verif`. Files with other names need the confirmation.

A wrong guess: that any text which parses with a year appended is a date. `Margin` and `Decatur` became March and December.

## What is left

Of the 25, four follow an explicit date option, and three have no visible percent sign. The [limits](../docs/input-files.md#limits) list the kinds of the others.
Most lack any evidence in the file, or are beside a column named `cost` in a session without `cost_includes`.
Six kinds that do have evidence are expected failures in `tests/open_bugs/test_unread_evidence.py`, each beside a form that the reader recognizes.

The package did not shrink. Its heuristics serve files without a confirmed layout, and could go only if every export needed one, which would stop each released standing rule.
