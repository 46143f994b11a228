# One or two files renewed the exposure budget

**Found by** a model that retested [the anchors](exposure-of-moving-costs.md).

**Symptom.** After one file, 55 at +1.8% and one at -1%, files at +2.2% started a new budget: 115 results counted costs within 0.4%. With +3.5% and +5% in between, 0.3.0 fails too.

**Cause.** An anchor stood for contributions up to 2% away, and closeness is not transitive. A set that returned to an anchor moved away from them as well.

**Invariant.** A lane's exposure is the number of earlier contributions that it repeats, or the count of 0.3.0's moving sets if that is higher.

**Fix.** Each distinct contribution of a set has its own exact anchor. The return to an anchor is deleted: it also charged far costs, which 0.3.0 does not. A wider tolerance for anchors was rejected by reasoning, because it would charge costs up to 6% away.

**Failed attempt.** Reusing a set's first anchor accepted one file 100 times, because that anchor's lane counts are fixed.

In the five workloads of the earlier entry, with new draws, 0, 0, 3, 1 and 0 of 30 seeds are stopped, as in 0.3.0.

**Cost.** One run each on a shared host, after 52 files per topic with a deviation of 0.5%:

| Ledger | Submission, 0.3.0 | Now | Report, 0.3.0 | Now | Size, 0.3.0 | Now |
|---|---|---|---|---|---|---|
| 50 topics, 200 lanes | 0.6 ms | 11 ms | 0.08 s | 0.69 s | 0.1 MB | 4.8 MB |
| 2 topics, 10,000 lanes | 3.5 ms | 128 ms | under 0.01 s | 0.24 s | 0.2 MB | 4.7 MB |

The limits of 8,192 rows and 524,288 lanes are unchanged, and anchors are sampled first. The contributions of an evicted anchor count only through their set. Those that 0.3.0 stored are known only by their set's last costs.

**Tests.** `tests/protocol/test_exposure_anchors.py` compares every count in 25 random histories with a brute-force ledger. Its first test expected rejections after 55 or 59 files within 2%, and now expects 60.
