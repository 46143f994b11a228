# A guest's replacement was acknowledged although its first submission counted

- **Found by** a model that reviewed the disk check; see [stale-inputs](../stale-inputs.md).
- **Symptom.** A guest was counted while six neighbors were cut off, and restored among them. Its next submission was acknowledged at once.
- **Cause.** No neighbor had a record of the first submission, so the disk passed its check, and the second was taken for a first one.
- **Fix.** After a start from an empty disk or a [marked backup](joint-restore.md), every submission is acknowledged like a correction, until the member has an entry in a later slot.
- **Open, and impossible.** An unmarked copy among those six neighbors is the same state as a restart without a submission and with two neighbors down, in which a node must accept one. Only the guest's holders know better, and they are cut off.
  Counting a guest only if neighbors have recorded its input would exclude every member whose neighbors are down from its submission to the close.
- **Cost.** Those submissions answer 503 where a correction would.
- **Test.** The last test of `tests/faults/test_marked_backups.py`.
