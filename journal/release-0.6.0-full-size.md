# The full-size check of release 0.6.0

## Question

Do the promises hold on 1,000 nodes under load, through a partition, moved nodes, an amendment, and a power loss of all machines between a close and its result?

One machine cannot answer that. A killed process keeps the page cache, so it never shows whether a vote, a manifest or a sum was synced before it left.
A machine that does drop unsynced writes holds only [a small alliance](power-loss.md), whose shards all overlap. [The last run on 1,000 nodes](promise-check.md#release-050) had store format 4, no moves, and no power loss after a close.

A model that wrote none of the product ran this check.

## What the checker covers

| Reading of `benchmarks.fault_load` | Consequence |
|---|---|
| It had no moves | `--moves` stops a node with SIGTERM, runs `node backup` into a new state directory, and starts it. That is no disk loss, so nothing is excused |
| A node that had exited by itself was restarted unnoticed after a power loss | Processes are checked every second |
| A 400 that asks for approved terms was an `error`: 37 files of 23 members in the first run | The owner approves, and repeats the upload |
| It never requires that a fault fell where it was planned, and takes partitions from its command line | A separate script, which shares no code with it, derives both from the records and the partitions' time stamps |
| An owner submits again after a lost disk, which hides whether the first input would have counted | That script counts only the latest requests that a fault followed |
| A request without an answer may count or not | Right, but 222 of 9,839 latest requests were only checked to count wholly or not at all |
| An organizer's lost disk excuses a lost announcement, close or cancellation, which the manual no longer allows | Unchanged. No organizer lost its disk in the second run |
| Protected figures are recomputed with the product's own encoding of a contribution | Only exact sessions have a fully independent reference |
| It records neither `input_state` nor `awaited_members`, accepts every 409, and has no light members | Not checked here |

## The first run collapsed

At f2ddbab2, on 16 virtual machines of 8 cores, with `--seed 61 --sessions 26 --open-seconds 90 --wave-seconds 140`: 42 sessions at once. It cost 26 core-hours, and answers nothing about the question.

*Wrong guess:* that half the usual processors would take twice as long. In 90 s, 103,102 uploads got 5,434 of 40,676 inputs acknowledged, although the manual says that retries succeed. The rate was already that low before the first partition.
The next wave opened before any result, holders' stores grew to between 100 and 600 MB, and after 205 s the 8 GiB that 62 nodes shared were full. One of 110 sessions had a result, which was right. No node reported an acknowledged input as missing.
The low rate [is traced on fewer nodes](bugs/overloaded-retries.md), where the early rate is also explained. The run was not repeated, and a recovery from the full disks was not tried.

13 nodes logged a traceback after their SIGTERM. The main cause [is fixed](bugs/write-to-closed-transport.md). An `InvalidStateError` in aiohttp's shutdown is not.

## The second run

At a19602c5 with the option `--session-kinds` added, on the same kind of cluster, for 13 core-hours. The load was light, so that it fitted the remaining budget:

`--nodes 1000 --seed 61 --sessions 2 --session-kinds 'burst,exact,repeated period,too few inputs,linked prices,scheduled' --open-seconds 55 --wave-seconds 90 --mass-faults none,none --cheating-waves 0 --amendments 1 --moves 24`

That is 7 sessions at once, two of them with 2,000 lanes. It had 21 cheaters, 647 pauses, 41 kills, 20 old disks, 20 empty ones and 9 running copies.

| Seconds | Fault | What the record shows |
|---|---|---|
| 14 to 41, 104 to 131 | 48 moves | 42 of those members had 183 acknowledged inputs, which were never sent again. All counted |
| 35 | An amendment is proposed | Outcomes of the second wave have the new roster version |
| 52 to 65 | A 50:50 partition | 6 closes were acknowledged in it, and no answer appeared. Results came a median of 12 s after it |
| 148 | All machines lose power, and drop unsynced writes | The closes of 2 sessions were acknowledged at 147.3 and 147.5 s. The last events of all 16 hosts are from 148.0 to 148.2 s. The first results of those sessions are from 196.5 and 203.1 s |

The power loss was triggered by the record of a close. Nodes had reported 693 final results in the 30 s before it, most of them in the last 2 s, and none changed.
The nodes were launched again between 157 and 166 s, so the recovery took about 41 s at 8 nodes per core.

| Promise | Verdict | Evidence |
|---|---|---|
| 1. Each input is fully counted or excluded, and the result says which | Held | Each of 11 results follows from one whole submission per counted member |
| 2. Results are within their bounds | Held | 8,651 means and 199 prices |
| 3. One result, which never changes | Held | 10,769 results were equal, and equal again at the end. 6,546 more were read after a restart, and 878 certificates verified |
| 4. An eavesdropper cannot narrow an input | Not shown by a record | |
| 5. Delayed or refused, never wrong | Held | Each of 13,182 `delayed` statuses had a reason, and all 14 sessions ended. The 3 refusals were planned |
| The latest acknowledged request holds | Held | All 9,587 inputs counted: 2,866 across the power loss, and 79 across a lost disk. None of 30 withdrawn ones did |
| No period counts twice | Held | 1,785 repeats were rejected, and 3 excluded |
| 40 sessions at once, cancellations, the grace period, the exposure count, a cheating organizer | Not run at this size | |

**The check did not pass.** It reported two things:

| Violations | Cause |
|---|---|
| 5 `durability`: a moved node discarded its copies of 5 inputs, and its owner submitted them again | The load's fault. It moved 3 neighbors together with that node, for which the manual describes this. On 24 nodes, 2 neighbors leave the copies and 3 do not, and the input counts either way. A wave now moves no two neighbors; the check is unchanged |
| 2 `error`: one node logged "Fatal error on SSL protocol" after a pause of 16 s | Open, without an effect on its answers. By reading, the roster fetcher's timeout cancelled a TLS handshake, and uvloop still wrote to the closed transport. An attempt to reproduce it failed |

## The release candidate

At 41c71599, on 32 machines of 8 cores, for 27 core-hours. The product's author ran the independent checker's scripts unchanged, with `--seed 62 --sessions 6 --open-seconds 60 --wave-seconds 110 --mass-faults none,none --cheating-waves 1 --amendments 1 --moves 24`.
That is two waves of 20 sessions, six of them with 2,000 lanes, and a cheating organizer. It had 721 pauses, 41 kills, 19 old disks and 19 empty ones.

| Fault | What the record shows |
|---|---|
| 48 moves | All 715 acknowledged inputs of those members counted |
| A 50:50 partition of 13 s | 8 closes fell in it, and no answer appeared. Results came a median of 9 s after it, and 30 s at the 99th percentile |
| An amendment | All 32 hosts read outcomes of the later version |
| All machines lose power at 172.8 s | 7 sessions had closed at 172.2 to 172.3 s, and had no result. Their results came from 200.9 s on. All 9,699 inputs across it counted, and none of 22 withdrawn ones |

All 42 sessions ended, 4 of them in planned refusals. All 33,579 acknowledged inputs counted, and none of 67 withdrawn ones. 30,014 means and 4,598 prices were right, and 37,164 results were equal, and equal again at the end. So promises 1, 2, 3 and 5 held.

**The check still did not pass:** it counts two `error` lines of one node, [at its stop for a move](bugs/write-to-closed-transport.md). The first has since been fixed, and the run was not repeated.

## Seeded runs

| Sweep | Commit | Result |
|---|---|---|
| 5,000 seeds from 8600000 | 5b3167a7 | All passed, and none stalled in a joint start |
| 1,200 seeds from 8200000 | a355a9e7 | All passed |
| 400 recovery seeds from 8400000 | 2ea608f2 | 8400185 stays `delayed` with 25 of 36 shares, after four moves and a joint restore of 6 of 10. It does so on a355a9e7 too. It looks like [the known stall](failed-openings.md), and was not traced |

After 5b3167a7, the engine changed only in that holders keep withdrawals at every outcome.
