# A changed range forces a grid (open)

**Found by** a model that reviewed the protections.

**Symptom.** A lane with a changed range is opened on a grid, which identifies 67% of an absent member's lanes. Four colluders read a lone carrier's cost to 3%.

**Cause.** History identifies a lane by its name and range.

**Failed attempt.** Identifying it by name alone. A small change then keeps the band. But one session with a range of 400 to 800 for costs near 1,800 erased all 100 bands, so the next session under the usual range had grids. Today it keeps all 100.

**Why no rule on ranges suffices.** A first session has no center and needs a grid, and an organizer can always start a new topic. Standing submissions follow neither that nor a changed range.

**Why colluders cannot be stopped.** No node can tell four colluders and one honest carrier from five honest carriers with the same inputs, whose mean must be published. The colluders subtract their own inputs, and get the fifth with five times the mean's error. More noise or a higher `contributor_threshold` would break the promised accuracy, or withhold lanes that must be published.

**Cost.** None, because the product is unchanged.

**Test.** `tests/open_bugs/test_exposure.py`, expected to fail.
