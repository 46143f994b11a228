# Any holder could request blindings at any time

- **Found by** a model that read [the recovery of lost shares](../lost-shares.md) (VA2). It was never released.
- **Symptom.** By that model's estimate, one holder could cost another over 100 ms of CPU per round while a large session was open.
- **Cause.** Only blinded shares waited for an overdue opening.
- **Fix.** Blindings wait too. During an overdue opening that cost remains possible.
- **Test.** `test_no_blinding_is_dealt_before_the_opening_is_overdue` in `tests/faults/test_lost_shares.py`.
- **Cost.** A dealer that has the manifest late answers late.
