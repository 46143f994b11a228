# Protected sessions

**Superseded in part:** [one-pass.md](one-pass.md) replaced the encoding, the noise and the search for bands.

## Problem

One liar within range moved a plain mean by 12.4%, a weighted one by 93% and a penalty price by 140%, and two exact
sessions gave an absent member's lanes and costs. Both had to go with default settings. Each field element per lane costs about 4 s of a
40-session burst and each pass over 2 s, so the protection could add neither.

Figures are medians in percent over 1,330 generated lanes with 10 to 30 carriers, from `benchmarks/statistics_protection.py` or from its
functions with one constant changed. Attacker figures are RMS error, median error and lanes identified.

## What a member sends

The starting design was a band plus a random weight `w`: send `w`, the weight inside the band, and `w * cost`. Elements are for 2,000 lanes
and 1,000 members. Only the last row was built; the others are counted.

| Design | Elements | Why not |
|---|---|---|
| `w` and inside weight in one public element, `w * cost` in a masked one | 4,016 | The liar gets weight `1 + a`, and the sum of `w` cancels the noise of clamped members. The threshold must be `4 * (1 + a)`, so 5 carriers are almost never published |
| Inside weight only, two per element | 3,016 | No count of the clamped members |
| Two lanes per masked element, 44 levels each | 1,683 | Rounding noise of 0.37% at 100 carriers hides monthly changes, and one withheld lane withholds its partner |
| Pack by expected counts, and detect overflow | under 2,683 | Liars can force the overflow, and the circuit cannot add across lanes |
| One public bit, and the noisy deviation plus an `outside` bit in one masked element | 2,683 | Chosen |

Three observations made it work:

1. The noise needs no proof. A member multiplies its deviation from the center by a secret factor and then clamps it, so the proof is
   only that 10 digits are bits. No per-lane constant is left, and the proof has 26 rows instead of 51.
2. The count needs only one bit of noise. A member omits itself with a small probability. The error is one-sided, so a count of 5 proves 5
   carriers. The divisor's error multiplies only the small shift from the center.
3. Dividing by the members inside the band is a Newton step of Huber's estimator, which removes most of the lag after a market move.

Signed values need no constant term either: the digits that are set in the minimum's magnitude weigh negatively.

## The weight of a clamped member in the divisor

Distance from the plain mean in the first period, with a band of 28%:

| Weight | 1 liar | 2 liars (95th percentile) |
|---|---|---|
| 1/3 | 2.13 | 5.05 (14.8): the step overshoots if the liars switch direction after the search |
| 0.6 | 2.48 | 4.86 (9.9) |
| 1, the plain clamped mean | 3.03 | 6.37 (12.2) |

It is 1/2. After 12 periods all give the same 2.2.

## How much noise

| Noise variance, in members | Band | No liar | Attacker, two noisy periods | Against the noiseless first session |
|---|---|---|---|---|
| 0.75, 1.25 omitted | 28% | 0.69 | 0.72, 0.61, 65% | 0.66, 0.57, 72% |
| 0.75, 1.7 omitted | 28% | 0.70 | 0.73, 0.63, 63% | 0.66, 0.58, 69% |
| 1.2 | 28% | 0.82 | 0.79, 0.70, 62% | 0.72, 0.64, 68% |
| 1.8 | 28% | 0.93 | 0.84, 0.78, 61% | 0.77, 0.70, 67% |
| 1.2 | 32% | 0.77 | 0.79, 0.72, 61% | 0.71, 0.68, 68% |
| 1.1, chosen | 30% | 0.76 | 0.78, 0.70, 62% | 0.70, 0.64, 68% |

My first guess, 0.75, came from Gaussian costs and two noisy periods. Heavy tails lose noise to the clamp, and the first session halves it.

A fixed weight would be no floor under averaging, because the sums of `w` and `w * cost` divide to the cost. So the fixed part scales only the
deviation. It is keyed on the lane's name, not the cost, or rates that move by a cent would refresh it. Its error falls only with the square root
of the count, which keeps it small: 0.05 instead of 0.12 gains 0.02.

Adding a tenth of a half-width per clamped member corrects for the costs' skew: 0.78 became 0.73. It fits this generator, and took two liars in
the first period from 4.81 to 5.12, so it was dropped.

## Finding a band without history

A median from bucket counts takes about 11,000 elements and several opening stages. A noisy mean on a logarithmic scale takes the same 2,683 as any pass.

| Search | Passes | Shift by 2 liars |
|---|---|---|
| Logarithmic | 2 | 5.41 |
| The same, with a band of 28% and weight 0.35 | 2 | 5.03 |
| Two rounds | 3 | 4.41 |
| Ends of the window compressed, `_BEND` 1, chosen | 2 | 4.68 |
| `_BEND` 2 | 2 | 4.34, but worse for costs near a range's end |

A weighted figure has no Newton step, so it takes two rounds: one liar's effect fell from 4.4 to 3.5.

## Caps

| Caps per lane | Weighted mean, no liar | 1 liar after several periods |
|---|---|---|
| 10 | 4.17 | 4.06 |
| 12 | 4.35 | 3.49 |
| 14, chosen | 4.50 | 3.19 |

These runs had independent noise, which counts as the liar's effect. A penalty of 3 stayed at 4.0 to 4.5 even with 16 caps, and a band a quarter
narrower took it to 2.9 (3.6 in the first period). Slopes are bounded at each grid price separately, so convexity needs no proof.

## Extra passes

With 20 liars on every lane, 11 of 23 later periods took extra passes: the liars drag a band until the honest members fall out, which looks like a market
jump. Expecting fewer members inside after a large step left 3. With 12 members and 500 lanes one period published only 96.9% of the lanes with 8 carriers; wider bands and
fewer omissions on thin lanes brought every period above 97%.

## Queries in exact layouts

| Query | Before | Change | After |
|---|---|---|---|
| A wide range puts the split of a sum on a price | The high part counts the members above it | Members move 4 random bits between the parts | Correlation below 0.3, and the total is still exact |
| A vacuous constraint opens a penalty's slope table | Over 5% of costs within 10 cents | Slopes of linked lanes are taken up to 1/256 of the range from the grid | Under 1%, about chance. Half that distance failed the test |

Opening only the tables of binding constraints was rejected, because an organizer can make any constraint bind.
