# One liar in an exact period got the next period withheld

**Found by** a model that tested the statistics. A model that compared the documents with the promises found that the first fix discarded bands.

**Symptom.** After an exact session with one `max-input` liar, a protected session of the topic withheld all 600 lanes. After the first fix, every exact session with under about 80 carriers cost its lanes their history. So did adding `weighted_mean` or a curve.

**Cause.** The exact mean, which a liar moves without limit, centered the next band. All honest costs were then below its lowest knot. And a band had no way to find a missing cap.

**Fix.** In outcome format 4, such a lane gets a *provisional* band: its grid, with the five segments around the center divided into thirds. It spans the range, is winsorized everywhere and tries several caps, so a displaced center does no harm. An exact figure locates an ordinary band only if its proven interval for ten liars is within a factor of 1.5. An exact session with only a weighted mean or a price now leaves history too.

**Failed attempts.** With the omissions of an ordinary band, the error was 1.2%, but subtraction reached 0.78 of guessing. The central rate for every cost gave 0.87, but withheld 1% of the lanes with 9 carriers once liars had inflated their count. Every cost now has a grid's noise, and one rate that stays below 9% up to 18 contributors. That gives 0.86. Raising only the central costs to an ordinary band's rate let two liars in the exact period get lanes withheld again. Keeping the earlier center was not built: it does not follow the market, and a first session has none.

**Cost.** For one period, a mean of 2,000 lanes takes 19,537 elements, where a grid takes 6,706. Its error is 1.5%, against 1.7% on a grid and 1.2% on a band, and `count` is about 2.5 too low. A catalog that would exceed 2,400,000 segments keeps undivided ones.

A [later fix](provisional-band-subtraction.md) changed the noise, the omissions and these figures.

**Tests.** `tests/statistics/test_provisional_bands.py`, `tests/statistics/test_exact_results.py`.
