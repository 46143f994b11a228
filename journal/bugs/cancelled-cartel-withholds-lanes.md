# Three liars withheld a sixth of a new topic's lanes

**Found by** the burst benchmark's check on 1,000 nodes. Smaller runs have fewer than three `max-input` cheaters.

**Symptom.** Outcome format 6 withheld 12% to 19% of a new topic's common lanes as `coarse_grid`. Release 0.5.0 published them.
Those lanes then got provisional bands, which lengthened the next period's vector.

**Cause.** On a folded grid, a claim at the range's maximum cancels an honest cost 4.4 times lower, which is a typical one. Three pairs exceeded a fifth of every lane with under 30 contributors.
That limit keeps one member's shift near `2R / n`, but it ignored that a third pair is honest if at most two members lie. `R` is then half of the grid, far more than the remaining members' spread.

**Fix.** Up to half of the members may cancel if at least 7 remain, and their quartiles are at most 3 segments apart. The saved sessions now withhold 0.2% to 0.7%, and their next vector has about 2,950 elements.

**Cost.** A real minority of up to a quarter that cancels is missing from a first mean, instead of withholding it. A trim would remove most of it too.

**Test.** `tests/statistics/test_folded_grids.py`.
