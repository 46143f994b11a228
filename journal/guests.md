# Guests in every attempt

**Superseded:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [entry.md](entry.md).

A first attempt excluded every member with four absent or cheating neighbors, so about one normal run in six counted under 99.8%. When a quarter of the machines stopped after the close, the retry counted 92%.
The arguments here are model-made, and other models attacked the design and the code. Real runs have 1,000 processes on 32 machines, 5% paused and 2% cheating.

## Causes

A trace of one real retry at 29a02d3 lost 53 live members:

| Members | Cause |
|---|---|
| 22 | They had a certified guest entry, but five neighbors with entries, so the guest rule rejected it |
| 16 | They were guests that got too few offers. The coordinator waited 3 s for such members |
| 7 | They lacked holders but had not become guests, or a holder failed later |
| 5 | The privacy rule |
| 3 | A parent without an entry, or not classified |

All but the last two rows share a cause: the choice to be a guest was made once, before the offers, on what a saturated node believed. That selection also took 1.6 s.
The simulator showed only part of this. With 400 members, 1 s of start skew and obstructing cheaters, it counted 97.4 to 97.7%.

## Design

- **Spare masks.** A dealing has one mask without a user, or four in a retry. Its issuer gives each to the first guest that asks, at any time, and binds it in the header or late.
- **A guest dealing is a hedge.** It shares no secret with the member's own, and both keep running. So a wrong guess costs only time, and a failed parent is replaced.
- **The parent only names a neighborhood,** and may be absent. At 31% absent, 0.8% of the live members have no live parent with five holders, and 0.01% no parent at all (computed).
- **A guest need not lack neighbors.** A cheater with an entry can refuse its receipt, so that rule excluded honest members. It limited a cheater's search for three accomplices with a common neighbor.
  Those cannot shift a sum, but can stall a batch. With 5% of 900 cheating, the chance that some dealer can do so rises from about 0.2 to 0.4 (computed).

A cheating issuer can give one spare mask to several guests, since two certificates need share only cheaters. Rejecting such a manifest would let it exclude one of them. The opening subtracts the mask once per further guest instead.

| Rejected | Reason |
|---|---|
| A guest uses its own neighbors' masks | After a rollback, a second process could disclose a mask that the first one uses. At 31% absent, 4.7% of the live members have under three such masks (computed) |
| A spare mask per neighborhood, which cheaters elsewhere cannot use up | An estimated 100 ms per node and burst |
| The spare's index in the guest ID | No change to the entry, but guests collide while other spares are free |
| Masks of absent neighbors as spares | The absent neighbor may be a cheater that has read the offer |
| Ring masks in every attempt, so that an outage needs no retry | 1,020 expansions per member instead of 610, with the spares (profiled at 28% absent) |

## What the reviews found

- **The hedge bypassed a fence.** A process that a copy had replaced got no witnesses, took that for a blocked dealing, and dealt a withdrawn input as a guest. A guest now needs the witnesses of a vote.
  Two gaps remain while an earlier process still runs. A member without neighbors in a retry needs no witness, as before, since an eighth of those lack substitutes too. And a withdrawal is acknowledged before the substitutes know the newer process.
- **Targeted suspension.** Members forwarded only a view's first proposal, so a coordinator could show a retry to its victims alone. They now forward a second one too, which ends the view.
- **Cheaters can use up spare masks.** With 200 members and 25% absent, 5% of them excluded nobody; with 31% absent, 4 of 128. The wait grew from 0.5 to 2.8 s (simulated, one seed).
  Before, a cheater excluded every adjacent guest by claiming eight live neighbors.

## Measurements

Each cell is the p99 and the share of the live members counted, for one burst of 40 sessions. Seeds and other code differ between the rows.

| State | Normal | A quarter stops 0.8 s after the close | 30% stop 3 s before it |
|---|---|---|---|
| 29a02d3 | 7.1 s, 100%; 5.1 s, 99.78% | 16.2 s, 92.0% | 10.6 s, 98.8% (at c26049b) |
| Guests on spare masks | 5.2 and 4.8 s, 100% | 11.2 s, 100% | 13.0 s, 99.7% |
| With the three changes below, and witnesses kept for the retry | 4.3, 4.4 and 4.3 s, 100% | 9.5 s, 99.3%; 10.0 s, 99.6% | 7.5 s, 99.7% |
| At 98e0f0c | 4.7, 4.7 and 4.9 s, 100% | 9.1 s, 99.85% | |

The changes of the third row were not run alone. The traces attribute:

| Change | Before | After |
|---|---|---|
| A proposed retry suspends the dealing | The retry began at 3.7 s with 30% absent, although proposed at 0.7 s | 1.7 s. An estimated 0.6 s of the gain is from the kept witnesses |
| A certified guest no longer delays its neighbors' reports | 95% of the reports left 0.14 to 0.18 s after 95% of the entries | At the same time |
| A hedge is at most 0.4 s, or one round trip | The proposal came 0.8 and 1.5 s after 95% of the reports | 1.0, 0.5 and 1.1 s, so no clear gain |

A normal burst starts 1 to 4 guest dealings. A retry starts 205 to 280 for 117 to 141 counted guests, and about a quarter of the issuers run out of spare masks.
Of the ten members that the third row lost, five had exactly three masks. Such a member now deals again if one of those issuers abstains. The others found no neighborhood, or too few masks in time.

The simulator counts 99.6 to 100% in the case above: `python -m benchmarks.dealing --members 400 --sessions 1 --lanes 5 --cost-factor 6 --outage 0.25 --skew 1`,
with `--cheaters false-accusations out-of-range max-input withhold slow false-load`.

## Wrong guesses, and what is left

- I expected the tail of a normal burst to be victims of cheaters. The 99th percentile of the entries is only 0.1 to 0.2 s after the 95th, and guests finish by then or 0.3 s later.
  The proposal follows 0.6 to 0.8 s after the 95th, because the coordinator waits for members that have just paused or resumed, and for cheaters that withhold their certificate.
- A run with 37 new topics then lost two live members, which makes 99.78%. Each was on a slow machine until 4.5 s and had one silent holder; one reported at 5.3 s, and the deadline was 4.9 s.
  The last members now also get 1.5 times the time since the quorum. On that trace's counts the deadline is 5.4 s, and on a normal one under 0.1 s later than before. This has not run on 1,000 processes.
- Two hedges were too short a wait for witnesses: under load, 5% of the start records take over 1 s. That timeout counts round trips.
- An outage after the close takes 1.9 to 2.3 times a normal burst. The first attempt ends after 2.6 to 2.9 s, the retry deals for 2.8 to 3.1 s, and its mixing takes 1.6 to 2.0 s instead of 0.7.
  A profile of the retry is flat.
- A member without substitute witnesses is counted with four absent neighbors only in a retry. That is 20 of 24 members, 7 of 40 and none of 64, if all accept connections.
