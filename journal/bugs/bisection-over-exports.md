# An organizer can bisect a cost over fresh exports

**Fixed** after 0.5.0 by a third answer, a refusal until the member [approves the terms](../approved-terms.md). The rest describes 0.5.0.

**Found by** a model that reviewed an organizer's choices.

**Symptom.** If the member exports a new file for each session, an organizer that varies `max` and watches the turnout reads 1,240.08 exactly.

**Cause.** A file is checked only against its first limits, and is recognized by its bytes. Each new file therefore answers one question.

**Failed attempt.** The node recorded each lane's first limits for every bucket of 10% of a value, and limited a known value in any file. That ended the bisection. But a model that reviewed it found that a typo or a wrong unit that recurred in a new file was counted as the range's end. The change was reverted, because a wrong input is worse than the leak.

**Why no rule can do both.** A node accepts 5,730 under a `max` of 6,000. The next session has a `max` of 3,000, and a new file has 5,731.

- Either that is a typo for 573.1, which an honest organizer's tighter range must catch, so the file must be rejected.
- Or it is the true cost and the organizer is probing, so the file must be treated like one with 2,999.

The node sees the same bytes in both cases. This also rules out limiting only values that an earlier range accepted. Giving a rejected file an input without lanes would count a member that was told it is not counted, and use up its period.

Each question takes an upload by the owner, who sees the error. A standing submission answers none.

**Cost.** None, because the product is unchanged.

**Tests.** `test_cost_that_recurs_in_a_new_file_is_an_error_under_other_ranges` in `tests/node/test_consent.py`. `test_range_search_against_a_script_that_uploads_one_file` there shows the bisection, and `tests/node/test_turnout_limits.py` has the expected failure.
