# An organizer with a replaced key was blocked by its own session

- **Found by** a model that retested the fixes of the operator's tools.
- **Symptom.** It announced the period again, and its input got 409 for good, because nobody could close the first session. `allow_repeat` had no effect in an exact session.
- **Cause.** [Every open session](replaced-key-open-session.md) that lists the previous key blocked its period.
- **Fix.** A session does not block if three neighbors report that the member organizes it and that it has no `closes_at`. An exact session honors `allow_repeat`.
- **Cost.** One field in the reply. If the previous key closes that session through members without the amendment, the member can be counted twice. That key could as well announce another session there, which is a known issue.
- **Left.** The session of another organizer that has lost its key still blocks the period.
- **Tests.** `tests/alliance/test_inputs_after_lost_state.py` and `tests/node/test_period_lookup.py`.
