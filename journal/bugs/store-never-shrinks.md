# The store kept the size of its largest burst

- **Found by** the models that ran the test suite, whose disk filled. K64 has the sizes on large alliances.
- **Symptom.** After 40 dense price sessions of 2,000 lanes among 9 members, each `store.db` had 457 MiB, and kept them.
- **Cause.** 89% were shares: each of 9 members holds 7 of the 64 indexes of 42 sharings per session, in two copies. They were deleted on time, but free pages were only reused. A start compacted the file only above 1 GiB of them.
- **Fix.** Shares have a parity instead of the copy, and a running node compacts its file ([store-parity](../store-parity.md)). With the smaller parts of the same period, the file peaks at 219 MiB.
- **Cost.** A burst that follows the previous one by more than two minutes grows the file again.
- **Tests.** `tests/node/test_compaction.py`, `tests/node/test_parity.py`.
