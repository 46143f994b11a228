# A returning member received each missed outcome many times

**Found by** a model that ran stress tests on shaped links.

**Symptom.** At 25 Mbit/s, 7.6 MB of outcomes became over 119 MB, and the member was excluded meanwhile.

**Cause.** The timeout of [announcement resends](announcement-resends.md), with a new source for each repeat.

**Fix.** The same. The member now receives 9 MB in all.

**Cost.** The same.

**Tests.** `test_returning_member_receives_each_outcome_once`, `test_sources_that_send_chunks_forever_delay_the_outcomes_for_a_bounded_time`.
