# Review of the sharded engine's second part, and of its ported tests

A model that wrote none of the code read the parts that had no second reader, and attacked them in the simulator and on local node processes. Its repairs have had no second reader themselves.
It found no shifted sum, double count, second opening or leak within the bound of 2 cheaters per neighborhood.

## Faults

Each has a test. The first four fail without their repair; the fifth was seen in the fault load.

| Fault | Cause | Repair |
|---|---|---|
| A member that upgraded after the freeze got **200 for an input that did not count**, when it repeated its stored file before the outcome | Without a live call, the verdict compared the stored request only with an outcome | It now compares it with the register |
| After 11 of 12 nodes were restored from backups, the session's snapshot **omitted the acknowledged input** of the twelfth | The backups were older than the admission, which the twelfth brought back. Holders abstained only in the sessions of their backups | A holder with an unverified disk abstains in every session that was admitted before it next sees a slot's proposal |
| An empty or old disk showed **`none` for an input that counts** (rule 8) | A request is acknowledged without the witnesses. If its record had not reached them, the session's slot was not marked as lost, and nothing read the register | A process reads its register after any detected loss, and in every session that was admitted before the first proposal that it sees |
| With 9 members on 20 Mbit/s, **180 of 189 concurrent submissions timed out, and so did three retries of each** | The submissions admitted their sessions. Lane masks timed out behind the inputs, so ever more holders dealt them | Lane masks yield to entries once a long own input has been slow. This is only [partly solved](#a-burst-on-slow-uplinks) |
| `grace_seconds` delayed every result, by up to 20 s | A holder cannot see a request before its first phase | [Members report their pending requests](#the-grace-period) |

*Wrong guess:* having seen a slot's proposal proves that a process is older than that slot. Neighbors repeat it for 3 round trips after the decision, and a cheater can do so at any time.
So a detected loss always causes the read. After a joint restore, which exceeds rule 2 anyway, such a cheater can still defeat the abstention.

### The grace period

| Option | Verdict |
|---|---|
| Wait while a holder has a promise without an entry | It misses a request that awaits its mask or its admission |
| Wait for every member to report that nothing is pending | One absent member costs the whole period |
| **Wait 3 round trips, and then while a member reports a pending request** | Chosen. A report is 64 small frames per second, only for sessions with a grace period |

A request that its node takes while it is cut off from its home shard is no longer awaited, and gets 409 or 503. No rule can await it without awaiting every member that is switched off: no other member has had a frame of that request, so the two look the same. The test of a request in flight therefore cuts the link after the first frames, not before them.
A false report delays the result by the grace period, and by 20 s at most.

### A burst on slow uplinks

9 simulated members on 20 Mbit/s each submit 21 protected price sessions of 2,000 lanes and one topic together, and repeat what has failed. One run per row.

| Change | Of 189 calls, failed at first | Until all are acknowledged |
|---|---|---|
| None | 180 | No progress in 80 s, when the run was stopped |
| Batches shrink after a slow dealing, and run in turn | 180 | 133 s. Not kept: the inputs were not the cause |
| Only further lane-mask dealers wait for a long own input | 160 | 126 s. Not kept |
| **All dealers wait for entries, once a long own input has taken 2 s** | 60 | 77 s |
| All dealers always wait for entries, with the shrinking batches | 0 | 16 s. Not kept: a cheating neighbor's mask requests could stall the close, and fast links would deal lane masks after it (not measured) |
| None, with 21 topics whose lane masks are complete | 0 | 14 s |

With 40 sessions, calls still failed twice, until [lane masks waited from the start](speed-entry.md#slow-uplinks).

## Weakened tests

| Test | Regression against 0.4.0 | Decision |
|---|---|---|
| A grace period is always awaited | Yes | Repaired. The released bound of 3 s holds again |
| After a restore of all nodes, open sessions must be cancelled | Yes: members could submit again | They are now [refused and announced again](lost-sessions.md). A holder cannot tell whether the others were restored too, so it cannot start from an empty table |
| The burst on 20 Mbit/s has 3 sessions | Yes. Submitted in turn, 21 sessions count everybody, but take 2 to 9 s each, and **49 s from close to result instead of 5.9 s**. It was 42 s before lane masks yielded (one run each) | [Now 7.5 s](speed-summation.md#digests-in-place-of-shares) |
| Errors at 110 of 662 accesses | None found | `python -m benchmarks.error_injection` fails each one. None of 627 broke a promise |
| A withdrawal without a write quorum keeps its period locked | Yes: 5 neighbors sufficed | A stated limit. The input may still count, so a second one would be acknowledged and then dropped |
| An upgrade refuses a session whose sums had begun to open | Yes | A stated limit, with an upgrade step. A second opening would reveal the difference |
| Drift over 40 sessions, and 4 cheaters in one neighborhood | No | Restored in `tests/cheaters/test_large_attacks.py`. The dealer with three accomplices has no counterpart |
| A padded manifest is rejected | No, but the check had no test | Ported |
| Simultaneous closes take 2 slots; 30 seeds instead of 240 | No promise changed | Accepted. The sweep has the further seeds |
| Slots overlap only up to a limit | Yes: nothing limited them | [At most 3 now sum at once](speed-summation.md#overload) |

The other retired tests were compared with the remaining ones by name only.

## On node processes

`python -m benchmarks.fault_load local --lanes 100 --probe-lanes 20 --sessions 4`, on a busy host. Each run has five waves, with single kills and pauses, a kill of a fifth and of all nodes, and a pause of a half and of a quarter.

| Nodes | Cheaters | Runs | Sessions | Old disks; empty disks; running copies | Violations |
|---|---|---|---|---|---|
| 20 | 3, with a coordinator and an organizer | 2 | 188 | 4; 4; 4 | 0 |
| 20 | 0 | 2 | 180 | 15; 16; 7 | 0 |
| 32 | 1 | 2 | 180 | 16; 16; 8 | 0 |
| 40 | 2 | 1 | 90 | 8; 9; 4 | 0 |

Every session ended. The first two runs precede all repairs, and only the last two have all of them. The catalogs are small, so this checks no overload.

## What held

| Part | Examined |
|---|---|
| Only a stored certificate counts; the register read; the counted version | Read. 24 sessions with 144 random requests, and restores of backups from inside calls, broke no promise. In 4 of them `input_state` was still `pending` after 25 s |
| Tunnels and fragments | Read. Two relays that dropped, repeated, reflected, truncated and delayed segments changed no result and got nobody named, in 12 sessions with restarts |
| The wide witness group | Read. Its quorums share more witnesses than `byzantine_bound` in 11 rosters of 9 to 120 members |
| Prekeys, fraud proofs and their flood | Read only: copied, expired, revoked and small-order prekeys, and headers that could frame an issuer |
| The summation, the snapshot's proposer and signer, the relaxation for forks, the admission, the migration's barrier | Read only |

## Not examined

- Roster changes, light members, and the path after the close as it was changed later.
- The algebra of fingerprints and range proofs, and erasure on real disks.
- Tunnels on node processes, and any alliance above 40 node processes.
- A dealer that returns after more than 120 s and deals before it has a revocation. Verifiers would name it and it would name its issuer; the race was not reproduced.
