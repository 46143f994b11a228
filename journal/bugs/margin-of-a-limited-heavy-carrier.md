# A weighted price's margin missed a distant carrier with a few times the volume

**Found by** a model-made review of [the bands without distant volumes](distant-volumes.md), which had one market at 91.7%. Format 5 has the same fault.

**Symptom.** One of 21 carriers has 2 or 3 times the volume and 2.8 times the cost. `price_margin` covered 77% to 85% of the lanes on a band, and 89% to 94% on a grid.

**Cause.** The margin took what winsorizing changed from the unweighted mean. Such a volume often rounds to the histogram's knot at the cap, so no other term allowed for it.

**Fix.** On the side of the limited members, the margin adds twice that change.

| Multiple of the change | 0 | 1 | **2** | 3 |
|---|---|---|---|---|
| Lowest coverage of 36 markets | 77% | 92% | 94.7% | 94.8% |
| Median margin on freight lanes, later period | 36.4% | 36.4% | 36.6% | 36.6% |

The test uses other seeds.

**Test.** `test_margin_covers_distant_carriers_with_a_few_times_the_volume`.

**Cost.** A distant member, including a liar, widens the margin more: from 17% to 38% in the market above.
