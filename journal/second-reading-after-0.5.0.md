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

## The tests of figures

This part is model-made too, by another model that wrote none of the changes. It read the changed released tests in `tests/statistics/`, the figures' tests in `tests/open_bugs/`, and the references in `testing/`.

| Test | Verdict |
|---|---|
| Five carriers on the only lane: error 12% to 15%, coverage 95% to 93% | Restored |
| Two liars that steer the band: withheld lanes 2% to 3% | Restored |
| A lane without a price in a constraint | Its budget no longer bound, so the new assertion showed nothing. A lower budget must now be met exactly |
| A first mean of costs of 20 units: error 3% to 6% | Needed, at 5.1%. Now an expected failure |
| The width of `honest_lower` and `honest_upper` | Needed for omitted members. Only the wide range had an expected failure, and now the ordinary one has too |
| Ten liars, the period of a move, and lanes that liars withhold in a first period | `test_released_limits.py` has each released limit |
| Light liars' bounds, the worst case of a band, `coarse_grid` in the proof's test, two digests, and the two deleted expected failures | They follow the behavior, and are as strict |
| A majority near an end of the range | Weaker by at most 2 of 30 lanes, whose median is beyond the range |
| The examples run up to three times | Weaker: only a frequent `unstable_price` fails them |
| Tests with `publish_unstable_prices` | They keep their limits on all prices, but for a patched product. That a price is published is checked only by shares, in `test_steering.py` and `test_linked_steering.py` |

`testing/winsorizing.py` and `testing/levels.py` restate the product's rules with the same constants, so they find coding errors and no wrong rule.
With them, the fault runs' checks of figures passed 2,139 sessions of 9 to 40 members with up to two liars, whose vectors were added directly.
A load test's own checker expected the plain mean of the contributions wherever all are within the reported band. That no longer holds on a grid: with 8 carriers, 80% of such first means differ, by up to 9%, and `outside_count` and `limits` do not show it.
The mean follows the documented trim and stays within `liar_bound`. `test_estimate_quality.py` has the expected failure for the report.

## The tests of the summation, the holders and the runtime

This part is model-made too, by a third model that wrote none of these changes. It read the differences, and did not rerun the released versions of the tests.

| Test | Verdict |
|---|---|
| Groups that are absent at the freeze | Same time limit, and no failed group. But its harness now supplies the reporters, and no test checked that the snapshot certificates do. `engine/test_reporters.py` is new for that |
| A quarter fails at each step | As strict. `UNMASKED` has the seed of a step that is no longer sent without a fault, and the other steps keep theirs |
| Crossing and lost polls | Same assertions. The test now selects the polled peers, since the product no longer polls at the freeze |
| A subscription before the manifest | Same assertions, for a member that has not reported. Only such a member still acknowledges |
| A shifted sum | As strict: adding to the unmasked value equals subtracting from its mask |
| The sharing's vectors | Equal, except for an empty trailing field in two of them and one new digest |
| Fraud, privacy, soundness, merged circuits, fingerprints, running sums and the misdirecting dealer | New signatures, with the same assertions. These privacy tests deal too few sessions for a Merkle root |
| Three tests of the scheduler, and the damaged figures | Same assertions. Their patches follow the new constants and `is_inline` |
| Webhooks to `localhost` | Stricter, because the resolver runs. `test_organizing.py` keeps an IP address |
| The expected failures for name lookups, history requests and the full volume | Their replacements are stricter, stricter and equal |

## The pauses of admissions and joint closes

The same model read whether one organizer or member can prolong either wait. It found no way, and ran no attack.

- **Admissions.** Only a decision starts a pause, of at most 8 round trips, and a coordinator pauses once per slot. Announcements do not restart it. Admitted sessions lead the agenda, so a flood cannot displace the manifest that ends a pause, and organizers take turns. One organizer with a stream of announcements can make every other admission wait for a pause.
- **Joint closes.** Each freeze can extend the gap, but not beyond 5 round trips after the first held session, or 0.5 s after the previous batch of a series. All held sessions leave together, so the batches that they await only age, and stop counting after 24 round trips.

## The changes from a610952c to 3309f81d

This part is model-made too, by a model that wrote none of these changes and ran no test. It read each removed or changed line in `tests/`, `testing/` and `benchmarks/`. For most deleted expected failures it only matched the name of a passing test.

| Weaker | What was lost |
|---|---|
| A damaged later record of the log | The expected failure now damages the first record. The passing test demands only the *earlier* values, so the loss of later writes, which the README lists, has no expected failure |
| A member closes a lane with a distant substitute | The deleted expected failure demanded that the *closed* lane's budget gives no price, or one within 5%. Its replacement withholds the prices while the lane is *open*. A member can still choose between no price and the substitute's, and no expected failure has that |
| A member that never upgrades from 0.4.0 | The limit is 615 s instead of 45 s, the cost of counting late inputs. Three tests keep their limits only by patching `MAX_MIGRATION_SECONDS` to 30 s. No expected failure has the released limit |
| One neighbor restores the newest roster on 8 emptied disks | The old expectation, version 2, was outdated: the renewal is what keeps an absent member's result. Equal roster IDs and the policy of version 2 exclude a fork. But the version comes from the product, so repeated renewals would pass; it should be 3 |
| `repeat_period_without_the_newest_version` | Its docstring promises a session of version 1, which nothing asserts. After 6 or 8 emptied disks the announcement can now be in a renewal, so its tests may miss that case |
| The example `quadratic_prices` | Its workload changed to a stable price. It now runs once, so the earlier verdict on the examples no longer applies |
| `benchmarks.overload` | Its defaults are lighter: 9 members instead of 16, 30 ms instead of 40, and up to 1.6 sessions a second instead of 4. It has no limit, and the defaults now match [its entry](overload.md) |

| As strict | Reason |
|---|---|
| Two tests of lost sessions use file copies | Disks that are lost in turn no longer await an absent member. `test_lost_session_ends_while_a_member_is_absent` keeps that workload |
| The tunnel pauses another relay | It is now the one with the last large segment |
| The witnesses' tests select another member | That member has the substitute groups that they test. The tests of copies add one with a wide group, with only its neighbors cheating |
| The other deleted or narrowed expected failures | Each has a passing test. The bound on linked prices keeps its seed, workload and limit of 4 |
| A late repeat, the repeat's model, the doctor without a temporary directory, a first period's limits, two digests | They follow the behavior |

The fault runs' checker is stricter: it demands an input after a rejected withdrawal, and derives `unstable_price`. It still accepts that reason on any linked lane, and takes such a lane's substitute from the outcome.

## The tests that the wait for a predecessor changed

This part is model-made, by a model that did not write 9db4155e. It ran both files.

| Test | Verdict |
|---|---|
| `test_standing_passes.py` | As strict. Its mock now says that every session is admitted, so each pass reaches the same code as before |
| `test_standing_periods.py` | Its assertions and limits are unchanged, but its workload is narrower. Three later cases ran beside an open session with an earlier deadline, which is now cancelled. An early close beside such a session no longer counted the rule's rows |

That commit is [reverted](bugs/standing-rule-fixes-old-bands.md#why-it-is-reverted), and both files with it. 89b3a690 and ce228b67 only add tests.

## The changes from a355a9e7 to 41c71599

This part is model-made, by a model that wrote none of these changes. It read each removed or changed line in `tests/`, `testing/` and `benchmarks/`, and ran only the tests that it says it ran.

| File | Verdict |
|---|---|
| `fault_load/faults.py` (317c6caf) | **Narrower than the failed run required.** Its 5 violations had 3 moved neighbors, for which the manual discards the copies. The load now moves none together, although the manual covers 2, and no test had that limit. Restored in `faults/test_marked_backups.py`: 1 and 2 neighbors leave the copy, and with 3 the input still counts. The load stays as it is, because its lost disks count toward the same limit. The 1,000-node run was not repeated with it |
| `fault_load/client.py` (a19602c5) | **Weaker.** Every 400 was an error. A request for approval is now granted, and neither recorded nor counted, so a node that asked for every file would pass. The manual's rule allows the 37 chance requests, and no bound follows from it. `test_unrelated_topics_on_the_same_lanes_need_no_approval` covers only 10 members. No expected failure has the released behavior |
| `fault_load/host.py` | Stricter: it also notices an exit between two faults |
| `fault_load/workload.py` | The same sessions by default. The second full-size run selected fewer, as [its entry](release-0.6.0-full-size.md) says |
| `node/test_resubmission.py`, `node/test_standing_after_copy.py` | As strict. On 16 nodes the wide group exposes the copy, which fails their precondition or bypasses their guard, so they use 15. This reading ran the four cases with 3 absent neighbors once on 16 nodes, without the assertion that `state_loss` is None: none counted or submitted the withdrawn input. The other changes only add cases |
| `node/test_resubmission.py` (0a3a16fb) | As strict. It selects 6 lost members that cause the renewal which it asserts, and keeps every assertion. The first test of the file keeps the fixed members |
| `node/test_recovery.py`, since [restored](bugs/report-presumes-absence.md) | **Weaker, with the behavior.** 0.5.0 reported the absence of a member that had returned. The test now reads the report during the pause, and demands an empty one afterwards. The changelog has the step; no expected failure has the released behavior |
| `open_bugs/test_standing_series.py` | Its expected failure was not strict, and accepted a helper's assertion. Corrected, and run |
| `open_bugs/test_absent_witnesses.py` | The double count now also loses the outcomes, since one holder of an outcome prevents it. `alliance/test_last_earlier_neighbors.py` has that case |
| `open_bugs/test_forgotten_results.py` | Both deleted expected failures pass with their workloads, in `faults/test_forgotten_results.py` and `alliance/test_forgotten_earlier_results.py`. Three narrower ones are new |
| `open_bugs/test_repeated_restores.py` | The reused sequence number passes in `faults/test_repeated_losses.py`, with a second case |
| `open_bugs/test_roster_changes.py` | The withdrawal passes in `alliance/test_promoted_members.py`, which also demands that only one input counts. Its control, a cancellation, is gone |
| `open_bugs/test_participation.py` | Restored with that revert |
| `open_bugs/test_standing_after_copy.py` | Both cases pass unchanged in `node/`. [What remains](bugs/standing-rule-revives-unwitnessed-withdrawal.md) of that fault has two new expected failures. 5b2d7f92 splits their helper, with the same steps and a longer wait for a wrong input |
| `alliance/test_promoted_members.py` | It asserted the 409 after a withdrawal, which was the fault. It still demands the 409 with an input |
| `model/engine/denial_model.py` and its test | Stricter: each earlier rule keeps its counterexample, and four further roster changes are searched |
| `model/engine/reopening_model.py` | Stricter. No test sets `has_few_neighbors`; with it the search finds the open fault that `open_bugs/test_forgotten_results.py` shows |
| `node/test_earlier_result_parts.py` (69bf7d4b), `node/test_archive.py` | As strict. Their mocks skip a new branch, which `alliance/test_forgotten_earlier_results.py` and `node/test_archived_repeats.py` test |
| The generators and tests of stored outcomes in `upgrade/` | Every case of format 5 remains, and format 6 is added |
| `upgrade/test_expelled_deniers.py` | The same cases, with a roster ID instead of a bitmap |
| `dashboard/test_workflow.py`, `dashboard/test_outcome_messages.py` | A changed message, and further assertions |
| `alliance/test_damaged_rosters.py`, `light/test_light_reports.py`, `node/test_pass_restart.py`, `model/engine/test_recovery_models.py`, `open_bugs/test_first_roster_file.py`, `upgrade/test_late_announcements.py` | Only imports, docstrings and further cases |

## The 20 released files with the most removed lines

The same model read each whole difference from cbc3bfec, and found each successor. Paths are below `tests/`, except for `winsorizing.py`.

| File | Verdict | Expected failure for the released limit |
|---|---|---|
| `limits/test_quorums.py` | As strict. Five tests asserted a fault. The empty disk now passes in `protocol/entry/test_register_read.py` | The other four, in `open_bugs/test_absent_witnesses.py` |
| `node/test_rolling_exports.py` | **Weaker:** 0.5.0 combined short windows into the period's mean. The tests now demand a whole input, or none and an alert | None. The feature is removed, with an upgrade step |
| `node/test_standing_replacements.py` | **Weaker:** four kinds of deletion no longer replace the input at once, the limit of 50 versions is gone, and so is the choice of an undated export's period. Cut files moved to `test_standing_limits.py` | None. Upgrade steps; `test_floors.py` bounds the storage |
| `limits/test_copies.py` | As strict. Its three tests asserted a fault | `open_bugs/test_copies.py` |
| `node/test_standing_next_period.py` | **Weaker:** an undated file's corrections counted for weeks, and now for an hour. Stricter against the next period's file | None. Upgrade step |
| `open_bugs/test_late_intact_node.py` | Stricter: both pass in `protocol/amendments/test_joint_restores.py`, with a new session | Not needed |
| `node/test_standing_rules.py` | **Weaker:** a file kept its meaning under three later ranges, which are no longer tried. Other cases demand an error for a changed range. Every rule has `reuse_file` | None. Upgrade steps |
| `open_bugs/test_progress.py` | Stricter: both pass with 4 and 5 lost disks, in `faults/test_lost_price_votes.py` and `faults/test_slot_skips.py` | A narrower one remains, for disks lost after their votes |
| `node/test_standing_month.py` | **Weaker workload, same exact means:** windows of 34 days instead of 7, a second save, no deleted first day or last lane, and no undated second period | None. Upgrade steps |
| `node/test_standing_limits.py` | Stricter against wrong inputs: it asserted the node's guesses. A correction that deletes up to three last rows now needs a second save | Three of its own, for the guesses that remain |
| `limits/test_disclosures.py` | Stricter. It asserted a leak, which `statistics/test_large_carrier_privacy.py` excludes for bands | For grids, in `open_bugs/test_disclosures.py` |
| `open_bugs/test_reported_states.py` | As strict, and passes in `protocol/test_session_status.py` | Not needed |
| `files/test_ambiguous_files.py` | Stricter: four guesses became errors that name their option | The other three, in `open_bugs/test_second_meanings.py` |
| `src/peermean/testing/winsorizing.py` | It restates the new rule with the product's constants, as it did the old one. Its formulas were not derived again | The rule's cost is in the next row |
| `statistics/test_protection_targets.py` | **Weaker:** ten liars shift by 70% instead of 30%, liars withhold up to 36% of the first lanes instead of 1%, and the period of a move has 1.6 times the error instead of 1.04. The vector's limit is stricter | All three, in `open_bugs/test_released_limits.py` |
| `node/test_consent.py` | Stricter: the search may use new files and topics, and a typo is never limited. For one unchanged file it found nothing (400), and the test now allows a power of two (2,048) | `open_bugs/test_range_queries.py` |
| `open_bugs/test_stopped_issuers.py` | As strict, and passes in `protocol/entry/test_stopped_issuers.py` | Not needed |
| `open_bugs/test_omitted_outliers.py` | Stricter, and passes in `statistics/test_honest_bounds.py` | For the wider bounds, in `open_bugs/test_released_limits.py` |
| `files/test_layouts.py` | **Weaker:** an untitled matrix of whole amounts needs `cost=count`, and an unconfirmed formula a calculated workbook. Stricter against wrong readings | The matrix, in `open_bugs/test_unread_remarks.py`. None for the formula, which has an upgrade step |
| `open_bugs/test_slow_uplink_retries.py` | Stricter: all six seeds pass with 2 calls, in `faults/test_slow_uplink_burst.py` | Not needed |
