# Retries of an overloaded burst discard work

- **Found by** the model that ran [the full-size check](../release-0.6.0-full-size.md) (YD2). Another model traced it on one machine.
- **Symptom.** On 1,000 nodes at 8 per core, 5,434 of 40,676 inputs were acknowledged in 90 s. No answer was wrong.
- **Tests.** `tests/faults/test_slow_requests.py`. The [request queue](../request-queue.md) has removed causes 1 and 2.

## On node processes

Every member uploads 40 files at once, to protected sessions with 2,000 lanes and new topics. It repeats each file 1 to 3 s after its 503. The nodes are pinned after the announcements.
A subclass of `Engine` logged why attempts ended. Other work shared the host, and each figure is one run.

| Version | Nodes; cores | Until all were acknowledged, s | Attempts | Mean store file, MB |
|---|---|---|---|---|
| Now | 32; 4 | 10, with 39 CPU-seconds | 49 | 56 |
| Now | 32; 1 | 88, 161, 127 | 103, 321, 184 | 65, 94, 77 |
| Now, retrying once all of a member's calls have ended | 32; 1 | 74 | 101 | 62 |
| 0.5.0 | 32; 1 | 26 of 1,280 after 164 | 410 | 96 |
| Now | 64; 1 | 7 of 2,560 after 229 | 428 | 28 |
| 0.5.0 | 64; 1 | None after 135, when it was stopped | | 22 |

So it is no regression. In the worst run of this version, the nodes used under 0.4 cores 21 s after the last answer. No session was closed in these runs.

## Causes

1. **An attempt without a mask offer ends with its first call.** The 20 s count from each upload, and a starved node needs most of them to read 40 files. Each retry is read and stored again.
   On 64 nodes, 390 attempts ended like this, at a mean age of 3.5 s, and the stores did not grow. Each retry repeats that, so nothing drains.
2. **A suspended dealing ends once live calls have waited for half its age,** within 2 to 10 s, even with its certificate. Those calls are often the first retries of its own batch, while the others are still being read.
   The two slower runs on 32 nodes discarded 71 and 36 such dealings, for 32 that were needed. A later upload to another session does the same, if the client retries only after all its calls.
3. Smaller: 9 to 14 issuers were replaced per run, against 6 on 4 cores.

In the simulator, with 400 ms per share and the last of 4 files 12 s late, the burst takes 134 s and 30 attempts. With calls that never time out, it takes 79 s and 18.

Of the stored values, 84 to 89% were share records: 37 MB per node on 4 cores, and 47 MB in the run of 88 s. A discarded dealing's shares stay with the holders, which explains the larger files.

## Wrong guesses

- **"The first 30 s gave an eighth of the possible rate."** `benchmarks.fault_load` awaits a member's uploads before it polls again, and the first poll saw only a few sessions.
  By the record, the median member sent its burst at 24 s, and only 10,165 inputs were offered in the first 20 s. Every topic was new too, and such a burst takes 1.6 times as long. The rate after that is a real fault.
- **"Retries filled the disks."** On 32 nodes they added 16 to 68%. A holder stores up to 210 MB for a healthy burst, and the run had two. Its stores were not fetched.
- **"Uploads that arrive one by one form small batches."** In the two slower runs on 32 nodes, acknowledged batches had a mean of 16 and about 32 sessions. The first ones had over 30, and later ones shrank after interruptions.

Which cause prevailed on 1,000 nodes is unknown, because that run recorded no counters. Its owners had 4 times the processor time of these 32, but holders with more owners.
16% of its retry rounds began over 32 s after the previous one, which fits cause 2.

## Tried, and not kept

Each resumed call restarted the wait of cause 2: one line in `Submitter._resume_operation`. The 32 nodes took 90 and 69 s, and discarded 14 and 8 dealings.
That overlaps the runs without it. By reading, it also lets staggered retries block each other without a limit, if one call of a certified batch is never repeated. It needs a bound, and runs of the seeded overload tests.
It does nothing for cause 1, which needs attempts that outlast a call before their shares leave, or retries that are recognized without reading the file.
