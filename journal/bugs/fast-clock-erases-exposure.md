# A clock that was briefly a year fast erased exposure charges

- **Found by** a model that tested clocks.
- **Symptom.** After a submission or withdrawal at the wrong time, an exhausted file had a new budget.
- **Cause.** Writing a cost set dropped its expired contributions, a new set took an expired one's row before an unused one, and the index in memory kept omitting expired sets.
- **Fix.** A set keeps up to twice the budget of expired contributions, unused rows go first, and the index is reloaded when the day goes back.
- **Cost.** A set that lives over a year takes up to three times the space for its contributions.
- **Left.** While the clock is wrong, the budget and `min_period_hours` admit submissions, because the node cannot tell that from a year's pause.
- **Test.** `test_clock_that_is_briefly_a_year_fast_erases_no_charge` in `tests/protocol/test_exposure.py`.
