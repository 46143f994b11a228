# The end of a grace period

**Superseded:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [entry.md](entry.md).

## Problem

A session with a long grace period is [deferred](chain.md) while a recently live member is missing. With 5% of 1,000 members pausing, that is always so, and one ordinary attempt after the period decided who was counted.
It lost live members at the ordinary rate: [15 of 6,667 inputs](promise-check.md#the-run-of-commit-d6f1724), which were late or had no certified entry.

## Options

| Option | Verdict |
|---|---|
| A longer deadline in the last attempt | It covers late members, but not one that restarted in that attempt or lost its masks. It also holds up the chain |
| Repeat while any live member is missing, up to a limit | One cheater forces every repetition, and the last one loses as many honest members as before |
| Repeat while a live member is missing for the first time since the period ended, for at most 30 s | Chosen |

Those attempts also wait 2 s for members that went down just before, because a starved node looks down to its neighbors.
Members that are reported as down cause no repetition. At 1,000 nodes about three pause every second, so no attempt would be the last.
Each member derives the missed members from the decided manifests. They are not in the checkpoint, because voters never checked a deferral: a cheating coordinator gains one attempt, as with a retry.

| Simulated, 24 members, one away for good | Attempts after the period | Live members excluded |
|---|---|---|
| One member fails in the first | 2 | 0 |
| Three fail, one after another | 4 | 0 |
| One always fails | 2 | That one |
| Another one fails in each | Until 30 s have passed | The last one |

The first version scheduled the attempt for the very end of the period, and needed three attempts in the third row. It now starts 0.5 s later, because the coordinator may have seen the close later than the proposer.

## What remains

On 1,000 nodes under mass faults (8e5daa2), 1 of 6,606 inputs was still excluded. Its node had restarted with 5 live neighbors, and could not check its disk. Dealing without that check could count a withdrawn input.

A member is still excluded if it fails twice, or is down again in the last attempt. A long period can thus exclude a member that was present at the close.
Entries of different attempts cannot be combined, because their masks do not cancel.

[Later fixes](bugs/grace-period-exceptions.md) cover two failures, and an absence that begins within the period.
