# The exposure budget rejected honest, moving costs

**Found by** a model that tested the clients. The [anchors](exposure-reset.md) caused it; 0.3.0 is not affected.

**Symptom.** Two weekly topics, 10% apart in a market that rose 15% a year, were rejected in week 31 with "60 sessions". Seven earlier files were within 2%, and `node exposure` said that 28 sessions remained.

**Cause.** A match with one anchor was charged all contributions of its set, and joined that set. So a set collected all costs near any of its earlier ones. The report did not add up sets.

**Fix.** Each contribution belongs to one anchor that it matches. A lane's exposure is the higher of two sums: over the sets that match now, as in 0.3.0, and over the matching anchors' own contributions.
A file always matches the anchors of its earlier contributions, so moving its set renews nothing. A set returns only to an anchor with 80% of its contributions. The report assesses each set's latest costs.

Seeds of 30 in which the ledger stops 52 weekly files per topic:

| Workload | Limit | 0.3.0 | Before | Now |
|---|---|---|---|---|
| Two topics, 40 lanes, 10% apart, rising 15% | 60 | 0 | 30 | 0 |
| Two topics, 5 lanes, 5% apart, rising 5%, deviation 3% | 60 | 0 | 19 | 0 |
| One topic, 5 lanes, deviation 3% | 30 | 4 | 30 | 6 |
| One topic, 10 lanes, deviation 3% | 30 | 1 | 24 | 2 |
| One topic, 3 lanes, deviation 4% | 30 | 0 | 22 | 0 |

**Rejected.** Never returning gave 4 instead of 6, but splits a corrected file into two sets. Adding the two sums would, by estimate, still stop the first workload.

**Cost.** An anchor's ID per contribution, and up to 100 assessments per report. As in 0.3.0, a weekly standing rule with nearly stable costs can need `max_repeats`.

**Superseded** by [exact anchors](exposure-near-an-anchor.md).

**Tests.** `tests/protocol/test_exposure_anchors.py`.
