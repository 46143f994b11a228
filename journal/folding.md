# Folded vectors, and lanes that liars cannot withhold

## Problem

After [one-pass](one-pass.md), 2,000 lanes took 3,480 elements with history, 12,720 without, and 30,720 for a first weighted price. A burst pays about 25 ms per 1,000 elements.
Ten liars got 6% to 15% of the lanes with 8 or more carriers withheld. A move of all prices by a factor of 0.4 or 2.4 withheld 96% and 98%.

Figures are medians (95th percentiles) in percent on lanes with 10 to 30 carriers, in catalogs of over 500 lanes.

## Design

Most segments are empty or full for nearly all members, so several share one field. `statistics/protected/folding.py` has the two codes. The witness and its constraints are unchanged,
and the fields are linear combinations of the segments. Figures use an estimate of the segments. `liar_bound`, `influence`, `lower` and `upper` use an interval that contains the true ones.

- **Band.** One field counts the members at the lowest and the highest knot together. The fields then fit one element beside one counter, where they needed two counters.
- **Grid.** Segment `i` minus segment `i + k` halves the fields. Two members half of the grid apart cancel, and count at the median of the others.
  Honest members are rarely a factor of 4.4 apart. A liar that cancels one removes itself too, so a cartel still needs the majority.

## What is opened and withheld

**A folded band opens with 5 contributors,** as a grid does. It used to need 5 strictly between its outermost knots, and other bands still do, since it costs them nothing.
That rule was meant to keep a chosen range or a steered band from isolating a member: with 4 at known knots, the core's sum is the level of the fifth. Without it, an attacker learns the same values, but sooner:

| Attacker | With the old rule | Now |
|---|---|---|
| An organizer that chooses a range | A new range has no band. Its grid opened with 5 contributors, and showed every occupied level | The same, folded |
| Four colluders | They claimed a cost inside, and opened a lone carrier's level | The same |
| Up to three colluders | They steer only a lane with up to three honest members. They could put one in the core and the others in the outer segments, which counted as inside | The others may also be beyond the knots. With two costs a factor of 5 apart, the error after 4 and 12 sessions is 3.3 and 2.95, where it was 4.4 and 3.5. It ends at 2.7 |
| An observer, when all but one member leave the knots | The lane stayed closed and lost its band, so the next session's grid showed that member's level | It shows one session earlier |

A level never depends on more than the cost times the persistent factor. The counter of a closed lane no longer shows how many of its members are beyond the knots, which was a threshold query.
No figure is published if fewer than 5 are inside and over 60% are at one outermost knot. Both numbers are proven bounds, so no liar can improve them.

**Up to 14 members at an outermost knot do not withhold a lane** with 5 inside. Ten liars beside 6 counted honest members were over 60%. If such a lane has a band, its margin reaches the end of the range.
The price: after a real jump, five liars can be the members inside, and get a thin lane published with that margin.

**A split lane keeps its grid.** Liars that outnumber a lane moved its band until the honest members were beyond the knots, and then joined them, which looks like a market that moved.
A lane now gets no band if over 5.5 members and 36% are far to one side of its mean, or at one outermost knot. On a grid, every honest cost in the range is inside.
In return, six colluders can keep a lane with up to 10 honest members on a grid, and ten a lane with up to 17. They had to be the majority before.

| Ten liars, worst strategy and period, lanes with 8 to 30 carriers | Withheld | Elements per lane |
|---|---|---|
| Neither rule, generated ranges, of all lanes with 8 or more | 9.1 | 1.9 |
| A grid from 40%, without the core and the outermost knots in the count | 5.8 | 2.0 |
| With them | 0.7 | 2.0 |
| **From 36%** | 0.4 | 2.3 |
| From a third | 0.3 | 2.5 |
| The same, with 12 tolerated members instead of 14 | 0.8 | 2.5 |

Without liars a lane has 1.4 elements, and with ten in a range from 0 to 100,000 it has 7. Never withholding a band would need no grid, but would publish a mean far from every true cost after a real jump.

**So does a lane with over 60% at an end of its range.** The first year on processes withheld 12% in the month with new lanes: `max-input` liars had been alone on them, and had planted bands at the range's end.
Five liars that claim another distant cost on a lane without carriers can still do that once. Nothing tells it from a real lane whose prices jump.

**Five carriers.** Omissions withheld about 6% of these lanes in every period, and now 2%, at the lowest omission rate. An absent member's lanes of that size are identified in 98% of the cases instead of 96%.
A first period still withholds 18%, because the count is not known yet. Only lanes with about 10 carriers or more hide who serves them: with 7 it is 83%.

## Options for the band

| Option | Elements | Result |
|---|---|---|
| Before: two counters, and 7 or 15 core steps | 3,480 | |
| The outermost knot at 2.5 times the edge instead of 1.85 | 3,480 | Moves by 0.4 and 2.4 withhold 10% and 5%, but +60% goes from 2.5 (8.6) to 3.6 (10.3), with 85% coverage |
| Seven segments, the outer four in one field (commit 06be258) | 2,874 | Those moves are published, 3.1 and 2.6 off. But a liar counts as two members in a rising period: 6.1 instead of 3.2 at +60%. Rejected |
| **Five segments, the outer two in one field** | **2,842** | That liar gets 3.5. Those moves withhold 85% and 91% for one period |
| The same, with a third pair of knots in a second counter | 3,510 (computed) | Should follow those moves without that weakness. Not built: it costs a burst about 0.7 s for a rare event that is already safe |

One class with 15 core steps replaces those with 7 and 15, since a class costs a node about 1.5 ms per session. That adds a proof bit: 201 KB instead of 191 for 40 sessions.
Shared witness bits would save one bit on a band and eight on a grid. They were not built, because they change the constraints for an estimated 1% to 3% of a burst.

Giving all outermost members to the side with more members was a wrong guess: with 11 at the first upper knot and 9 at the lowest, the mean would exceed every contribution.

## Options for the grid

| Option | Elements | Result |
|---|---|---|
| 18 segments | 12,720 | 1.70 (5.6) |
| 12 segments | 8,700 (computed) | About 2.0, the limit, and no test for costs outside the range |
| **17 segments in 9 fields** | **6,706** | 1.73 (5.9). A range from 0 takes 9.3 elements a lane instead of 18.3 |

Ranks and linear grids are not folded. Two modes on lanes with 100 to 200 carriers are 2.7 off in a first period, where they were 2.2.

A first weighted price also has its tiers. The errors are on lanes with 60 to 120 carriers: against later periods for generated volumes, and against the exact price if the cheaper half has three times the volume.

| Tiers | Elements per lane | Generated | Three times |
|---|---|---|---|
| 6, at a ratio of 5 | 9 | 1.04 | 1.42 |
| **4, at a ratio of 10** | 6 | 1.08 | 2.21 |
| 6, with the products of tiers `t` and `t + 3` subtracted | 5 to 6 | 1.17 | 1.42 |
| 4, with those of `t` and `t + 2` subtracted | 4 | 1.21 | 2.23 |

Subtracting gives a member with 100 times the cap almost no weight, so the plain option won.

## Tuning

| Change | Effect |
|---|---|
| Half-width of thin lanes 41% instead of 45% | One liar on 6 to 9 carriers: 6.3 instead of 6.9. No change in their calm error |
| A penalty narrows the band by 12% | One liar: 3.2 instead of 3.5 |
| Base half-width 30% instead of 29% | Calm: 0.02 (0.1) better |
| Largest half-width 70% instead of 60% | Two modes, 100 to 120 carriers: 1.9 instead of 3.05 |
| Members over half a wave period from the mean weigh 0.6 in the unweighted wave | A liar with weight 0 at 4.5 times the mean shifted a first weighted price by 3.9, and now by 3.1. No earlier strategy had found that |
| The margin has at least 2.2 deviations, but 1.85 beside a winsorized change | Lanes without an outlier were covered in 91% to 96% of the cases, and the others in 99% |

Pooled airfares are 4.9 off (4.6 before; 2.7 in release 0.2.0). A tenth of those fares is below 0.53 times its lane's median and a tenth above 1.5, which is one carrier per side and lane, and looks like a liar.
A band of 41% still gave 3.4, and would let one liar exceed 2.4. A stretch from earlier periods' tails can be bought by liars that split for one period. So the error stays, and the margin covers it.

## Review

A model-made review checked the decoding exhaustively for 5 and 6 members, and the bounds on 336,000 lanes with arbitrary levels. It and the fuzz test found these:

| Fault | Remedy |
|---|---|
| A narrow range made the grid finer, so two modes cancelled: 11.7 instead of 2.3 | A folded grid keeps its ratio of 1.18 |
| Withholding used the estimate. After a jump by a factor of 8, two liars on the other side got half of the lanes published, 62% off | It uses the bounds |
| A lane whose members all cancelled published the range's minimum | It is withheld |
| On a lane split in half, one member changed the mean by 1.5 times `influence`, also without folding | Winsorizing is evaluated with both extreme cores |

## A year on node processes

`python -m benchmarks.protected_year --seed 201` runs 12 months on a cluster of 128 node processes for each number of liars, in about 6 minutes each. Members use standing submissions, up to 15% are absent,
and one joins. Four times, a fifth of the lanes moves or is new. Every figure is checked against the files. The liars use `max-input`; `benchmarks.statistics_protection` has the other strategies.
The rows without liars give the range over seeds 201 to 203, on which nothing was tuned. The commit is 354002a.

| Measure, in percent | Measured | Required |
|---|---|---|
| Passes | 1 | 1 |
| Distance from the plain mean, calm | 1.1 to 1.2 (4.0 to 4.3) | 1.3 (4.7) |
| New topic or lane | 1.6 to 1.8 (5.2 to 6.0) | 2 (6.5) |
| Lanes that move by -25% or +30% | 1.3 to 1.8 (4.4 to 6.1) | 2.8 (7.5) |
| By +60% | 2.2 to 2.5 (7.4, 8.3 and **9.5**) | 4 (9.2) |
| Two modes, 100 carriers or more | 1.8 to 2.2 | 3.2 |
| Shift by 1, 2, 3, 5 and 10 liars in month 12 | 1.9, 3.8, 6.0, 10.7, 23 | 2.4, 4.8, 7.5, 13, 39 |
| By 1 and 2 liars, 6 to 9 carriers | 6.3, 12.8 | 6.8, 14.7 |
| Of a weighted price by one liar; with a penalty | 2.4; 3.0 | 3.5 |
| Error of four colluders on a lone carrier | 2.8 to 3.0 | 2.3 or more |
| Margin when calm; its coverage | 3.5 to 3.6; 97 | 3.8; 95 |
| Its coverage for new lanes and moves | 95 to 99 | 90 |
| Lanes with 8 or more carriers withheld, in the worst session of any run | 0.4 | 1 |
| An absent or new member's lanes identified | 61 to 65 | 72 |
| Elements for 2,000 lanes with history; with ten liars | 2,799 to 2,897; 4,822 | 4,700 |

A move's 95th percentile rests on about 230 lanes. On 4,000 directly added ones it is 8.6 at +60%. With few members their common factors do not average out:
of 12 simulated alliances of 54, the worst had a calm error of 1.75 and 90% coverage.
