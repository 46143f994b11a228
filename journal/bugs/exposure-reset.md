# Corrections reset the exposure budget

**Found by** a model that tested the clients.

**Symptom.** With a budget of 3, corrections by 1.5%, 3% and back got one file counted in 5 sessions. Counted sessions could move a set in the same way.

**Cause.** A set's costs followed each submission, and a refund restored only the count.

**Fix.** Before its costs move, a set leaves them in an anchor, unless one already matches. A submission that matches an anchor is charged [that anchor's contributions](exposure-of-moving-costs.md), and an anchor expires a year after its last match. Undoing the move at a refund was rejected by reasoning: refunds come in any order, and counted steps would still evade the budget. The first attempt reset the lanes' counts when a submission matched only an anchor.

**Cost.** A set with varying costs takes one more row of the ledger, and another for each 2% to 4% of drift. Sets of 0.3.0 open unchanged.

**Test.** `tests/protocol/test_exposure_anchors.py`.
