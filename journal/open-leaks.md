# Leaks that stay open

For each leak, this says whether no fix exists, an attempt has failed, or a fix was not built. The arguments are model-made. Each leak keeps its expected failure, except for the ranges, K74 and K75, which [a new alliance's policy](organizer-limits.md) now limits, and [K81](store-encryption.md).
[thin-lanes.md](thin-lanes.md) has the comparison of periods, and [distant-volumes.md](bugs/distant-volumes.md) the largest carriers on a grid.

## Ranges show a cost's power of two: the fix costs too much

A node has accepted a cost under `max` 6,000. Another topic has the same lane with a lower `max`, and the new file has a similar cost. The node must reject a value above that `max`.
If it accepts any value below it without approval, the organizer gets a comparison. So the only fix refuses every similar cost under a changed limit, also one that is similar by chance in an unrelated topic.

[That was built](prototypes/strict-approval.patch). It is shorter than the rounding, and `test_range_queries.py` passes with it. It includes wider ranges, because a reader compares a whole number with a thousandth of `max`.
These are the valid files that need an approval, over 40 unrelated generated markets per member, each with its own ranges:

| Rule | 2,000 lanes, 1,000 members | 40 lanes, 12 members | 20 lanes, 100 members | 3 lanes, 12 members | 2 lanes, 100 members |
|---|---|---|---|---|---|
| **Powers of two, as today** | 0% | 0% | 0.1% | 0% | 0.2% |
| Every change, for costs within 20% | 0% | 1% | 46% | 54% | 69% |
| For costs within 2% | 0% | 0% | 10% | 14% | 25% |
| For costs within 0.6%, which the test needs | 0% | 0% | 3% | 5% | 9% |

Members that must approve half of their sessions would approve all, and 20 approvals give a cost to the cent. A power of two gives it to [17%, where guessing is 18% to 26% off](approved-terms.md#options).
A strict rule within one topic was not built, because the organizer names the topics.

## An organizer forces a grid (K74): no fix

A topic's first session has no center, so it needs a grid. An honest new topic and one that an organizer names to get a grid are the same announcement. Respelled lanes, or added weights, give a grid within a topic.
So keeping the bands across a changed range would pass the test and stop nobody. Making a grid reveal less [withholds thin lanes](thin-lanes.md#grids).

## Four colluders read a lone carrier (K71): no fix

Take five members that alone serve a lane. In one run all are honest, and the lane's mean must be published. In the other, four collude and send the same messages, so it is published too.
They subtract their own costs, and get the fifth with 5 times the mean's error. An error of 10% for them needs one of at least 2% in every such mean, from the victim's noise alone, which is about 0.9% today. A threshold of `k` has the same argument with `k - 1` colluders.

## An early close shows lanes (K75): no fix against colluders

A session with the minimum of `m` honest inputs must be published. If `m - 1` of them collude and send the same messages, it is published too.
They put 4 of themselves on every lane, so the published lanes are those of the last member. Hiding the counts changes nothing, and `m` is already a quarter of the members, at least 5.

An organizer without colluders gains little. This is the median chance that a served lane has a higher count than an unserved one, for one counted member of a generated market with 2,000 lanes:

| Members | Closed at the minimum | At half of the members | With all |
|---|---|---|---|
| 12 | 0.84 | 0.83 | 0.79 |
| 20 | 0.84 | 0.80 | 0.77 |
| 100 | 0.81 | 0.79 | 0.77 |
| 900 | 0.81 | 0.79 | 0.79 |

Doubling the minimum would gain at most 0.04, and refuse every session that under half of the members use.

## The price table shows a distant corner (K67): no fix with equal sums

The test demands the same sums whether or not one member's curve has a distant corner. A member's vector depends only on its own input and public data, so its vector is then the same for both curves.
Replacing the members one by one, a market in which any of them have such corners gets the price of one in which none has, although their optima can be far apart.

The attempt continued each curve linearly beyond a factor from its own minimizer. Two seeds of 60 lanes, second period, as median error / withheld prices in percent:

| Market | Today | Beyond a factor of 1.9 | Beyond 1.3 |
|---|---|---|---|
| Flat bottoms that meet | 0.7 / 5 | 37 / 99 | 37 / 99 |
| A barrier at +35% | 8.9 / 7 | 8.9 / 7 | 18 / 52, and the margin covers 72% |
| Parabolas under a budget of 60% | 3.7 / 0 | 6.8 / 42 | 14 / 75 |

Opening only the slopes near the price would need a further stage, and was not built. It would not stop an organizer, because linked lanes need the whole table. [Unusual shapes](bugs/lone-shape.md) have their own failed attempts. None was made for the steepest member.

## Nine light colluders learn a tenth's lanes (K76): the fix costs too much

With `L` possible light liars, opening the counts of full members is safe only from `L + 5` light inputs on. Below that, a lane needs 5 contributors beyond all light inputs.
By the counts of a generated market with 2,000 lanes, if all full members and a tenth of the light ones submit:

| Full and light members | Lanes opened today | With that rule |
|---|---|---|
| 1,000 and 9,000 | 99.9% | 0.4% |
| 900 and 100 | 99.8% | 71% |
| 100 and 100 | 58% | 9% |

[light-threshold.md](light-threshold.md#options) has the options that open less than the count, which were not built.

## A slowed issuer is replaced (K80): no fix with one issuer

A member cannot tell an issuer whose frames are delayed from one that has stopped. It must replace the stopped one, so it replaces both.
Adding the masks of three issuers would always include an honest one, and would triple their sharings. It was not built, because a mask reveals nothing without 17 indexes of the home shard, which is beyond the fault bound.

## Not built, although a fix may exist

| Leak | What a fix needs |
|---|---|
| K81: a store reveals its submissions | Encryption under the key file of the submissions, and also of the summaries, repeat filters, exposure sets and limit readings, which have the same costs. The archive compresses submissions and summaries against earlier ones, so it would have to encrypt after that, and rewrite what earlier releases have stored |
| K78: a holder without a prekey | Giving it no share, and letting it [recover](lost-shares.md) one. Verifiers [cannot check](prekeys.md#limits) that it lacks a prekey, so that changes what a dealer can withhold, and needs a new model |
| K72: three keys among 9 members | A sharing of higher degree for small rosters. With 2 cheaters silent and 2 members absent, the other 5 must be able to open any sum, so 5 keys suffice in any design |
| K73: renamed lanes evade the budget | Matching sorted costs across catalogs of different sizes. The member itself must rename its lanes or approve markets. The [other cases](bugs/renamed-lanes.md) and the [lost disk](bugs/repeats-after-lost-disk.md) have failed attempts |

## Second reading

These verdicts are model-made, by a model that did not write the arguments. It did not repeat the measurements.

| Argument | Verdict |
|---|---|
| Ranges | A trade-off, and no proof. It assumes that a value above `max` is rejected. Limiting it silently would show nothing, but would count misread files |
| K74 | Sound: nobody can stop an organizer from getting a grid. It does not show that a grid must reveal more than a band |
| K71 | Sound for a threshold of 5 and today's accuracy. More noise on thin lanes would weaken the attack in proportion |
| K75 | Sound against `m - 1` colluders. For an organizer alone, the table shows only that a higher minimum gains little. Coarser counts were not tried |
| K67 | Sound for one stage, so the test that demands equal sums cannot pass. It does not exclude a design that only makes the attack inaccurate |
| K76 | A cost, and no proof |
| K80 | Sound for one issuer. The fix with three exists |
| K72 | It shows that 5 keys suffice in any design, and not that 3 must |
