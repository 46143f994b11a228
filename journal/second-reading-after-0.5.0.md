# Second reading of the released tests that changed after 0.5.0

This review is model-made, by a model that wrote none of the changes. It read each hunk that removes or changes a line in `tests/` or `src/peermean/testing/`, from cbc3bfec to 1ae10b34, and the later changes to the tests of joint restores.
It left out `tests/statistics/`, and did not derive the reference formulas in `testing/winsorizing.py` and `testing/levels.py` again.

## Weakened without need, and restored

| Test | What was lost | Now |
|---|---|---|
| A light member's request that fails in mid-flight | An expulsion drops both inputs, so nothing showed that the refused correction is not counted | `test_correction_is_not_counted_if_its_key_is_replaced_meanwhile` demands the earlier input's mean |
| The control for false offsets | It disables both recoveries, so the newer one could hide a broken disclosure | `test_disclosures_repair_false_offsets_without_the_recovery_of_lost_shares` |

## Still weaker

- **`unstable_price`.** The fault runs' checker accepts that reason on any lane without conflicting curves, while it derives the two other reasons from the contributions. Only the shares of withheld prices in `tests/statistics/` would show a needless one.
- **`test_architecture.py`** lets `frozen.version5` import `statistics`. `test_version5_derivations.py` guards the shared modules instead.
- **Unfetched results.** `test_backfill.py` now expects a 503 while a member fetches them. It does not check that the budget's own error follows.

## Changed with the behavior, and as strict

| Test | Reason |
|---|---|
| Hourly exports: no limit of 50 versions | That limit kept them within 80 versions per session, which [floors](version-floors.md) removed. Each export must now count at once, and `test_floors.py` bounds the storage of 165 versions |
| Cancellation without an absent member | After a joint restore it could contradict that member's result, so the test now loses disks in turn. `test_cancellation_waits_for_the_absent_member_unless_that_is_expelled` has the restore |
| Rolling and undated exports, `test_standing_next_period.py` | The node no longer combines exports or guesses their period. The replacements demand a whole input or none, and an alert |
| Consent, range searches and file meanings | A limited or guessed value became an error. Where a test adds `approve_terms`, `reuse_file` or `value_meaning`, another demands the error without it |
| The deleted files and tests of `tests/limits/`, and the backup of 0.1.0 with large values | They asserted a fault. Each is now a strict expected failure with its control |
| The empty disk as a witness | It may now be complete for a version that no earlier disk ran. The test keeps the used version |
| `test_share_repair.py`, the budget in `test_limits.py` | They disable a newer mechanism, so they test the older one as before |
| Four tests of joint restores, `wait_for_renewal` | They request the renewal, as an announcement does. Three seeds of the random restores run without it |
| Expected failures that were deleted | Passing tests have their cases. The one for two close groups has up to 9 members instead of 5; with 5 it also passes, at 0.04 against its limit of 0.14 |
| Version numbers, the wait for an absent member of 0.4.0, a refused session's error, the kept keys of a damaged store | They follow the format or the documented behavior |

## Stricter

The seeded fault runs (240 instead of 30), the errors at every read and write, the control for false shares, the honest bounds with omitted members, and the stale formula results.
The expected failure for linked prices after lost disks had become a test that accepts withheld prices. It is an expected failure again, because [that fallback was removed](failed-openings.md).
