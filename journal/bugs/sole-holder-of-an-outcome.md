# A member was counted twice although a running node had the period's result

- **Found by** a model that listed the known bugs (K14). A [second reader](../indistinguishable-runs.md) refuted the argument that it cannot be fixed.
- **Symptom.** On node processes, one founder of 12 remained after an amendment with files, and a member replaced its key. That founder was never its neighbor. The member's second input for a period was acknowledged.
- **Cause.** A summary needs 3 neighbors, so the new chain had none. The [lookup](new-neighbors-hide-period.md) verified single reports already, but asked only neighbors, and fetched the old roster only from them and its signers.
- **Fix.** While the chain lacks a summary, a node that has lost state or a key asks every full member before a first input. One certified outcome restores the lock. The member that reports it also supplies the roster, which its successor pins.
- **Rejected.** Letting the voters verify the outcome, so that the manifest drops the member. Its certificate covers the sums, so every new voter would get a result that `share_earlier_results` withholds. Voters with different evidence would also disagree on the manifest.
- **What remains.** No running full member has the result, or all that have it answer after 5 s. The expected failure now deletes the outcomes too. A summary that omits the session, as after an amendment with files whose old version keeps its quorum, is still believed.
- **Test.** The last one in `tests/alliance/test_last_earlier_neighbors.py`, which fails without the fix.
- **Cost.** In that state only: one request to each full member per period, and 5 s more for a first input while one is down. A false report can add the timeouts of its downloads.
- **Measured by a reviewing model (YG4),** on 14 to 16 node processes with one non-neighbor down. Without a summary, each first input of a replaced key took 5.1 s, and 40 concurrent ones 5.7 s. A new member's inputs and a correction took 0.1 s. Right after an amendment with files, one input of a node with an earlier loss of state took 5 s, and its next ones at most 0.2 s.
