# Private costs that link a member's lanes

## Problem

A carrier's capacity and its empty trips make one lane's cost depend on its other lanes' prices. On a generated market with 16 carriers and 2,000 lanes, the exact per-lane optimum loses 24% of the optimal profit.
No single sum can hold such costs, so the members must answer several price vectors. But the engine fixes a layout at the announcement, takes inputs before the close, and lets members switch off.
The goal was at most 3% of lost profit with liars and 5% absent, in up to 30 passes, with counts opened once. [The manual](../docs/profit-sessions.md) has the result.

## Where the passes run

The rejected options were reasoned about, not built.

| Option | Verdict |
|---|---|
| Passes inside one session, with a manifest each | Changes registers, snapshots, the chain and the outcome, and their 41 safety rules |
| Share a member's whole model, and solve on the shares | Members could switch off, but it needs multiplications and comparisons among 64 holders |
| A protected price session per pass | No new code in the statistics. But it opens every lane's count in every pass. A model-made study named 13% of absent members' lanes from 30 exact counts |
| **A protected first pass, then one plain sum of capped slopes per pass** | Chosen. Each pass is an ordinary session. The engine gained a minimum turnout and a rule for the locks |

**Counts.** In a later pass every member is present on every published lane, with 0 where it does not serve. The count is then the length of the public `counted` list.
The session's mode is `exact`, because only that layout opens nothing but a sum. The policy's `allow_exact` does not apply, since `SubmissionStore` accepts nothing there but a node's own capped answer.

**Absent members.**

| Option | Verdict |
|---|---|
| Its last answer counts again | Holders would keep shares across sessions, and a slope at old prices pushes in a stale direction |
| Later passes sum only the changes of linked costs, on top of the first pass | Keeps absent members' costs, but also the first pass's error and its liars: 5.9% lost without liars, 20% with two |
| Nothing | A lane whose members have all left follows the noise |
| **Nothing in the sum, and a public pull toward the starting price by the absent share** | Chosen. It uses only the `counted` lists |

**Exposure.** Each answer is charged with the summary of the first pass's input, since slopes near the optimum are noise to the ledger. A refused pass is refunded, because it opens nothing.

## Why differences show little

A lane's sum changes between passes with the prices, the counted set and the noise. Each of the `m` members that a pass needs adds uniform noise of up to `0.75 * sqrt(3 / m)` caps to every lane, so the sum's deviation is at least 0.75 caps.
One member's answer is at most one cap, however thin the lane. This is a bound on the ratio of signal to noise per pass, not on what 30 passes show. An attacker that is given all other answers identifies 58% of a member's lanes from one answer and 72% from five.
A protected session's figures for a fitted attacker are 61% to 64% for one absence, and 82% for six in twelve.

The answer has the first pass's persistent factors, on the preferred price and the weight. New factors would let an attacker average them. The position of a member's capacity limit has no factor of its own.

## Why an organizer cannot probe

- An announcement of a pass has no prices. A node derives them and the whole specification from the certified results, and compares the encodings.
- Of equal announcements only the organizer's first one with a result in the chain counts ([the review](profit-review.md)), and the period lock allows one answer per pass number.
- The chain refuses a pass below three quarters of the first pass's turnout, so an early close opens nothing. Colluders can fill that number, and then know their share of the noise.
- The model takes nothing from the catalog but the lanes' names. Miles as a lane attribute would let the organizer move a rival's capacity limit, and a weight relative to the range would let it bisect a rounding.
- No range rejects or clips a preferred price before its noise.

## Tuning

Lost profit in percent on seeds 1 to 4, with 16 members, 10 passes and 5% absent. Liars pull up. The chosen constants were then measured on seeds 101 to 108.

| Variant | No liar | 1 | 2 |
|---|---|---|---|
| A cap at 10% from the preferred price, noise of 1 cap, and half of today's marginal linked costs in the first pass | 2.3 | 4.3 | 10.8 |
| A quarter of those costs. The first pass alone goes from 19 to 5.9 | 2.2 | 3.2 | 7.6 |
| A cap at 15%, with larger steps | 2.1 | 3.1 | 7.4 |
| A cap at 30% | 2.0 | 3.8 | 11.8 |
| 15%, without persistent factors | 1.7 | 2.3 | 6.0 |
| 15%, with the noise clipped to the cap | 2.1 | 2.6 | 5.2 |
| 15%, with noise of 0.5 caps | 2.0 | 2.7 | 5.8 |
| **15%, 0.75 caps, and steps that shrink at each reversal** | 2.1 | 2.9 | 6.5 |

- Clipping the noise denies liars its range, but members at the cap then add half of theirs, and the deviation has no lower bound.
- A fixed schedule of steps oscillated by 8% in the fifth pass of the two-lane example. Kesten's rule costs nothing on the main market. With empty trips at 1,500 instead of 450, it loses 13.2 after 6 passes instead of 16.4; the first pass there loses 93.
- With 300 members and 21 per lane, caps at 7%, 10%, 15% and 20% lose 4.3, 3.9, 3.4 and 3.1. Prices are too low there, since a liar that pulls up helps.

## On node processes

16 members and one `max-input` cheater, with files of 1,500 of 2,000 lanes, on a host with a load of 80: 10 passes took 26 s and 4 CPU-seconds per node, and lost 2.1% against 9.4% after the first. That cheater adds ordinary noise, so it is weaker than the benchmark's liars.

- A node took a pending answer for a missing one, and submitted it again at each poll. Under load that restarted the entry without end. It first looked like plain overload, because every member was counted once the pass timed out. On 3 cores, 4 passes now take 15 s and 1.6 CPU-seconds per node instead of 38 and 7.2.
- Comparing an announcement with the derived specification at every poll cost each node 4% of a core while a pass waited. Cached digests made that 1%.
- The organizer read its clock before a turnout poll that waits 6 s for an absent member, and so needed two polls per pass.

## Not reached

- **3% with liars holds only for one liar that pulls all lanes one way, among 16 members.** Two liars, or one that knows the optimum, cost 3 to 11%. A liar can send what the largest honest member sends, and caps from 5% to 20% left two liars above 5.7.
- Constraints that link lanes are rejected. Each step would need a projection on which all nodes agree.
- Light members cannot answer.
- `PriceSearch` derives final prices at each reading. Once released, its constants need a version, like an outcome format's.
