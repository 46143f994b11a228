# A weighted price showed whether the largest carriers were far from the center

**Found by** a model that compared release 0.5.0 with 0.4.0 (K69).

**Symptom.** One of two large carriers on a lane costs 40% more than the others. One outcome with bands shows on 93% to 99% of the lanes whether that is the larger one, where guessing gives 50%.

**Cause.** A band opened a second histogram of volumes, for the members over 24% from its center. Only `price_margin` [used it](../price-review.md#members-that-move-after-the-grid).

**Fix.** Format 6 has no such sum, and the attack gets 51% to 61% over 8 seeds. Sessions of format 5 keep it. The margin is instead at least 1.4 times the worst case, and wider if one member has most of the hidden volume.

The options were compared on 126 markets, in which 1, 2 or 4 carriers with 5 to 100 times the volume move by a factor of 0.5 to 2.2 after the grid. Seeds 21 and 22:

| The margin's lower limit | Markets covered on under 93% of the lanes | Lowest coverage | Median margin on freight lanes |
|---|---|---|---|
| From the histogram, as in format 5 | 2 and 3 | 90% | 22% |
| 1.3 times the worst case | 8 and 7 | 77% | 32% |
| Twice the hidden share times the distance to the extreme cost | 4 and 3 | 90% | 53% |
| 1.3 times the worst case, or 3 times the concentration times that distance | 2 and 0 | 92% | 32% |

The last was chosen, with 1.4. Pooled over the unused seeds 601 to 603, one market stays under 93%, as before: one carrier with 5 times the volume at 2.2 times the cost, in a catalog of 200 lanes, has 91.7% instead of 91.2%. That had [another cause](margin-of-a-limited-heavy-carrier.md), which is fixed.

**Wrong guess.** The first test kept the same largest carrier on all lanes, and the attack still got 82% on one of three seeds. That stopped once the roles varied by lane: the known costs had identified the member by its persistent factor.

**Cost.** In later periods, the median `price_margin` of a volume-weighted price is 35% instead of 24%, about twice the error's 95th percentile. With two heavy carriers at +50% it is 60% instead of 76%. No price or mean changes. The vector of 2,000 lanes has 7,000 elements instead of 9,000.

**Left open.** On a grid the attack gets 88% to 95%, because members send their weighted costs under every cap, and all of those sums are opened. Opening only the fitting cap needs a further stage, and was not built.

**Tests.** `tests/statistics/test_large_carrier_privacy.py`, whose control runs format 5, and `test_price_margins.py`. `tests/open_bugs/test_disclosures.py` has the grid.
