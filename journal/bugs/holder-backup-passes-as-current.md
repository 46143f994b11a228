# A holder's old backup passed as current if the holder stopped just after a write

- **Found by** a model that listed the known bugs of 0.5.0 (K4).
- **Symptom.** A holder acknowledged an entry, stopped within a second, and was restored from a backup of any age since its previous write. Its witnesses confirmed that disk, so it reported a table without the entry, like a cheater.
- **Cause.** The record for the witnesses followed a register's write after 1 s.
- **Fix.** The first write after a quiet second raises the counter in its own commit. Only the following ones wait for the interval.
- **Open.** The acknowledgement does not wait for the witnesses. A copy still passes if it was taken in the last second before the stop, or if no witness has received a record since. An input is affected only if such copies and cheaters hold 17 of a shard's 64 indexes.
- **Failed attempt.** [Acknowledging only once witnessed](../prototypes/witnessed-acknowledgements.patch) closes that, with one record in flight per holder. Nothing cheaper can: without an awaited record, the witnesses see the same after a crash as after a rollback. It nearly triples the frames of a submission, so it was not kept.

  | 40 simulated members submit within 7 s, with delays of up to 40 ms | Frames | Commits | Median acknowledgement, ms |
  |---|---|---|---|
  | Before | 14,603 | 7,583 | 290 |
  | First write at once (kept) | 15,105 | 8,003 | 292 |
  | Awaited witnesses | 40,889 | 18,156 | 341 |

- **Test.** `tests/faults/test_holder_backups.py`, whose immediate stop fails without the fix. `tests/open_bugs/test_copies.py` has the open case.
- **Cost.** A submission has 3% more frames.
