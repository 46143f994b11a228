# One damaged byte in a share deleted a roster version's state

- **Found by** two models that tested 0.5.0 (CO3, OP3). K63 is the same loss after a repair.
- **Symptom.** The node reported an empty disk, discarded its submissions, and abstained. On 4 of 9 nodes, that voided a session whose data was intact.
- **Cause.** Shares, offsets and lane masks had one copy because their keys have the segment `record`, and a second list of repairable prefixes lacked them. It also lacked the registers, whose own handling of a loss never ran.
- **Fix.** `store_keys.RECORD_KINDS` decides the copies, the backup and the effect of a loss. Shares, offsets, lane masks and votes have two copies. One without an intact copy, as 0.5.0 can have left, is deleted, and [recovered](../lost-shares.md) if the opening needs it.
  Recovery alone would not suffice: the same share can be damaged on 29 indexes. A damaged vote made the node abstain in every session that it had joined.
- **Cost.** Open sessions take twice the disk space. A commit of one value took 0.89 to 1.08 ms instead of 0.60 to 1.08 at 5 KB, and 1.19 to 1.28 instead of 1.02 to 1.15 at 140 KB (medians of 300, three alternating runs on a busy host). No burst was timed. A [parity](../store-parity.md) later replaced the copy of shares, offsets and lane masks.
- **Tests.** `tests/faults/test_damaged_values.py`, `tests/node/test_database_damage.py`.
