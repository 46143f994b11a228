# Small exact sessions rejected fresh files as repeats

**Found by** a model that checked the promises under faults: 2 to 5% of the files for 100 lanes.

**Cause.** Among hundreds of earlier files, one shares a single lane whose cost is within 0.1% by chance.

**Fix.** Since a753ff0, so few costs must be [equal, or most of both files](../exposure-budget.md#repeats-in-exact-sessions). Measured with 20 carriers of `generate_market` for 1,000 members, each with 40 fresh files after 240 earlier ones:

| Lanes in the catalog | Mean lanes in a file | Rejected of 800, before | Now |
|---|---|---|---|
| 100 | 6.4 | 36 | 6 |
| 20 | 1.75 | 106 | 95 |

In 99 of those 101, both files have one lane, the same, with costs within 0.1%. That is the promised rule, and nothing distinguishes such a file from a repeat. In the other two, the one shared cost equals the earlier one up to rounding.

**Cost.** A near repeat of a few costs among otherwise different lanes is accepted.

**Test.** `test_fresh_files_with_a_few_of_100_lanes_are_no_repeats` in `tests/protocol/test_period_locks.py`.
