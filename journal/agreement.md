# Agreement on the manifest

**Superseded in part:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [sharded-engine.md](sharded-engine.md).

## Problem

Masks may be opened only once the counted set is final, so about 1,000 members must agree on one 39 KB value in
every session, with up to a quarter of them Byzantine. The whole session has about 45 ms of CPU per member.

## The consensus protocol

| Option | Outcome |
|---|---|
| Simplex, the starting design | Rejected on paper. Leaving a view needs a nullification certificate. That needs a live collector, which is what has just failed, or all-to-all votes: 10^6 messages per view change |
| Three-phase HotStuff | Rejected on paper. A third certificate costs every member about 2 ms and a round through a collector in every session. It only saves a wait after a view change |
| Two phases with locks | Chosen |

- **No lock reports.** A new leader does not ask for locks, because prepare certificates are flooded anyway. The price: a
  Byzantine leader that reveals its certificate late can spoil one later honest view.
- **A value is validated once.** A new leader may lack the evidence for a locked manifest. Votes on a repeated proposal
  therefore sign another phase, `PREPARE_AGAIN`, whose certificate needs no coverage: one honest signer has verified the
  covered certificate. By the same argument, a `Decision` is only the value and its commit certificate.
- **Views are synchronized between neighbors,** without signatures. This costs one short message per link in a normal session.
  A leader that is down is skipped on F + 1 signed notices, which can happen during the dealing rounds.
- **A refusal is data, not text.** It ends up in a certified result, and its author may be Byzantine.
- **No fast path for a verifiable refusal.** Four abdications and a refusal took 0.14 s after the last report (below), which
  does not justify a second validity rule.

## Measurements

CPU time with 1,000 members of degree 8, 50 of them absent, in the in-memory network of
`tests/protocol/agreement_harness.py` (no TLS, relaying or disk; the cache of BLS verdicts cleared before each message).
One run on a busy 32-core AMD EPYC host, before the changes in [speed-agreement.md](speed-agreement.md).

| | CPU |
|---|---|
| Median member | 7.6 ms, of which 4.2 ms verify the two certificates |
| `decode_manifest`, all structural rules | 0.11 ms |
| 99th percentile: a committee member, with two spectra | 21 ms |
| Leader | 390 ms, mostly the 4,750 receipt signatures, verified per report as it arrives |
| Leader's longest job: adding and checking the prepare votes | 15 ms |

The manifest has 38.9 KB, a report 657 bytes on average, and a vote 143 bytes. The spectral checks cost about 13 ms, so
giving them to three neighborhoods (24 members) instead of everyone takes 13 ms off the median member.

Virtual time in the simulator, from close to the last member's decision: 60 members, delays of 1 to 5 ms, no CPU time.

| Fault | Last report | Last decision | View |
|---|---|---|---|
| None | 0.04 s | 0.11 s | 0 |
| 3 members paused at the start | 0.52 s | 0.59 s | 0 |
| Leader paused during the dealings | 0.50 s | 0.57 s | 1 |
| Leader paused after the reports | 0.04 s | 0.57 s | 1 |
| Every member restarted after the reports | 0.07 s | 0.86 s | 1 |
| 50:50 partition for 30 s after the reports | 0.04 s | 30.22 s | 4 |
| Too few inputs | 0.04 s | 0.18 s | 4 |

Losing the leader during the dealings costs no more than losing any other member. A partition does consume views, since
some members still have a majority of their neighbors. After a long one, a Byzantine leader may therefore propose a refusal.

## Whom the leader waits for

A report carries the certificates of the neighbors that its sender suspects. A member that pauses after its entry is
certified is therefore still counted, and the leader usually needs no direct connection: no poll and no request without faults.

The first version excluded a live member after a partition. Suspicions from the outage reached F + 1, so the leader proposed
as soon as the healed network gave it a quorum. Clearing the leader's suspicions during the outage did not fix it, because the
other side's reports arrive afterwards with equally old ones. The leader now ignores suspicions and probes after a long wait for
the quorum, and uses the full timeout of 40 ticks.

## Checking the tests

1,000 further seeds of `test_random_faults_and_cheaters_give_one_decision` passed. Of 11 planted bugs, the first test suite
caught 7. It missed the removal of the quorum check, the value's digest check, the proposal's signature check and the fallback for
an uncovered committee, because no cheater in it forged a message. Each has a test now.
