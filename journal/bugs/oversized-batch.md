# Small sessions formed a batch that could not be dealt

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

- **Found by** a model that tested under stress.
- **Symptom.** 64 exact curve sessions of 100 lanes closed together. Their dealing had 18 MiB, over the frame limit, and the batch retried forever.
- **Cause.** A slot was limited by its elements. Sessions of different structures share no rows, so their proof grows with their number.
- **Fix.** A slot of several sessions has a proof of at most 4 MiB. The proposer halves its selection until it fits, and members vote only for a retry of one that does not.
- **Rejected.** The sum of the sessions' own proof sizes is no bound, because the merged proof has other parameters. `compute_merged_proof_size` is exact.
- **Cost.** Such sessions take several slots. Each member groups the circuits of a batch once more.
- **Test.** `tests/protocol/test_batch_size.py`. Both cases on node processes now end.
