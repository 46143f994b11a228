# Dealing without waiting for any particular member

**Superseded:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [entry.md](entry.md). Before that, [guests](guests.md) replaced the parent selection, and solved the two problems that are left open here.

The dealing took 3.5 s of a 7.6 s burst, about half of it waiting, and saturated nodes lost their masks. The arguments here are model-made, and other models attacked the design and the code.

## Why saturated nodes lost masks

150 processes on 4 cores lost nobody at equal priority. With one node in 12 at `nice 8`, both bursts lost their first attempt, and one retry still omitted a member. The trace showed:

1. The prover's commitment is one job, of 5 s on a starved node. All 8 neighbors marked that node down.
2. A binding existed only in the issuer's one header, so a later challenge lost the mask for good. The member got its entry in time, with 0 or 1 masks, and the privacy rule omitted it.
3. Every paused member that resumed during the dealing met the same. Over 1% of such entries forced a retry.

No timeout fixes the second point. Now the issuer fingerprints the mask under the late challenge, and its holders sign that separately: a *late binding*. The later of two neighbors always has
the other's offer, so their edge exists at any delay. With that change alone, three instances had no omission and no retry. In one, three starved members still reported that they had
given up, probably because they took their own neighbors for down. Such a report is no longer final.
With all changes, three bursts of 5 sessions counted every honest member. Before the last changes to the deadline, and with other jobs on those cores, one of three lost a starved member to it.

A late binding needs three signers per block. It survives any one silent holder of eight, but not every two, so the rounds still wait briefly.

## What each change gained

`python -m benchmarks.dealing`: 128 simulated members with a quarter core each and 30 ns per byte, 3 to 5% paused, three unknown timing cheaters, no grace period. Times are seconds from the first offer to the proposal,
for three seeds. Rows are cumulative. Jobs cost their measured time on a busy host, so identical runs differ by about 15%.

| Change | 16 new topics, 171,000 elements | Median entry | MB sent | One new topic | Median entry |
|---|---|---|---|---|---|
| Late bindings | 6.0 to 6.9 | 2.5 to 2.8 | 5.9 | 4.9 to 5.1 | 0.6 to 0.8 |
| One process deals per slot | 6.9 to 7.1 | 2.5 to 2.8 | 5.9 | 4.9 | 0.7 to 0.8 |
| Five copies of the difference, and the proof in round 3 | 6.5, 7.1, and 11.5 with a retry | 2.5 to 2.8 | 4.3 | 1.0, 4.9, 4.9 | 0.6 to 1.0 |
| Hedges instead of timeouts | 2.3 to 2.4 | 1.5 to 1.6 | 4.5 | 0.75 to 0.79 | 0.3 to 0.4 |
| A shorter deadline; not alone, but with the new clock and inputs encoded at submission | 1.9 to 2.1 | 1.3 to 1.4 | 4.5 | 0.58 to 0.64 | 0.3 |

With 19 topics, or 203,000 elements, the last row takes 2.2 to 2.4 s.

The waits hid everything else, and the second row gained nothing measurable with simulated commits of up to 20 ms. On saturated processes, the commits and witness rounds that it removes took 0.5 to 1 s of 10.
I expected shorter waits to cost masks. The share in use between live honest neighbors instead rose from 85 to 96% to 96 to 99%, because neighbors no longer drift apart. With starved processes it is about 82%, as before.

**One process per slot.** Resuming a dealing after a restart needed every decision stored and two of them witnessed. Now only the start is, while the member proves. The price: a member that restarts
in mid-dealing is counted only if the session's grace period defers it, or if over a tenth abstain and the slot is retried. Sending the offers before the start record was durable gave a second offer after a crash, and was reverted.

**Five copies.** Three honest holders still have the difference. If a quarter of the members fail after the manifest, 0.1% of the failed dealers have no live copy. 1.54% already lack three roles; with both it is 1.58%.

## The coordinator's deadline

A slow honest member and a cheater look alike, so any time granted to one is the other's too. A *hedge* is 15% of the elapsed time, and at least a round trip. The deadline is the latest of:

| Term | Reason |
|---|---|
| 2.5 hedges after the quorum | Two cheaters can delay a neighbor that long. A single missing role goes to two spares at once, or it would be 4 |
| One hedge per 1% of the members still awaited | A machine at half speed holds 3% of a test cluster |
| The upload at 20 Mbit/s, plus 0.5 s at 1,000 members, rising to 4 s at 125 | An office node among fast ones; in a small alliance each input matters more |

It used to be 18 s for a member that claimed to be dealing. Such a member now needs a grace period. Wrong guesses:

- Four hedges from the moment when few were left made the wait 1.7 to 2.7 s on 1,000 real nodes, the largest part of the burst.
- The term per share had no cap. In an outage it counted members that could never finish, and a retry took 17 s. It could also outlast every view.
- Choosing guests by missing answers can make false guests under load, which the manifest must reject. Choosing them by suspicion missed real ones.
- A member that only kept its links alive cost a small alliance 4 s per batch. Its neighbors now report it after about 1 s.

Not solved: a member with four absent neighbors is excluded from a first attempt, about 0.06% of the members at 5.5% absent. So about one run in nine of 1,000 members loses two or more. It could deal
to a parent's neighbors but use its own neighbors' masks, which needs no round before the offers. That needs a witness for guests, and was not built.

## Rejected

The figures are estimates unless marked.

| Design | Would give | Why not |
|---|---|---|
| Seven fixed roles, any five receipts | No spare holders | A role took 20 ms instead of 8 at 200,000 elements (measured), or 0.5 s per burst. It survives two failing holders; spares survive three |
| Role keys encrypted in the header | 20 fewer frames | It covers no spare holder |
| Late members as guests of the first attempt | No waiting | A guest must be known before the offers, which takes three more rounds |
| Waiting twice the elapsed time for challenges | 99.8% counted on average | One slow machine loses all its members |
| Erasure-coded differences, any 3 of 8 | 2.7 copies instead of 5 | A cheating dealer with two accomplices and one lost disk block the batch for good. Any 2 of 8 saves half a copy |
| One group of replicas holds the differences | No copy for the mixing | A sixth of the groups fail at 30% absent |
| Four signers per block | A shift risk of 0.017 instead of 0.21 | Twice the expansions, and 6 live neighbors |
| One challenge for all members | No bindings, and a far lower shift risk | A global round that waits for the slowest member |
| Tiled accumulation of expansions; a shared zero page as plaintext | 2 to 17% of the kernels (measured) | Under 3% of the dealing |
| Fewer than five verifiers of the proof | 7 ms each | Three or four cheaters could certify any input |
| Pads shared to a committee of 32 at submission | A burst of 3 s, and members counted while off | 13 known members could read every input: a central server by another name |
| Standing mask keys, and entries at submission | Members counted while off | Each correction uses up blinding, and with a quarter absent nearly every session has an entry that nobody can open |
| Holders carry the pads under unshared masks | Fewer rounds | A new pause meets 19 to 56% of the attempts, and dropping a member's edges exposes its blocks |
| Key-homomorphic masks | Short keys | A key is as long as a session, and the noise doubles the vector |
| Fraud proofs by every holder | A shift risk of 5e-4 per session | The dealer waits until its honest holders pause: 0.15 over 1,000 sessions |

## Could a paused member be counted?

One that returns before the deadline now is, at 8 late bindings of 58 expansions each. One that stays paused would need its entry before the close. Late bindings remove the need to deal at the same time as the neighbors,
but the batch's vector is unknown until then. Dealing per session would cost each about 65 ms instead of about 10, and every correction a new dealing with new masks. It was not built.

## A third absent

Each ring group now issues masks to the next two, and guests count toward `Q`. That doubles the mean number of masks in a retry, so it stays off otherwise, and it lowers the union bound on soundness there from 88 to 80 bits.
A coordinator ends a first attempt once 3% of the members report too few neighbors.

`python -m benchmarks.absence_tolerance --absent 0.25 0.3 0.33 --seeds 2`, as in commit `36aaf29`, 1,000 simulated members:

| Absent | 25% | 30% | 33% |
|---|---|---|---|
| Live members counted, mean and worse run | 99.9%, 99.9% | 98.8%, 98.7% | 97.5%, 97.2% |

Neither change was run alone; on graphs, a single ring counts 80% at 30% absent. With obstructing cheaters and fresh pauses on top, simulations of 400 members counted 94 to 96%: a fifth of the
live members then have exactly five live neighbors, and need all of them.

### Start skew on real processes

On 1,000 processes with 30% absent, retries counted only 92% of the live members, and once three in a row missed `Q`. A trace of one retry, with 693 live members, showed:

- Members started it over 1.1 s (5th to 95th percentile), but the rounds of the parent selection timed out after 0.3 to 0.5 s. Simulated members start almost together.
- 27 of 122 guests got no mask offer, all because their parent had already sent its guest list. The coordinator waited for such members until 3.4 s after the 95th percentile of the entries.
- About 12 members with under five live neighbors did not become guests, the guest rule rejected 9 entries, and the privacy rule one.

Those timeouts now begin after `START_SKEW_SECONDS`. A round still ends once every neighbor has answered or is down, but a cheater can delay a retry by that much more.
A mere suspicion no longer ends a round; that is a precaution, which the trace did not isolate.

Each cell is the p99 and the share of live members counted in one burst of 40 sessions. The seeds differ, and so does other code.

| Outage | Before | After |
|---|---|---|
| 30% stop 3 s before the close | 15.1 s, 92.3% | 10.6 s, 98.8% |
| A quarter stops 0.8 s after the close, and 5% are paused | 14.5 s, 92.0% (the traced run); another finished only after their return | 16.1 s, 92.2% |

So the case that was traced did not improve, and its cause is open. It was not traced again. There, members also pause and resume during the retry: two of the 27 guests started 4 and 7 s late.
Not built: offers to a guest that is announced late, and waits that grow with consecutive retries.
