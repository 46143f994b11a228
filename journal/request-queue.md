# A queue that keeps every request until it commits

## Problem

In 0.6.0 a call ended after 20 s and took its work with it. A suspension kept some dealings for a repeat, and timers split every batch that took over 8 s. So whatever was slow was started again:

| 0.6.0 | Result |
|---|---|
| One light member at 5 Mbit/s submits 40 files to an idle alliance | None commits, in any attempt |
| 36 light members submit 40 files each to 9 nodes at 20 Mbit/s | None succeeds in 3 attempts |
| 1,000 nodes at 8 per core | 13% acknowledged in 90 s |
| 5 of 16 nodes are off | Every carrier gets 503, and must come back to repeat its request |

A first experiment only removed the timeout. Staggered retries then took 101 s instead of 144, but simultaneous ones 71 instead of 53, with the timed splitting as the suspect. So both went together.

## Design

`InputQueue` stores a request and drives it until it commits, is replaced or its session closes. A caller is only a waiter. Nodes and light members share that class.

| Question | Options | Choice |
|---|---|---|
| When does a default call end? | After a fixed time; never; when the request is *blocked* | Blocked: the holders that answer and accept it are no write quorum, or nothing has advanced for 120 s besides the upload. A fixed time gives 503 under load, and no limit hides an outage |
| How does a caller choose its wait? | A query parameter; a header | `Prefer: wait=N` and 202. A node of 0.6.0 refuses unknown parameters, and a new client must work with it |
| How does a client outlast its own 150 s timeout? | Repeat the request; interim responses; poll the status | Poll after 20 s. A repeat is a new request, and could undo another client's later one. Python's `http.client` takes a 102 for the final answer |
| Where are a request's name, time and state stored? | A key of their own; the session's record | The record. 0.6.0 rewrites it without unknown fields at each request, so nothing stale survives a downgrade, and no digest has to be compared |
| What ends a slow attempt? | A timer; evidence | Only refusals, a failed issuer, a close or a replaced request |

## A stale request must not win

The window in which an old request can overwrite a newer one of another copy was 20 s. With a queue it is unbounded: a backup has a queued submission, the owner withdraws, and the backup is restored.
A light member has no witnesses, and a node's old disk can pass its check.

| Rule for a request whose caller has left | Verdict |
|---|---|
| Never go above a version that a holder shows | Unsafe. Failed attempts raise the number, so no holder shows anything |
| Read the register before each attempt | Unsafe. An attempt can wait for hours after its read |
| Read from any 36 indexes after the promises | Unsafe, and it was the first plan. A lower version can have its one acknowledgement in common with the promises, and get the others after the read. The model finds that |
| **Read from 36 indexes that have promised the version, before storing the certificate** | Safe in `tests/model/engine/queue_model.py`, which fails without either half. It costs one round trip, and only for such requests |

The price: after a lost disk, a request that is blocked before it has heard from any holder takes the lost disk's entry for a later one. It ends as `replaced`, visibly. A light member with an incomplete store therefore reads first.

## What stayed, against the plan

The plan was to delete about 1,400 lines. The suspension and resumption, the timed splitting, the queue of calls per session, parallel dealings and the undo of consent records are gone.
But the source has grown by about 1,000 lines: the status, the test for a blocked request, the rule above, the client's polling, and the light member's resumption are new. Three mechanisms could not go:

- **Savepoints.** A correction that misses the close must still be undone.
- **Serving the newer half after two closes.** Without it, in a series whose oldest session closes during each attempt, at least 6 of the last 30 requests were still dropped after the backlog's cause had ended. It is now 6 lines, and a corrected session gets its own batch instead.
- **Pacing.** `python -m benchmarks.overload`, seed 1, in completed sessions a second:

| Offered | Slow processors, without | With | Slow uplinks, without | With |
|---|---|---|---|---|
| Near the capacity: 0.33; 0.55 | 0.26 | 0.31 | 0.55 | 0.55 |
| 1.6 | 0.34 | 0.43 | 0.44 | 0.63 |

A backlog batches by itself only once an owner's own entry is slow. Until then each lone entry costs the holders nine times a batched one.

## Measurements

These ran on node processes, on 32 cores that other work kept at a load average of 60 to 260. They include the changes to gateways, issuers and lane masks of the same release, so they do not show the queue's gain alone.

| Case | 0.6.0 | Now |
|---|---|---|
| One light member at 5 Mbit/s, 40 files | Never commits | 29 s for 11.6 MB, which alone take 19 s |
| 36 light members with 40 files each, 9 nodes, 20 Mbit/s | None in 3 attempts | All at the first attempt, in 65 s |
| `benchmarks.burst --nodes 32 --runs 40`, first submission to result, at a load average of 64 to 84 | 8.7 and 9.3 s | 5.5 and 8.1 s |
| The same at about 150 | 17.2 s | 10.0 s |
| The same on 2 cores, one run each | 59 s, 147 answers 503, 165 ms of CPU per node and session | **71 s**, none, **212 ms** |
| A full member at 2 Mbit/s among 16, 40 files | Not run | 146 s, without a 503 |

On 2 cores the owners made 54 attempts instead of 61, but the nodes dealt 329 lane masks instead of 145, which is the likely cause of the longer time.
The slow full member needs 244 s for all that it sends in that run, and about 30 s for the shares of its own entry (computed). Its entry does not precede its lane masks and the masks that it issues.
In the simulator, its 10 files take 69 s, and 27 s if the lane masks are already dealt (`tests/open_bugs/test_slow_full_member.py`, seed 1).

`benchmarks.fault_sweep` passed seeds 660000 to 660299. With `--recovery`, 99 of 100 passed. Seed 661002 restores 13 of 16 disks between a manifest and its opening, which is a known issue, and fails without resumed requests too.

## Wrong guesses

- The halving of a batch was to need a holder's refusal. But a session that the issuers have not opened, or that the mask shard refuses, shows the owner none. So the failure of three issuers, of which one is honest, counts as a refusal too.
- The queue alone was to end the 503s under load. It ended the 51 timeouts of a run at 1.6 sessions a second, but 25 of 360 requests at 0.33 still got 503, because the freeze came between their certificate and their write quorum. Their callers now wait for the outcome.
- That run at 0.33 misses 27 inputs where 0.6.0 missed none. The queue is not the cause: the commit before it misses 29, 62 and 18 with seeds 1 to 3, and the queue's 27, 44 and 9.

## What stands in the way

- A request that waits for its close can still miss it. A close waits only if most holders have a backlog of their own, and not for ever.
- Two cheating issuers can still delay a loaded owner by over 20 s, though its call no longer fails. A shorter timeout would pass that test, but a cheater can claim to be busy instead.
- A close or a correction during the first phase restarts its whole batch.
- A light member's interrupted command loses its dealing, because the secrets are never stored.
- Receipts arrive near the end of an upload, so the progress is coarse.
