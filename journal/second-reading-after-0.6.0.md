# Second reading of the tests that changed after 0.6.0

A released test may be replaced only by one as strict. This review is model-made, by a model that wrote none of the changes. It compares each diff from release 0.6.0 with the tests that replace it. It covers one commit and the 20 files that lost the most lines; the other changed files were not read. The verdicts come from reading, except where a figure or a restored check is named.

## Regressions that deleted checks had covered

Both are fixed, and `tests/dashboard/test_upload_messages.py` tests them.

- If a file is withdrawn or replaced before the answer to its upload arrives, the dashboard still shows its report ("a.csv has 1 lane"). The request's state above it is correct.
- In a window of 1280 by 600 pixels, the rejection of a file is outside the viewport.

## The close and overload

| File | Verdict |
|---|---|
| `faults/test_close_overload.py` | As strict. All four cases keep their assertions under protocol 6, and three also under protocol 7. The case of 256 sessions has no signer timeout under protocol 7, even at 10 Mbit/s, so there it checks only the results and the absence of splits. |
| `faults/test_overload_series.py` | Weaker, and partly restored. The limit on attempts (120) was replaced by one on attempts plus lane masks (240), which let attempts grow unnoticed, and which disabled pacing exceeds by as little as 4. A limit of 150 attempts is added: seeds 1 to 8 need 110 to 136, and seeds 1 to 4 without pacing 166 to 180. The released limit no longer holds (seed 1 needs 126; 0.6.0 needed 88 to 103). So entries are batched less than in 0.6.0, and the new limit is looser. |
| `protocol/engine/test_close_series.py` | As strict on average, and looser for one seed. The overlap is checked on six seeds instead of one, and their mean ratio must be under 4.7. A limit of 6 for each seed is added. Seeds 7 to 12 give 5.03, 3.77, 2.52, 2.67, 4.77 and 3.55, so seed 7 misses the released limit of 5. The author measured up to 5.5 for 0.6.0 on other seeds; that was not repeated. |
| `protocol/engine/test_close_delays.py` | As strict. Only the signature of a stub changed. |

## The 20 files

| File | Verdict |
|---|---|
| `dashboard/test_workflow.py` | Weaker. Column choice, worksheets and approval are in `test_layouts.py` and `test_terms.py`. The check that an error is in the viewport was lost, and now fails. Two row filters, two worksheets in one submission and the counts of skipped rows went with the options form, and no browser test that was read replaces them. |
| `dashboard/test_input_state.py` | As strict, after restoring the check of the navigation label "submitted". The test of a stale poll is replaced by one that requires the rejection to follow the current state. |
| `dashboard/test_late_answers.py` | Weaker. The two tests of a superseded file were deleted, and now fail. A withdrawal whose answer is lost, and the session's name in its dialog, are checked again. Retrying a stored withdrawal is obsolete, because the node queues it. |
| `dashboard/test_outcome_messages.py` | As strict, with that restored test. The submission's case is in `test_input_state.py`. |
| `dashboard/test_phone.py` | As strict, after restoring two checks in `test_input_state.py`: a report survives unchanged polls, and ends with a withdrawal. They run on the desktop page. |
| `protocol/engine/test_repeated_requests.py` | As strict. Dealings are no longer suspended, so three tests are obsolete. A repeat still needs one attempt, and a correction two. |
| `protocol/engine/test_inputs.py` | As strict. A request is now undone at the close instead of the end of its call, with the same checks of the stored input, exposure and lock. |
| `protocol/entry/test_overload.py` | As strict, after restoring the case that lane masks resume within 2 s of the end of the entries (`test_lane_dealers.py`). Calls no longer expire. Lane masks no longer stop yielding at the close of an earlier session that has its masks; `MAX_YIELD_SECONDS` bounds the wait instead. |
| `protocol/entry/test_bursts.py` | As strict. All four tests are in `test_lane_dealers.py` with the same or stricter limits. |
| `node/test_failed_submissions.py` | As strict for submissions. The tests of undoing a failed withdrawal went with that mechanism. What a withdrawal that is dropped at the close does to approved terms has no test among those read. |
| `node/test_standing_after_failure.py` | As strict for submissions, since its return with an injected failure: an outage no longer fails a request. The case of a failed withdrawal is not checked. |
| `faults/test_delayed_retries.py` | Stricter. The same burst must succeed without any retry. |
| `open_bugs/test_interrupted_withdrawals.py` | Obsolete. The withdrawal now commits after a restart, which `test_request_queue.py` now checks. |
| `open_bugs/test_standing_series.py` | As strict in two parts, but only with `min_open_hours`: `node/test_organizer_limits.py` checks that the standing rule waits, and `protocol/test_organizer_limits.py` the history. No test that was read checks both on real nodes. |
| `open_bugs/test_disclosures.py` | Different. The replacement in `protocol/test_organizer_limits.py` requires that an early close counts all 12 members, and only with `min_open_hours`. It does not measure the difference between the lanes' counts. |
| `open_bugs/test_stolen_keys.py` | Stricter under protocol 7 (`node/test_store_encryption.py`), which searches real stores for each encoding of a cost. It asserts that the leak remains under protocol 6. |
| `open_bugs/test_staggered_retries.py` | As strict, in `faults/test_slow_requests.py`. |
| `open_bugs/test_lost_sessions.py` | As strict, in `protocol/test_overloaded_close.py`. Announcements may be refused only after the first eight. |
| `open_bugs/test_shared_uplinks.py` | As strict, in `protocol/test_tunnel.py`, at the same rate. |
| `open_bugs/test_summation_uploads.py` | As strict, in `faults/test_slow_uplink_close.py`. The remaining expected failure keeps its limit. |

## Later changes

Another model than their author read these two.

- `test_warning_of_a_refused_result_outlasts_a_later_unconfirmed_gap` needed a race for its second gap, which 5 of 8 seeds won in 0.6.0. It now keeps the retired chain's rounds running, and 8 of 8 do. Its seed and assertions are unchanged.
- The checker of substitute prices keeps its rule for an unchanged penalty, and adds one for a changed penalty.
