# An amendment after several moves stopped the chain

- **Found by** models that tested 0.5.0: TA1, TA4 and TC3.
- **Symptom.** 4 or 5 of 9 nodes were moved in turn with current backups. After the next amendment they reported a lost state and paused their standing submissions. With an early announcement or a second amendment, no slot was ever decided.
- **Cause.** A replaced disk might hide a use of the next version, until it had signed a certified slot. So it started that version without genesis records, and answered `LOST` for records that had never existed.
- **Fix.** The progress record says whether the member has started the next version. A conclusive check by unrestored witnesses that shows no such start permits genesis records, also on an empty disk. Chains that 0.5.0 has stalled [skip their slot](../slot-skips.md).
- **Test.** `tests/protocol/amendments/test_replaced_disks.py`.
- **Cost.** One more field in a progress record. As for an unmarked old disk, a start that no witness has stored is missed, until the next version's own check exposes it.
