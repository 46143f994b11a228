# Mixing verified sums on a Hamming graph

**Superseded:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [summation.md](summation.md).

## Problem

From the manifest to the result took 3.5 s of a 7.6 s burst: 22 [mixing rounds](mixing.md) in lockstep, an audit vote, a [flood of lane masks](lane-opening.md) and the result vote.
A pause cost a recomputation from round 0, and a new liar a second sum and [blame](blame.md). That was 5,300 lines and 25 timeouts.

Below, V is one vector, 800 KB at 200,000 elements. With four members per core and 30 ns a byte, one V per member costs 94 ms. Expanding a seed takes 0.18 ms, a fingerprint 0.06 ms and a hash 0.12 ms,
so bytes and hops decide.

## Options

Opened values are public, so the mixing graph is free to choose. On a Hamming graph, one Laplacian step per dimension is exact in the field. What remained was how to make a vertex trustworthy.

| Design | V per member, computed | Verdict |
|---|---|---|
| 64 vertices of 5 replicas. Members send them their differences early. Three equal copies suffice, or two after a hedge; the audit vote stays | 9.6 | The first plan. See below |
| **A head adds about 5 values that it already holds, and their holders attest the sum. 16 vertices of 7 replicas, with five equal copies** | 3.1 | Built |
| Only the replicas hold the differences | | At 30% absent, a fifth of the vertices lack a quorum, and all their members are excluded |
| Erasure-coded states | | Errors must be corrected at every hop, which costs (n / k)^2 and gains nothing |
| Erasure-coded differences at the holders | Up to 1.7 less in the dealing | A cheating dealer with two accomplices and one lost disk block the batch for good |
| A lattice hash, under which every sum proves itself | | A new assumption, and sums of 41 bits instead of 31 |
| Mixing the differences before the commit | | The expanded seeds then need a second mixing |

The first plan failed on paper. Two equal copies can come from two cheaters in one vertex, which a quarter of the rosters have at 2% cheating, so it needs the audit vote and a rerun.
Three equal copies can come from three cheating neighbors of an honest member. The rerun then repeats the wrong sum, and the batch never ends.

With five equal copies and attested inputs, nothing unverified is ever added. So the audit vote, blame, the stored distrust and all fallback sums could go, and a new cheater costs no more than a known one.
A lane mask has the same shape as a cluster sum: a claimed vector, attested fingerprints, and self-proving parts. Mixing it like one removed the issuers' exchange, the stripes and the flood, and members receive one vector instead of two.
The result has 2,100 lines and five timing constants.

## Measured

1,000 processes on 32 machines, 5% paused, 2% cheating. Seconds from the median manifest to the median totals. The dealing, the clock and the vectors changed in the same period, so the old column is no controlled comparison.

| | Release 0.2.0, with the result vote | First version | After fixes 1 and 2 below, and the new clock |
|---|---|---|---|
| Calm burst | 3.5 | 1.33 | 0.67 |
| Realistic burst | | 3.13 | 0.80 and 0.94 |
| One session | | 0.28 and 0.28 | 0.25 |
| A batch of new topics, while the next one is dealt | | 9.0 | 3.6 to 7.7 in four batches |

In the calm burst a member sends 2.0 MB in these phases, a sixth of it for seeds and fetched values. The last row is not solved: the next dealing saturates the processors, about a sixth of the heads are bypassed, and twice a vertex was.

`python -m benchmarks.mixing` simulates 200 members and 125,000 elements with the same byte cost, and free arithmetic:

| Fault after the manifest | Seconds | V sent, mean | Maximum |
|---|---|---|---|
| None | 0.56 | 2.7 | 18 |
| 3 members' heads pause; withhold the vector; withhold the certificate | 0.78; 0.82; 0.84 | 3.1 | 24 |
| A lane-mask issuer pauses; withholds the certificate | 1.09; 1.11 | 3.9 | 53 |
| 2 replicas of a vertex pause; withhold their states | 0.63; 0.90 | 2.9 | 27 |
| 3 replicas of a vertex pause | 3.30 | 4.7 | 39 |
| 10% of the members pause | 1.74 | 6.2 | 49 |
| None, with uplinks of 20 Mbit/s, before the last change to the hedges | 7.35 | 6.0 | 24 |

In the last row, 2.7 V are outcomes, which members fetch while their totals are still in transit. With 5% absent and 1% failing after the manifest, no vertex failed in 400 draws at 1,000 members; with 3% failing, one did in 3% of them.

## What went wrong

1. **An absolute timeout on the usual fault path.** A claim was bypassed early only if two thirds of its siblings were verified. A lane mask has no siblings after stage 0, so it waited for the slowest supported uplink: 2 to 3.6 s per stage.
   Now a vector without its certificate starts a hedge, and a source that failed is bypassed at once in later stages.
2. **Freeing every state with the result.** A member whose replica had paused asked another one too late, and fetched the outcomes instead: 1.4 s against 0.63 s for two paused replicas. The totals now stay until the instance ends.
3. **Hedges that feed on faults.** A hedge grows with the time since the manifest, which suits slow links. But it cannot tell that from time lost to a fault, so a failed vertex cost a longer hedge in every round.
   Probing its last replicas brought 5.0 s down to 3.3 s.
4. **Early messages.** A review by a model showed that 1,024 impossible requests cost a replica 0.6 s, because each replay compared them all again. Ten such cheaters now add 0.15 s instead of 6 s.
5. **Answering each request once** relied on a resend after a link loss. An idle link closes without one, and in the same review 8 of 21 restarted replicas never finished. A request now gets four answers.

## Not built

| Option | Reason |
|---|---|
| Remembering failed heads | A notice precedes each claim, so a silent head is replaced while the others still send. A cheater could vary its method anyway |
| One self-proving value in place of a missing attestation | The whole cluster costs 35 V in all, in parallel with the failed heads that nearly every batch has |
| Giving a lane mask's seeds to a twin in the issuers' neighborhood | It covers only a pause during the mixing itself |
| Rotating replicas | Each rotation costs a replica 110 handshakes. So the same members send 18 V in every batch |
| Staggering the members' last resort | While one value cannot be opened, every member eventually requests it, and its dealer sends up to n copies when it returns |

The iterative arithmetic with its trim band remains in `benchmarks/alternatives/iterative_mixing`, with a test that both give the same sum.
