# Attempts at three open faults of the figures

All three were known from model-made reviews. Their expected failures in `tests/open_bugs` remain.

## Later passes have no contributor threshold

A later pass opens no lane's count, so the only public lower bound on a lane's answers is its first count minus all absent members. The prototype kept a lane's price if that was under 5.
These are 500 lanes, 10 passes with 5% absent, and one seed:

| Members, and each one's share of the lanes | Steps skipped | Lost profit before | After |
|---|---|---|---|
| 16, 75% | 0.04% | 2.3% | 2.3% |
| 100, 12% | 27% | 8.9% | 9.1% |
| 400, 5% | 76% | 3.6% | 12.0% |

It was not kept. It also hides nothing: the absences are known only at the close, so the lane's sum is opened anyway, and members that answer 0 count as present.
A true threshold needs each pass's counts, whose differences show an absent member's lanes exactly.

## Light liars move a mean

With claims of twice the mean, 3, 6 and 10 light liars beside 9 full members move it by 16%, 31% and 51%, and 10 beside 20 by 33%. So their share decides, not the number of full members.
The attempt was to withhold a lane by its possible light liars. These are the shares of 2,000 generated lanes with enough contributors, without any liar:

| Rule | 1,000 full, 9,000 light | 100, 900 | 20, 40 | 100, 16 |
|---|---|---|---|---|
| Today's | 99.9% | 25.7% | 25.9% | 84.2% |
| Possible liars are under a third | 0.2% | 0.1% | 4.5% | 82.7% |
| Under half | 0.4% | 0.4% | 12.4% | 84.2% |
| Under half, or 10 full members | 96.7% | 6.3% | 12.4% | 84.2% |

None was kept. A quarter of all light members exceeds nearly every lane's count, so a rule that bounds the shift withholds nearly everything. The last rule still lets liars be any majority.
A fix needs separate sums for the full members, which is another vector.

## `honest_lower` and `honest_upper` grow with the range

These are the median bounds over the mean in a first period of 1,000 lanes. Release 0.5.0 had about 0.7 and 1.46.

| Omitted members that count at the end of the range | Ordinary ranges | 0 to 100,000 |
|---|---|---|
| Today's tail bound | 0.49, 2.26 | 0.38, 24.7 |
| The negative binomial quantile at 10^-9 | 0.50, 2.23 | 0.40, 23.9 |
| One, which is unsound | 0.67, 1.58 | 0.65, 4.8 |
| None, which is unsound | 0.70, 1.46 | 0.70, 1.46 |

The tail bound is within 4% of the exact one, so it stays. An honest member at the end of the range omits itself from 4% of a first period's lanes, and the sums then equal those without it.
So every sound bound covers at least that member, and the third row already misses the target of 1.48. Only [ending the omissions of distant members](../omitted-members.md) would narrow the bounds.
