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
