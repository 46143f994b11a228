# Dealing after the close, and sharing at submission

## Problem

Releases 0.1.0 to 0.4.0 kept an input on its member's disk until the close, and then dealt it to 8 neighbors.
An input therefore counted only if its node ran at the close: with 5% of 1,000 nodes paused, 5% of the acknowledged inputs were lost.
Guests, ring and spare masks, late bindings, objections, the privacy rule and the coordinator's deadline kept *live* members counted, but none could count a node that was off.

The [sharded engine](sharded-engine.md) shares each input at its submission. Both engines ran side by side until the tests of the promises passed on the new one.
**Commit `a2646b78` is the last with the old dealing,** its cheaters, tests and benchmarks. There, `PEERMEAN_TEST_ENGINE=peermean.protocol.engine.engine:Engine` selects it. Release 0.4.0 is `36aaf29`.

## The designs

| | Dealing after the close | Sharing at submission |
|---|---|---|
| Who stores an input | Its member | 64 holders of its home shard, masked; another shard has the mask |
| An acknowledgement means | The member's disk has it | A write quorum has registered it |
| Range proof | After the close, in each attempt | Before the acknowledgement |
| Who is counted | The entries that reach the coordinator by its deadline, less those that the privacy rule prunes | The shards' certified snapshots, from which a coordinator can omit nobody |
| Absent neighbors | Guests, ring masks and retries | Any 36 of 64 shares open a sum |
| A wrong sum is found by | An audit of each cluster's head | Error correction of the shares, and the neighbor filter |
| Slots per session | One per attempt | Two: the admission and the manifest |

## Measurements

`python -m benchmarks.burst --nodes 100 --runs 8,8,1 --cheater-share 0`, with 5% paused, on an idle 32-core AMD EPYC. The ranges cover three alternating runs of 0.4.0 and of `a8926026`, which precedes the tuning of the new engine.
[sharded-engine](sharded-engine.md#measurements) has every run. This entry compares no run of 1,000 nodes.

| | 0.4.0 | Sharded |
|---|---|---|
| Submitters counted | 95 to 97% | 100% |
| p99 from close to result, one session, s | 2.2 to 4.0 | 0.36 to 0.48 |
| The same for 8 sessions with history | 3.0 to 5.1 | 1.3 to 1.4 |
| CPU after the close per node, one session, ms | 163 to 194 | 78 to 90 |
| The same for each of 8 sessions | 43 to 45 | 39 to 46 |
| All CPU per node, one session, ms | 208 to 249 | **644 to 697** |
| The same for each of 8 sessions | 68 to 72 | **494 to 530** |
| MB sent per node, one session; each of 8 | 0.82; 0.34 | **2.1 to 2.2; 2.3 to 2.4** |
| Peak memory, MB | 50 to 60 | **70 to 87** |

That benchmark kept only 2 requests in flight per node, so the 8 sessions did not [share one entry](entry.md#bursts), as they now do.

Coalitions beyond the fault bound, among 900 members ([security](../docs/security.md#where-this-is-weaker-than-release-040)):

| | 0.4.0 | Sharded |
|---|---|---|
| Chance that 5% random colluders can shift a sum | 0.21 | 0.000014 |
| Chosen keys that expose one member | 3 to 8 | 17 |
| Chosen keys that expose everybody | They had to surround each member | **102** |
| Time for which rivals store shares | Seconds | **From the submission to the outcome** |

## Decision

Only sharing at submission counts every acknowledged input, and it is faster after the close, because nobody waits for a paused member.
It costs more work and traffic in total, and is weaker against a large chosen coalition. Keeping the old engine as an option would have doubled the fault tests, and kept a mode that loses acknowledged inputs.

What a release has stored still opens: `frozen` verifies its outcomes and reads its slot values, and [open sessions migrate](upgrade.md).

## Code size

| | Lines in `protocol/` |
|---|---|
| Release 0.4.0 | 21,559 |
| Both engines, `a2646b78` | 36,822 |
| After the deletion | 26,800 |
| Goal | **16,000, missed** |

The guess that the new design has fewer mechanisms was wrong. `entry`, `register`, `repair`, `snapshot` and `summation` have 8,900 lines, nearly as many as were deleted.
Roster proposals, linked chains and light members are new as well. `sessions` and `liveness`, with 5,000 lines, were expected to shrink. They stay, because votes still need the witnesses, and catch-up and the locks do not depend on the dealing.

## Mistakes

- The node's permanent links still followed the old mixing graph and the mask ring. They now go to a member's co-holders and to its first sources in the summation. The gain is not measured.
- Only the old engine ended the state "this disk was replaced". A search for uncalled methods found that, and no test did. A certified vote now ends it.
- The same search found a cheater that overrode a method which no longer existed, so it waited for its turn like an honest dealer.
