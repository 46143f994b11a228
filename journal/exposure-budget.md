# An exposure budget instead of a waiting period

## Problem

Release 0.2.0 refused one topic, or the same data within 0.1%, for 144 hours. That refused a price session on the file of an averages session, and did
not stop an attacker whose files differed by 0.2%. Some limit stays necessary despite the persistent noise factor, because a regression over many counted
sets shows who serves a lane. The default of 60 a year is what the old rule allowed. What changes is that the owner chooses when.

## What counts as the same costs

The rejected options were estimated, not built.

| Option | Verdict |
|---|---|
| A count per topic | A renamed topic evades it |
| A count per lane and cost | Ignores how catalogs are cut. But unrelated topics on the same lanes, 10% apart, match on one lane in nine, so they would be refused after about 550 sessions |
| Compare with every earlier summary, as exact sessions do | 4 ms per 1,000 earlier submissions, and 1.5 GB for 150,000 |
| A fixed reference for each set of costs | A drift of 0.2% per session gets a new budget after every 10 |
| Remove a common factor first | Also stops a uniform rise, but joins any two flat price lists, and needs many shared lanes |
| The lanes with the lowest hashes as a sample | An organizer drops exactly those |
| 32 lanes per set, chosen by the costs, whose values follow each contribution | Built first. Most shared lanes must be within 2% |
| **The same sets with all their lanes, and a count per lane** | Chosen; see [below](#one-lane-in-changing-catalogs) |

Adding up all matching sets would let ten monthly regional topics exhaust a national one, although each lane is used 24 times a year. So each set was
weighted by its share of the new submission's lanes. Random halves of a catalog then get about 120 sessions, which is 60 per lane.

A match first needed 8 close lanes. Random catalogs of 20% of 2,000 lanes then got 104 sessions per lane, and at 10% none of 1,500 sessions was refused, because two such catalogs share 3 sampled lanes.
Fewer lanes then counted if their costs were equal within 0.2%, which an unrelated cost is once in about 180. Random catalogs of 50%, 30%, 20%, 10% and 3% get 55 to 59 sessions per lane,
and 1,500 unrelated ones count at most 2. With a full ledger, the check still takes 0.6 ms.

The ledger keeps 8,192 sets. Only frequent sets matter, so it evicts by frequency with dynamic aging: at 150,000 contributions a year the eviction
threshold rises by at most 18. An inverted index would need no eviction, but with shared lanes it visits a tenth of all entries.

## One lane in changing catalogs

Weights limit only the average over a submission's lanes. One lane that joined every random catalog of 10, 45 or 200 out of 2,000 got 609, 1,334 and 570 manual submissions.
A set now keeps every lane with its own count, and a submission is as exposed as its most used lane. That lane gets exactly 60 in random catalogs of 2 to 1,000 lanes, also with 0.4% of jitter.

The maximum makes chance matches expensive: two weekly topics that share one close lane would stop after 30 weeks. So where two sets share few lanes, a cost must be equal, or close in six sets
and in most sets with that lane. With 40 stable topics per carrier whose costs are 10% apart, 21 of 2,400 topics share a budget by chance (16 before); with independent markets none do (2 before).

A model-made review repeated each small catalog 60 times, with jitter on the shared lane. Its uses piled up in few sets, and it got 274 to 459 submissions. Close costs now also count once they are
110 contributions and most of the lane's, which added no chance match above. Unrelated small topics with more uses of that lane still hide it, unless its cost is exactly equal.

| Rejected, by estimate | Why |
|---|---|
| A table of frequent costs per lane | 40 weekly topics put 2,000 contributions on a lane, which hide 60 |
| Merge all matching sets into one | One chance match mixes two files, after which neither has a majority |
| A new set whenever the lanes differ | Real files change their lanes every week, so no set would follow a drift |
| All lanes of 8,192 sets | 66 MB for a carrier with 900 lanes |

The sets hold 524,288 lanes in all, which is 4.7 MB. Beyond that the least recently used keep a sample of 32. That still recognizes the same catalog, but a single lane only if it is in the sample.

## Cost

`python -m benchmarks.exposure`: CPU time to check and store 2,000 served lanes, on the real store, one run on a busy 32-core machine. With samples of 32 lanes:

| 150,000 sessions | First 500, median | Last 500, median (p99) | Largest error of the count | First check after a restart |
|---|---|---|---|---|
| 2,900 weekly topics | 0.44 ms | 0.66 (1.22) ms | 0 | 77 ms |
| New costs in every session | 0.32 ms | 0.89 (1.48) ms | +1 | 206 ms |

With all lanes and 15,000 sessions, on a host with a load above 30, the last 500 took 2.4 ms for 2,900 weekly topics and 3.1 ms for new costs, against 0.6 and 0.8 with samples, and no count was wrong.
A typical carrier, with 50 lanes in 40 topics, takes 0.53 ms instead of 0.35.

The first version took 1.20 ms with a full ledger. The scan was only 0.15 ms of that, and looking up the lane names' hashes 0.24 ms. They are now cached for the
latest catalog, which this benchmark always hits.

## Standing submissions

| Limit | Verdict |
|---|---|
| One a week | Blocks a trial, a corrected session, and a second topic on the same file |
| 90% of the budget, through a leaky bucket of 40% | Built, because it needs no setting for a weekly topic. In a model-made review, an organizer took every slot that the bucket freed: over two years, the owner's own weekly topic got 48 of 104 sessions |
| **Half of the budget, unless the rule sets `max_repeats`** | Chosen. No rule can tell a weekly topic from a slow flood, so the owner must say which it expects |

When lanes changed, every standing submission stopped. Reading the file under the new catalog would give the organizer three queries: a catalog without any of
a member's lanes leaves it without an input, a bad row rejects the file only if its lane is listed, and the repeat checks depend on which lanes remain.
So the file is read and checked under the approved catalog, and only then projected. An empty projection still counts as an input. The review found a fourth query: a new lane
in a constraint could link an approved one, which opens its slope table. That now needs approval.

## A lost disk

Peers hold no costs, but the outcomes show which sessions counted the member. Those without a stored submission are charged to their topic. A session without `closes_at`
has no date, so they are capped at the budget and expire evenly over a year. Dating them all at the recovery would block a weekly topic for a year, and charging them to
every topic would block a member with five monthly ones. A lost disk thus gives a file at most one further budget, under other topics.

A second model-made review found two faults. Lost contributions began to expire only when they were charged, so 60 of them still refused their topic after 800 days. They also did not count as
standing ones, so a flood before and after the loss left the owner 0 of 60. The price of that fix: 30 lost sessions of a topic hold back its standing submissions until some expire, or `max_repeats` is raised.

At first the topic's next upload took over its lost contributions. A fault run uploaded a wrong file, whose correction then started at 1 instead of 3. A withdrawal or an exclusion did the same.
Returning them with the refund would miss a wrong file that is counted. Nothing tells which costs were lost, so they now stay with the topic until they expire, and count for all costs that go to it.
A topic whose costs change pays for that: after 60 or more lost sessions it needs `allow_repeat` for six days, and regains five sessions a month.

## Repeats in exact sessions

After 240 earlier files, 265 of 4,000 fresh files for a catalog of 100 lanes were rejected, and 264 of those shared a single lane with the earlier file. Ignoring one lane would let an organizer
ask for it again and again among new ones. So fewer than three close costs must now be equal up to a change of `decimals`, or be most of both files. That rejects 14 of the 4,000.

## Left open

- [Renamed lanes with changed costs](bugs/renamed-lanes.md) and steps above 2% get their own budgets. None of them reaches a standing submission without its owner.
- A lane that keeps its cost while most others of the file move by over 2% gets a new budget with them.
- A flood stops the standing submissions of that file, and when they resume shows that its costs have moved. A limit per topic would show nothing, but would also stop topics whose costs do change.
- `min_period_hours` remains as a spacing per topic, because rosters of 0.2.0 have signed it. It is off by default.
