# A member with an empty disk accepted a second input to a period

- **Found by** `tests/faults/test_differencing.py`, after an unrelated change had shifted the simulator's random numbers.
- **Symptom.** The member acknowledged an input to a period for which an earlier session had counted it. By the chain's rule, the later manifest then drops that input.
- **Cause.** The member had fetched the earlier session's decision before its announcement, so the record still looked open. The chain restores only the locks of closed records, and the request relied on that.
- **Fix.** The request itself restores the lock of each decided or half-opened session of its period.
- **Test.** `test_period_stays_locked_after_a_lost_disk`.
