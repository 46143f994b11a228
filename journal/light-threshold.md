# The contributor threshold with light members

## Problem

A lane opened with 5 contributors of either kind. Four light colluders could claim a lane of one honest carrier, subtract their inputs and read its cost.
The policy lets a quarter of the light members lie, so that attack fitted the threat model of any alliance with 16 of them. With `L` as that bound, a lane has at least `max(full, count - L)` contributors that are not light liars.

## Options

`python -m benchmarks.light_threshold`: the share of 2,000 lanes of a generated market with enough contributors, if everybody submits. One seed, and both kinds of member serve equally many lanes.

| Rule | 1,000 full, 9,000 light | 100, 900 | 30, 270 | 100, 16 | Cost | Privacy |
|---|---|---|---|---|---|---|
| `count >= 5`, as before | 100% | 99.9% | 86.6% | 91.1% | | Leaks |
| `count - L >= 5` | 1.5% | 1.4% | 1.8% | 50.7% | None | Opens nothing new |
| `full >= 5` | 99.9% | 25.7% | 8.3% | 84.2% | A counter per lane | Shows each lane's light members |
| **Either of those two** | 99.9% | 25.7% | 8.3% | 84.2% | The same | The same |
| Either, with a `light_liar_share` of 1% | 100% | 80.8% | 68.0% | 91.1% | The same | Leaks to 1% and four more |

No safe rule opens more than the chosen one: any further lane could consist of light liars and fewer than 5 others. Its second test adds nothing on this market, but publishes a lane that over a quarter of the small carriers and no large one serve.
**An alliance with few full members pays with most of its lanes,** or must sign a lower `light_liar_share`.

These were rejected by argument:

| Option | Why not |
|---|---|
| Open only `min(full, 5)`, as the rank of a sum of random rank-one matrices | At least 9 elements per lane, which more than doubles the vector |
| Open a lane's full counter in a second stage, only if its count leaves a doubt | One element per lane instead of a third, and two more hops. With 2,250 possible liars, nearly every lane is in doubt |
| Full members leave their bit out at random, as noise | At a rate of 10%, it loses 41% of the lanes with exactly 5 full members, and hides little there |
| Holders drop the light members' columns of the counter | It changes the summation and its running sums, for the same effect as a second circuit |

## Decisions

- **A second circuit with the same positions.** Verifiers select it by the owner's index. It multiplies the counter's bits by 0, so the witness, the issuer and the holders are the same for both kinds.
- **The counters stay masked below 10 light inputs.** The first design always opened them. With one light input, `count - full` would then have been that member's list of lanes. Such a session uses only the second test, with `L` at most its light inputs.
- **The totals record `L`,** in an element that no member can set. Every later stage, figure and bound then derives from the totals alone.
- **Couplings** of exact sessions use the same reasoning for the members that serve only some terms.
- **Bounds.** `honest_lower`, `honest_upper`, `liar_bound` and `price_liar_bound` allowed for two liars only. They now add `min(L, count - full)` per lane. `lower` and `upper` use that too, instead of the whole `L`.
  `X_tolerance` describes rounding without liars, and is unchanged. The minimums of turnout already counted only full members.

## Cost

| 1,000 full and 9,000 light members, protected | Before | After |
|---|---|---|
| Elements without history | 11,033 | 11,701 |
| With history | 7,016 | 7,689 |
| Median of `honest_upper / honest_lower` in a first period | 1.98 | 3.79 |

A withheld lane gets no band, so with 100 and 900 members the vector with history grows from 2,843 to 6,576 elements. A roster whose bound is 0, as without light members, has the same vectors and results as before.

## Open

- Nine light colluders make a session open its counters. If the organizer closes it after one honest light input, they learn that member's lanes. A minimum above `L` would prevent that, but would withhold nearly every lane unless a quarter of the light members submit.
- Up to 9 light inputs raise the threshold of every lane by their number, if no others come.
- Light liars can inflate a lane's count, which lowers each member's fresh noise in the next period. The persistent noise stays.
