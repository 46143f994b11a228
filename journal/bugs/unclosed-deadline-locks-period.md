# A scheduled session with too few clocks locks its period for members without an input

- **Found by** a model that tested the nodes, as a lead. The simulator confirms the missing mark; the 503 follows from the code.
- **Symptom.** If no neighborhood has a majority of clocks at `closes_at`, no member stores that it has no input. One that restarts without the witnesses of that version then answers 503 for the period under later versions.
- **Cause.** The mark needs a signed close or a proposal, and both need that majority.
- **Failed attempt.** Storing the close on a majority of clocks, under a superseded version, gained nothing. With 6 of 15 members down, including the organizer, all others already had the mark in 12 of 12 seeds.
- **Rejected.** A member's own clock must not end its inputs for good, so the mark would have to be revocable. A restored copy could then hold a revoked mark, and count the member twice.
  A later version's witnesses would expose the copy only if every submission to an older version waited for them.
- **Fix.** The sharded engine needs no mark, because [its manifests drop counted members](../amendments.md).
- **Test.** `tests/alliance/test_departed_neighbors.py`.
