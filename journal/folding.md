# Folded vectors, and lanes that liars cannot withhold

## Problem

After [one-pass](one-pass.md), 2,000 lanes took 3,480 elements with history, 12,720 without, and 30,720 for a first weighted price. A burst pays about 25 ms per 1,000 elements.
Ten liars got 6% to 15% of the lanes with 8 or more carriers withheld. A move of all prices by a factor of 0.4 or 2.4 withheld 96% and 98%.

Figures are medians (95th percentiles) in percent on lanes with 10 to 30 carriers, in catalogs of over 500 lanes.

## Design

Most segments are empty or full for nearly all members, so several share one field. `statistics/protected/folding.py` has the two codes. The witness and its constraints are unchanged,
and the fields are linear combinations of the segments. Figures use an estimate of the segments. `liar_bound`, `influence`, `lower` and `upper` use an interval that contains the true ones.

- **Band.** One field adds the steps in the two outermost segments of both sides. Seven segments then fit one element and one counter, where five needed a second counter.
- **Grid.** Segment `i` minus segment `i + k` halves the fields. Two members half of the grid apart cancel, and count at the median of the others.
  Honest members are rarely a factor of 4.4 apart. A liar that cancels one removes itself too, so a cartel still needs the majority.

## What is opened and withheld

**A folded band opens with 5 contributors,** as a grid does. It used to need 5 strictly between its outermost knots, and other bands still do, since it costs them nothing.
That rule was meant to keep a chosen range or a steered band from isolating a member: with 4 at known knots, the core's sum is the level of the fifth. Dropping it gives an attacker nothing new:

| Attacker | With the old rule | Now |
|---|---|---|
| An organizer that chooses a range | A new range has no band. Its grid opened with 5 contributors, and showed every occupied level | The same, folded |
| Four colluders | They claimed a cost inside, and opened a lone carrier's level | The same |
| Up to three colluders | They steer only a lane with up to three honest members. They could put one in the core and the others in the outer segments, which counted as inside | The others may also be beyond the knots |
| An observer, when all but one member leave the knots | The lane stayed closed and lost its band, so the next session's grid showed that member's level | It shows one session earlier |

A level never depends on more than the cost times the persistent factor. The counter of a closed lane no longer shows how many of its members are beyond the knots, which was a threshold query.
No figure is published if fewer than 5 are inside and over 60% are at one outermost knot. On a folded lane both numbers are estimates, which can only understate the members at those knots.

**Up to 12 members at an outermost knot do not withhold a lane** with 5 inside. Ten liars beside 6 counted honest members were over 60%. If most members are at such a knot of a band, the margin reaches the end of the range.

**A split lane keeps its grid.** Liars that outnumber a lane moved its band until the honest members were beyond the knots, and then joined them, which looks like a market that moved.
A lane now gets no band if over 5.5 members and 40% are far to one side of its mean. On a grid, every honest cost in the range is inside.
In return, six colluders can keep a lane with up to 8 honest members on a grid, and ten a lane with up to 14. They had to be the majority before.

| Ten liars, worst strategy and period; of the lanes with 8 or more carriers | Generated ranges | Range 0 to 100,000 | Elements per lane in the two |
|---|---|---|---|
| Before | 9.1 | | 1.9 |
| Folded band, and a higher limit at an outermost knot | 1.0 | 7.3 | 1.4; 1.4 |
| Also a grid from a third | 0.0 | 0.0 | 2.5; 8.5 |
| **From 40%** | 0.1 | 0.1 | 2.0; 9.0 |

Never withholding a band would need no grid, but would publish a mean far from every true cost after a real jump.
