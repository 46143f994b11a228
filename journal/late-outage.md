# An outage after the dealing

**Superseded:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [summation.md](summation.md).

A counted member that is down is opened from its holders: 3 different roles, and one of the 5 copies of its difference. Five roles lie on 8 holders, so with a quarter down 1.6% of those members lack three.
The batch then waits. Dropping the member and opening again would reveal its input to whoever also obtains the first sum.

## Node processes

`python -m benchmarks.burst --nodes 250 --seed 71 --lead 3 --fail-seconds 20` ran on 8 eight-core virtual machines, with runs of `40:fail=region:fail-after=T`. A burst without an outage took 5.9 s.

| The quarter stops | `T` | Runs | Waited for its return | p99 |
|---|---|---|---|---|
| After most entries, and at most 0.05 s after the manifest's commit | 2.8 to 3.8 | 6 | 6 | 25 to 26 s, or about 2 s after the return |
| 0.6 s or more after the commit | 4.0 to 4.4 | 3 | 0 | 4.9 to 6.0 s |

The driver checked eight of these runs without a failure; the ninth has only its trace. All stopped the same machines, in which three members lack holders, so they show the window and not the frequency.

## Frequency

In the simulator, a random quarter of 100 members stopped at the first decision. In 11 of 40 runs the session waited, each time with a member that lacked holders. The others ended within 0.6 to 3.6 s.
The share of waiting batches, from 1,000 random sets on each graph with the default order of roles:

| Members | 5% stop | 10% | 25% |
|---|---|---|---|
| 40 | 0 | 0 | 6% |
| 100 | 0 | 0.2% | 25% |
| 250 | 0 | 0.8% | 56% |
| 1,000 | 0.1% | 4% | 98% |

## Remedies

In five of the six waiting runs the outage began before the commit, and in four of them over 2 s before the decided manifest was planned. So the coordinator now waits if over 10% of the members are certified but silent or suspected,
and one of them has under 5 live neighbors. At its deadline it proposes a retry. It does so only in a first attempt, so cheaters cannot repeat it.
In the simulator, with the outage just before the last reports, two of three runs that had waited now ended after 9 to 10 s. This was not measured on processes.
A first version retried at once. It failed three tests without any outage, because neighbors' reports can supply an entry before the member's own arrives.

Nothing helps once the manifest is prepared. These remedies were not built; the figures are computed for a quarter of 1,000 members.

| Remedy | Batches that still wait | Cost |
|---|---|---|
| Open the role backups | | Impossible: only the absent holder has the key. Otherwise two cheaters would hold more than two roles |
| Any 3 of 8 holders suffice | 65% | Four times the dealing's kernel time, or a second, unverified sharing |
| Also share each item's seeds 3 of 7 in a second neighborhood, unverified | 5% for roles, and 22% for the difference | 7 frames. Three cheaters in either neighborhood then read the member's secrets |
| That, and the difference at 7 holders | 7% | 40% more bytes in the dealing |
