# Blame after a failed audit

**Superseded:** [verified-mixing.md](verified-mixing.md) replaced this design. Commit `74fd1be` has its code and benchmarks.

## Problem

A lie inside the trim band passes the filter and spreads to every member within a few rounds. The audit rejects the sum
and adds the values directly, which makes one member fetch n vectors. A constant liar must not cause that in every
session, and everyone downstream of it has also sent wrong states, in good faith.

## Decision

Positions of the recurrence are independent and its arithmetic is exact. The auditor floods all values at up to 4 wrong
positions (16 KB at 1,000 members), and each member replays the whole graph on them and reports its first wrong
inputs. An accused member that reports no earlier wrong input is a root. States are ordered by round and then by source,
so that forwarded and recomputed states need no special case.

| Option | Why not |
|---|---|
| Fingerprints of states | Rounding is not linear, so they cannot predict a state |
| Signed states, as transferable evidence | 280 verifications in each honest session, about 13 ms, for a decision that affects only speed |
| Only members with a wrong result report | A member with a wrong input and a right result would look like a root |
| Distrust only the accused | A liar excuses itself by accusing an honest neighbor one round earlier |
| One wrong state per report | Of two liars next to the same member in one round, one loses an accuser |

These were rejected on paper. One rule failed in a test: at first, only F + 1 neighbors of the accused cleared the
accusers. A member that lies in a recomputation sends to the neighbors of another vertex, so all of them became suspects.
Now F + 1 accusers in any one neighborhood suffice.

A lost report makes its honest sender look like a root, so the auditor polls the accused before it decides.

## Results

In the test harness:

| Liars | Members | Sessions with a direct sum | Honest members distrusted |
|---|---|---|---|
| 1, 10 or 31 (a maximal placement), biased in every round | 200 | 1 of 3 | 0 |
| One code changed by 1 in one round | 30 | 1 of 3 | 0 |
| Two adjacent, in rounds 2 and 8 | 30 | 2 of 4 | 0 |
| A lie to one neighbor | 30 | 1 of 2 | 1, that neighbor |
| A lie and a false accusation | 30 | 1 of 2 | 1, the accused |

With 31 distrusted members among 200, a session took as long as without, and about 30% more bytes. Distrust is
that cheap, so it needs no proof. This holds when all neighbors share it, as they do after a
verdict; [mixing.md](mixing.md#distrust-of-honest-members) has the cost of one-sided distrust.

## Missing accusations

Distrust at first lasted 500 sessions. In a 10-minute run on 1,000 nodes it expired under load, about 38 sessions needed the direct sum, and the network never recovered:
share recoveries and mixing bytes stayed high. The likely cause was that paused members send no accusation, so each looked like a root, and each verdict named more honest members.

A member without an accusation is now no root if an earlier root's error can have reached it, by distance and round. With 300 members, 2 liars and 30 missing accusations,
a verdict named 18 or 19 members before, and 2 now. Distrust lasts 10,000 sessions. The repeated run started with the liars unknown, so that it met the same event under load:
about 24 sessions needed the direct sum, and no backlog remained.

## The sum after a lie, for long vectors

The direct sum of a batch is 440 MB at one member.

| Option | Outcome |
|---|---|
| Linear fingerprints in the filter | Rounding is not linear, and a liar that knows the challenge lies in its kernel |
| Mix a small probe vector first | Costs 22 hops in every instance, and an adaptive liar behaves during it |
| A tree of partial sums, checked against the failed audit's rows | That challenge is public before the partial sums are sent, so they can be forged. With a new audit per attempt, each liar on a path can cost one attempt |
| **`sqrt(n)` random aggregators** | Each party receives 32 vectors, 14 MB. An audit exposes all wrong group sums at once, and the right ones are kept |

The first three were rejected on paper. Blame no longer has all values at the auditor, so a candidate names up to 4 positions, and members append their neighbors' elements there to their rows.

With every aggregator lying, the tests need two audits of group sums, and a third of the auditor's own. On 100 processes with 50,000 lanes, 9 unknown cheaters (`drift`, `equivocate`, `withhold`) and an overloaded host,
the mean time in mixing and audit was 0.55 and 2.1 s in the two runs with group sums, against 0.34 to 0.53 s without cheaters. Two further runs had no wrong state and took 4.2 and 4.3 s, and the old design took 2.0, 3.8, 5.1 and 3.4 s.
The likely cause is withholders: each one that is unknown, or that is asked to replace another, costs 3 to 6 ticks, and a tick under load is 0.4 s. So the fallback is cheap, and silence is not.

Members store the verdicts' suspects, but not those that only missed a timeout.

## Limits

- An earlier lie hides later ones, so k staggered liars can cause k direct sums.
- A Byzantine member among the first 8 auditors can name honest members. A member accepts a verdict only if its own result
  was wrong or missing, and keeps at most 2B entries, so the cost is traffic and, through eviction, more direct sums.
- A member that loses its disk next to a liar causes one more direct sum, and becomes a suspect itself.
