# The upgrade from 0.4.0 stopped an alliance whose members had replaced disks

- **Found by** a model that tested 0.5.0 (OP8).
- **Symptom.** With 16 members, of which 6 had ever replaced a disk, no session ran after the upgrade.
- **Cause.** The wide witness group was new. A witness that had ever lost its disk answered `LOST` for records that had never existed, so the other 10 abstained in the slot that had to admit the open session.
- **Fix.** The migration records which groups the earlier release lacked, and the witness answers directly for those. Stores that 0.5.0 has stalled [skip that slot](../slot-skips.md); on 16 node processes, their session then counted all 16 stored inputs.
- **Test.** `tests/upgrade/test_new_witness_groups.py`.
- **Cost.** One key per roster version. Like the other records, it is deleted when the disk turns out to be old.
