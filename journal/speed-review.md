# Review of the speed changes

A model that wrote none of the speed changes since commit 54c4eed9 attacked them, against the [41 rules](model-check.md#rules-for-the-engine) and the five promises.
It found no wrong sum, lost acknowledged input or double count. It found one leak, three ways for one member to overload a node, and several ways to have an honest coordinator skipped or noted.
Times are CPU times on a busy 32-core AMD EPYC, or simulated.

## Fixed

Each fault has a test that failed before its fix, except the last two rows.

| Fault | Fix | Test |
|---|---|---|
| A cloned process, as in a resumed snapshot of a virtual machine, repeated the entry channel's AES-GCM counter. Two ciphertexts then reveal the difference of their shares or seeds to whoever can read the link | The nonce is a keyed hash of the plaintext: 48 us for 140 KB. A random one could repeat in a clone too | `tests/protocol/entry/test_channel.py` |
| A compressed message of 17 KB with 750,000 values cost 0.68 s, and was no violation. Any member could send 240 a second | The router pauses a sender beyond 1 MiB of plain bytes per second, after a burst of 4 MiB. Nothing is dropped | `tests/protocol/test_broadcasts.py` |
| A request for 30 announcement deltas cost 3.4 ms without the disk, and was charged 4 KB | The quota counts the compressor's inputs | `tests/protocol/test_announcement_deltas.py` |
| A delta of 50 bytes made a node read its base, of up to 128 MiB, before the size check | An oversized base is read once | The same |
| A light member's invalid early share became an observation, with a write per session | It is only counted, like its other violations | `tests/light/test_early_shares.py` |
| Two cheating first proposers showed their certificate only to the coordinator's neighbors. Those skipped it, and noted it as slow | A neighbor forwards each new certificate to the coordinator | `tests/protocol/engine/test_hidden_certificates.py` |
| A certificate that posed as the answer to a query ended a holder's reports, and nobody flooded it | A holder floods it like a delivered one | The same |
| A backup that certified without its delay had the coordinator noted: 31 notes in 6 slots | A view that took less than that delay causes no note | The same |
| The fault simulations did not check the votes on a compressed proposal, nor the digests that most holders now open | The recorder decodes both | `tests/faults/test_frame_recorder.py` |
| The strategy `replay` could recurse without end | It updates its IDs first | Sweep seed 771036 |

## Honest coordinators

A neighbor's timeout of 3 round trips assumed that it gets its certificates from the flood, 3 round trips late. In a small alliance it holds every shard and has them at once, and the coordinator's hold for a burst uses half of the rest.
The test of saturation in `test_close_delays.py` failed on main for that reason. Its schedule has 12 members on one core, and requires that most slots keep their coordinator:

| Variant | Seeds of 6 that pass |
|---|---|
| As found | 1 |
| The slot's jobs precede the snapshots' | 1 |
| A neighbor's report first passes through its own job queue 3, 5 or 8 times | 3, 0, 1 |
| The timeouts are at least the whole age of the oldest frozen session, instead of half | 3 |
| **A neighbor also waits for the flood, unless one has begun** | **6** |

Priorities were a wrong guess: the coordinator was busy with frames, while its neighbors' queues were empty. One slot in three still changes its view at that load, and its coordinator is noted.

## Open

- **An early backup on slow links** (`tests/open_bugs/test_early_backups.py`). With round trips of 80 ms, a view without a fault outlasts the backup's delay, so the note is still false. After three notes, `node report` advises to ask that member to check its node.
  Voters could send the backup's copy only after the delay. That was not built, since it changes the timing of every vote.
- **A third call on slow uplinks** ([fixed since](bugs/slow-uplink-retries.md)). See the next section.

## Changed tests

Every removed line in the tests of the engine, the network, the runtime and the cheaters was read.

| Test | Verdict |
|---|---|
| `test_slow_uplink_burst.py` | Weakened: three calls instead of two, and no control. Of 360 submissions, 231 fail once and 27 twice. The control is restored, and two calls are an expected failure again |
| `test_slow_members.py` | As strict. Its markets no longer depend on the simulator's generator. The reported refusal, of one lane within 0.1% of an earlier submission, matches the rule of `is_repeat` for a member with one lane. It was not reproduced |
| `cheaters/evidence.py` | Stricter: a delaying coordinator must be noted, and the result must take under 1 s instead of over it |
| `test_consensus.py` | As strict. A withheld commit now needs both collectors to cheat. Equal votes count once, since each has two recipients |
| `test_scheduler.py`, `test_archived_sessions.py`, `test_memory.py` | They follow a deleted sleep, figures on demand and a later collection |

## Tried without a finding

| Attack | Result |
|---|---|
| 16 cheaters open shares or digests of a polynomial through 19 honest shares, in 12,249 random orders | Always the true vector, and no honest index accused. With a quorum of 35 the attack succeeds (`test_share_digests.py`) |
| 1.2 million mutated compressed messages and deltas | Only protocol violations |
| `benchmarks.fuzz_frames`: 59 runs from seed 880000, with 292,688 frames | No failure |
| Cheaters with 7 indexes of the mask shard deny an issuer their receipts and signatures, on uplinks down to 20 Mbit/s | The honest issuer is never replaced |
| Sweep seed 440015, in which an honest coordinator was once named for two proposals | It passes on three commits around that report and on main, so it could not be traced. The known window remains: a disk that is lost before a witness has the view's record |
| `benchmarks.fault_sweep`: 100 seeds from 770000 before the fixes, 240 from 771000 after them, and 160 from 773000 with the stricter recorder | No promise broken. One seed failed in the strategy `replay`, as above |
| Likewise with 40 members and a quarter absent: 24 seeds from 772000, and 18 from 774000 | No failure |

Of 100 further seeds from 775000, **seed 775043 stalls**, without a wrong result. A quarter of 16 members departs before passing its first disk check. Three others then never pass theirs, and 9 voters remain of 11.
That state is the [known limit of a joint start](model-check.md#limits-that-remain), which the scenario `quarter` means to exclude. The time of the departure was not printed, and the scenario is unchanged. At 54c4eed9 the seed draws other faults, and passes.

The slowest recovery, 27.5 s in seed 773009, includes the view of a coordinator that has lost its disk. It neither proposes nor skips, so its whole doubled timeout passes.

## Only read

| Change | Why it holds |
|---|---|
| Polls at the freeze | They carry no value. Digests are published with their shares, after the final manifest (rule 26) |
| Running sums of expected summands | A sum is a copy, corrected to exactly the manifest's set (rule 27) |
| Batched share checks | Each session keeps its own fingerprints, so no error offsets another |
| One stored value per sharing | A key is written in the job of its first part. A backup's key also opens parts that were stored later, until their value is deleted |
| Cached snapshots, lists and certificates | Each key is a digest that was verified. A proposal's certificates enter the pool only after their check |
| Holders that join a slot later | Every vote still waits for its witnessed reservation or lock |
| Closes along a tree | Every neighbor still gets a copy |
| Shared TLS buffers | Each method empties them before it returns or raises, and frames are handled afterwards |
| Output within an iteration | Commits are cut only between jobs, and replies still wait for their own commit (rule 18) |
| Quiet rounds | Any frame but a heartbeat ends them |
| No withdrawal scan | Each submission writes the revocation that the scan decided on |
| Roster versions trusted on their certificate | A quorum has signed the ID, which is derived again |
| Light tunnels with combined acknowledgements | The reverse stream opens only from a fresh, authentic segment |

Three delays were computed and not run:

- A session that stays frozen stretches the flood's and the neighbors' timeouts to 24 round trips each, which a cheating coordinator can then use.
- A session whose snapshot is late holds other sessions' reports for up to 8 round trips.
- A stalled entry holds the member's next one for 5 uploads on the slowest uplink, also on a fast one.
