# A renamed column dropped a topic's saved options silently

**Found by** a model that reviewed the fixes of files (WD2 to WD4), from an earlier tester's lead.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| WD2 | After `Fuel` became `Fuel Surcharge`, 2,400 was committed for 2,700. A filter, a date column, a distance and a factor vanished likewise, also in 0.5.0 | A file without the saved columns was read with no saved option | That is an error if an omitted option can change a value, unless the file is a template |
| WD3 | A column that credited three of four loads in full was ignored. No release checks it, but [a fix](totals-of-several-rows.md) had removed the check | Any column above half of most costs was taken for a second price | A second price has an amount in every row |
| WD4 | `roster install` could not replace a roster file with a read error. Found by reading; no release has it | `EIO` had become `UnavailableError`, which the repair did not catch | It catches both |

**Test.** `tests/files/test_saved_options.py`, `tests/files/test_totals_of_several_rows.py` and `tests/alliance/test_roster_changes.py` fail without the fixes. The scripts of WD2 and WD3 pass on node processes.

**Cost.** A member that changes to another layout passes `saved_options=ignore` once. [Two forms of a deduction](../second-meanings.md#second-reading) stay unquestioned.
