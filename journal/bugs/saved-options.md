# Saved options read the wrong column, period or rows

**Found by** a model that tested files, clients and the dashboard.

**Symptom.** An explicit `--volume-source column` lost to a saved `rows`. `Qtr1` and `Januar` were read again in the next period. A standing submission overwrote the options. Those of a file with only the template's column names were not saved, and the fast path ignored them.

**Cause.** An option equal to its default was indistinguishable from an absent one, and the dashboard could not send one. Periods were recognized only by English words.

**Fix.** Defaults are distinct objects, so every explicit value travels. Only manual submissions save options. Without longer word lists, a selection must be given again if it has the previous period's numbers, is one of a numbered series of columns, if another column has gained numbers, or if a filter selects the same costs although its column has other values.

One case is undecidable: a file in which `Januar` and `Februar` were both filled already in January has the same structure as one with `Linehaul` and `Miles`. The receipt lists the options that applied.

**Cost.** Saved options also store the numeric columns and 33 checksums. A harmless change can require the options once more.

**Test.** `tests/files/test_saved_options.py` and `tests/node/test_standing_rules.py`.
