# A restored node erased its neighbors' fresh records

- **Found by** a model that checked a record of requests.
- **Symptom.** Three neighbors of a running member were restored, one at a time. At its next clean restart the member discarded its acknowledged input, and after a restart of all nodes the chain stopped.
- **Cause.** The member resends its record when the link returns. The restored witness's own check ended just afterwards, and dropped that record with the old ones.
- **Fix.** A witness keeps the records that it has received since its start.
- **Cost.** None.
- **Test.** `test_restored_witnesses_keep_the_records_that_they_receive_during_their_own_check` in `tests/faults/test_late_witnesses.py`.
