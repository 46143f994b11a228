# A cheaper dealing, more absence and more cheaters

**Superseded:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [shards.md](shards.md).

The last section has what was built and measured. The others are the design, which a model reviewed on paper before any of it ran. Their figures are
**simulated** on graphs, **computed**, or **estimated** from two measured kernels. At commit `4766afec`, `python benchmarks/absence_design.py --trials 10`
prints the counted shares, the shift risks and the kernel times.

## Problem

At degree 8, a session is refused with more than 12% of the members absent. With 5% of 900 members cheating at random, some dealer can
shift a sum undetected with probability 0.23. The targets are 25% absent with 99% of the live members counted, and 1e-4. The dealing must
also get cheaper: it sends about 58 vectors per member, and a batch of 40 sessions has vectors of 160,000 elements.

## Flaws in the first plan

The first plan kept degree 8. A liveness bitmap ordered the members, each took masks from earlier ones, a dealer could choose among nine
neighborhoods of holders, masks went into the proof's commitment, and 28 further members verified.

1. **Committed masks leave the lane masks open to a shift.** The proof would bind a lane mask's whole fingerprint, but only some groups are opened.
   An issuer with three cheating holders charges the error to a group that stays hidden. Issuers rotate, so the risk stays 0.23 over time.
2. **Committed masks need a new proof.** A response polynomial serves one challenge point, and each mask has its user's point. That takes a
   response per user or a general linear test, with a new argument for zero knowledge.
3. **Votes, not masks, are the limit.** A vote needs 5 live witnesses of 8. At 25% absent, 66.4% can vote against a quorum of 62.6%, and at 30%
   only 56.5%. Five percent of silent cheaters on top of 25% stop the session.
4. **Mixing and the audit were left out.** The live graph has `lambda_2` of 1.4 instead of 2.7 at 25% absent, and 11% of the vertices lack 5 signing
   neighbors, so each would need a whole vector as evidence.
5. **The bitmap is a second collection and broadcast,** whose author can split the members between two orders.
6. **A grace period at the coordinator does nothing.** A member that returns after its neighbors have dealt has no used mask.
7. **A more tolerant privacy rule lets a coordinator omit more,** unless voters object.

## Seed-replicated shares

A secret is the sum of the expansions of several seeds. Each holder has one *role*, and each seed is withheld from a *block* of roles. Every
pair of roles lies in a block, so two cheaters miss a seed. A certificate has one signer per role. The masked input is a shared pad plus one
public difference. [dealing.md](dealing.md) rejected shared seeds because holders could not check them; here each seed's holders expand it.

| Roles | Blocks | Signers per seed | Expansions by all holders, per secret |
|---|---|---|---|
| 5 | The 10 pairs | 3 | 30 |
| 7 | The 7 lines of the Fano plane | 4 | 28 |
| 10 | The 45 pairs | 8 | 360 |
| 13 | The 13 lines of the projective plane of order 3 | 9 | 117 |

An expansion of 160,000 elements takes 0.13 ms and a fingerprint 0.16 to 0.17 ms (medians of two runs on a shared host). With 5 roles that is an estimated 3.5 ms
and 128 KB per member and session, instead of 0.93 MB, which costs 28 ms at 30 ns a byte. Dealing before the close would then move only about 12 ms per batch, and is dropped.

The review changed the first version of this scheme:

- **Spare holders do not survive two cheaters and a lost disk,** because a cheating dealer sends them nothing. They also raise the chance of three
  cheating holders from 0.11% to 0.55%. Instead a holder leaves its seeds, encrypted to itself, with the other neighbors.
- **An entry's certificate no longer implies the dealing's,** so its signers verify that certificate.
- **Roles follow a fixed order and are stored.** Cheaters would win a race, and two roles at one cheater, plus a second cheater, give every seed.
- **One fingerprint per block covers all secrets** under the dealer's challenge. Openings are checked by hash alone.
- **Lane masks keep a salted hash per group,** but lose the blinding and fingerprint per group. Without the hashes, two liars outvote a seed's one honest holder.

## Options for absence and integrity

The risk is a union bound over the cheaters among 900 members. Counted shares are means of 10 graphs of 1,000 members, without failures during the session.

| Option | Live members counted at 25% / 30% / 35% absent | Shift at 5% / 10% cheating | Remark |
|---|---|---|---|
| Degree 8, 5 roles | No valid manifest | 0.23 / 1 | `lambda_2` is 1.4 at 25% |
| Degree 12, 5 roles | 99.7 / 99.2 / 97.7 | 0.79 / 1 | |
| Degree 16, 7 roles | 99.8 / 99.1 / 97.4 | 0.27 / 1 | |
| Degree 20, 10 roles | Not in the script | 6.3e-5 / 0.028 | Three times the expansions of 13 roles |
| Degree 24, 13 roles | 99.2 / 96.8 / 90.2 | 2.4e-5 / 0.021 | Too close to 99% |
| **Degree 26, 13 roles** | **99.8 / 99.0 / 95.9** | **5.3e-5 / 0.042** | At 35%, the quorum and the privacy rule are both marginal |
| Degree 32, 13 roles | 99.9 / 99.7 / 99.1 | 3.8e-4 / 0.23 | |
| Degree 8, Shamir of degree 8 among 18 of 32 two-hop members | Not simulated | 3.6e-5 / 0.051 | About 60 vectors, and still needs a new privacy rule and new witnesses |
| Degree 8, seeds at two-hop members | | | Three neighborhoods may hold 6 cheaters, which takes up to 1,000 seeds |
| Degree 8, one challenge for all members, and 8 of 16 verifiers | Not simulated | 7.5e-6 / 0.004 without lane masks | A global round before the proofs; flaw 1 remains |

## First choice, since rejected

Degree 26 with 13 roles, as the default from 64 members on. One threshold, 9 of 26, then protects the proof, the bindings, the openings, the audit and the lane
masks. The same neighbors are the rollback witnesses, and every seed has 7 honest signers. The privacy rule, the proof and the four rounds stay as they are.

Greedy subgraphs keep the other costs flat. Each member issues 6 masks, and the mask graph had `lambda_2` of at least 2.7 at 25% absent. Mixing runs on a subgraph of degree 8 of the
dealers, whose `lambda_2` stayed at 2.7 up to 35% absent. Broadcasts and two-hop links use a fixed subgraph of degree 8. A voter rejects an early proposal that omits a neighbor whose entry it has attested.

What it costs:

- **Degree 8 does not reach the targets.** An existing alliance has to raise its degree.
- **The assumption of two cheaters covers 26 neighbors.** The sum stays right with up to 8 of them, but privacy does not scale that way. With 5% cheating, 2.4% of the dealers have three
  cheating holders, against 0.55% with 8 Shamir holders. Such a member's input is exposed if it deals and is then excluded. A counted one is still hidden by the masks that it received.
  If that is unacceptable, the wide Shamir committee is the alternative that keeps degree 8.
- **Triangles.** The generator avoids triangles only from `8 * degree` members on, which is 208. Below that, neighbors share more than F neighbors,
  so the stronger form of promise 4, in which all other neighbors hand over their keys, does not hold. The promise itself does.
- **Time.** An estimated 10 ms per member and session more than with 5 roles, or 1.6 s in a burst of 40.
- The further goals of 35% absent and 1e-6 are missed.

## Second review: keep degree 8

A second model review rejects the choice above. At commit `4766afec`, `python -m benchmarks.absence_ring` prints the counted shares and risks of this section. They are simulated on graphs or computed, and the costs are estimates.

**Degree 26 weakens privacy and misses its own target.** The 5.3e-5 counts only cheating dealers. Nine cheaters next to any vertex, honest or not, can confirm a false audit row or lane opening,
which gives 1.3e-3. Ten signers of 26 give 9.4e-5 for that event alone. The same oversight let 3 signatures certify a lane opening at degree 8, which some neighborhood can forge in 99% of alliances; it stays at 5.

The review of the seed dealing also found that a lane opening's receipts must cover the table of block fingerprints. Otherwise one cheater sends each holder a table with the error in a block that this holder lacks.

### Absence

- **Ring masks.** About 60 disjoint neighborhoods form a ring, and each issues masks to the next. Today's masks stay. That adds 3.8 masks per member, or an estimated 1.5 ms per session.
- **Closure rule.** Three members each of two consecutive neighborhoods, joined by all nine masks, are the root. A member joins with masks to three accepted members of one neighborhood, one of whom is honest.
  The ring makes the accepted set large enough to spread over the ordinary edges. Any link of the ring can be the root, so no order or liveness bitmap is needed.
- **Guest dealings.** A member with fewer than 5 live neighbors deals to the neighborhood of a live neighbor, its host, and its value joins the host's vertex. It issues no mask, so all its secrets are opened and can be checked
  afterwards: the choice of a host adds no way to shift a sum. Its secrets stay in memory and its masks are bound to the process, so it needs no rollback witness.

Live members counted, as the mean of 100 graphs of 1,000 members:

| Absent | Sessions finished | Ring and closure rule | With guests | Members able to vote (Q is 62.6%) |
|---|---|---|---|---|
| A greedy maximal coalition | 100% | 100% | 100% | 84.5% |
| 15% | 100% | 97.9% | 100% | 83.2% |
| 20% | 100% | 94.4% | 99.99% | 75.5% |
| 25% | 100% | 88.7% | 99.84% | 66.5% |
| 20%, and 5% during the attempt | 100% | 94.3% | 99.53% | 66.5% |
| 27% | 53 to 55% | 84.3% | 98.0% | 62.6% |
| 30% | 0 | 65.1% | 79.6% | 56.5% |

At 25% absent, 40 members finish in 87% of the graphs. The mixing graph's `lambda_2` falls to 0.75, for which the planner takes about 41 rounds instead of 23.

| Rejected | Reason |
|---|---|
| A fixed public order with one root | The root neighborhood lacks three entries in about 1% of the sessions at 25% absent |
| Guests that also issue masks | Each has up to nine committees to try, and the shift risk is 0.80 |
| Guests that also use their neighbors' masks | 99.89% instead of 99.84%, but a restarted guest could disclose a mask that its earlier entry uses |
| Votes witnessed by any neighbor's neighborhood | A restart must hear 5 of 7 in all eight, which succeeds in about 11% of the cases at 25% absent |
| The spectral rule over two-hop masks | Each further neighborhood raises the threshold by 2. Not simulated |

### Integrity

No cheap mechanism reaches 1e-4. Someone has to check that a mask's two fingerprints belong to one vector, and whoever can do that from the seeds also learns them.

| Option | Shift at 5% of 900 | Obstacle |
|---|---|---|
| Today, and with ring masks and guests | 0.21 (0.23 as a union bound) | |
| The user of a mask checks both fingerprints | 0.21 | Three cheating holders are users too |
| Masks in the proof's commitment | 0.011 without lane masks | A new linear test; five cheaters still forge an audit row |
| Every secret dealt to 3 neighborhoods | 6.2e-6 for the dealing alone | Two public offset vectors per mask, or 1,000 seeds |
| Degree 26 with blocks that hide a seed from 3 holders | 1.3e-3 or more | Exposure is 0.28%, but a degree-8 placement can still fill the wider committee |
| One challenge for all members, 11 of 24 verifiers for proofs and audit rows, and lane masks dealt to 3 neighborhoods | About 1e-5 | One more global round, and 0.3 to 0.5 MB per member and session |

The last row keeps privacy in the model, because its verifiers see only public data. It also closes flaw 1, since only the few candidates pay for offset vectors. It is the design to build for integrity, after the absence mechanisms.

## What was built

The ring, the closure rule and guests are in the product. The integrity design is not: the shift risk stays at 0.21. The arguments are model-made.

### Changes to the design

| Design | Built | Why |
|---|---|---|
| Ring masks in every instance | Only in a retry, like guests | Above 10% absent the guests need a retry anyway, and below that the spectral root suffices. A first attempt keeps its 8 masks |
| The spectral rule or the closure rule | One rule: a root of either kind, and its closure | A spectral core grows back to every pruned member with three edges. Every planned manifest is then maximal, so a voter can tell whether an omission was needless |
| Guests register with their holders ahead of time | Three small rounds among neighbors, at the start of a retry | Idle probes need 4 to 6 s to mark a neighbor down, so a registration would miss the failures just before a close. In a first attempt the rounds would be a barrier over three hops |
| Mask items keyed by kind and user | One mask per ordered pair, and a list of extra users in the header | A ring issuer that is also a neighbor needs no second mask, and a guest has its own ID |
| A nonce in the offers, and secrets in memory only | The nonce is part of the guest ID | The ordinary dealer, holder, records, backups and opening then work on guests unchanged |
| Guests are in S | They are leaves outside S | Nothing relies on a guest's masks, so the rule for one is local, and mixing and audit see no change |

### Flaws found in the design

- **A user listed twice shifts the sum.** With a variable list of users, a dealer could list one twice. The user adds one mask, and the opening takes both as used. Holders reject such a header.
- **The waiver of objections was too narrow.** An entry with three used masks can still be outside the closure, if its issuers are. A voter therefore counts only masks from entries of the manifest.
- **Objections can be provoked.** A cheater can use a dealing that has no certificate, or certify two entries. An honest coordinator then omits it, and its neighbors object. Four `uncancelled-masks` cheaters
  among 40 members failed three views that way, which took 25 s. A waiver for entries with an unlisted dealing was rejected: a coordinator could omit an issuer with all its users at the price of one omission.
  A voter now asks the neighbor for those certificates, and objects only if it gets them. A cheater that shows real certificates only to its neighbors still provokes objections. A waiver from the fourth view bounded the delay,
  but let a cheating coordinator of that view omit down to Q. [omissions.md](omissions.md) has its replacement.
- **The coordinator cannot wait for guests,** because it cannot know them. Their hosts hold back their own reports.

### The clock was the obstacle

Live members counted at 25% absent, in the simulator, as each cause was removed:

| State | 120 members | 1,000 members | Cause |
|---|---|---|---|
| Ring only, in effect | 88 to 92% | | A member with 4 absent neighbors stalls its clock for 3 s, so it still took them for live and chose no host |
| Hosts chosen by suspicion | 98 to 100% | 98.4% | Its neighbors remembered it as late, and did not wait for its choice |
| Only suspicion ends a wait, and a round ends after 0.25 s without the suspected | 100% | 98.8 to 98.9% | With 2 live neighbors a round took 15 s. Such members missed the retry, and their neighbors lost a holder |
| Such a member follows three members of a live neighbor's neighborhood | | 99.7 to 100% | The last result also came after 3 to 4 virtual seconds instead of 46 |

The same stall had made one session on 1,000 real nodes take 5.4 s instead of 4.1. The first guess, that a late member ran a second grace period, was wrong: one member had four absent neighbors, and did not abstain.

### Grace period

A member that misses the offers has no masks, so its neighbors must wait, and theirs for them. Until the period ends, a neighbor that went down recently counts as up, and no excluding timeout starts.
F + 1 notices of neighbors end the period of a member that started late. Without them it would wait for an absent neighbor until the others had excluded it.

One member paused for 1 s at the close, and 5% for longer (`python -m benchmarks.absence_tolerance --members 100 --absent 0.05 --brief-pause 1 --grace 0 1 1.2 2`, as in commit `36aaf29`):

| Grace in seconds | 0 | 1 | 1.2 | 2 |
|---|---|---|---|---|
| Simulator: sessions of 5 that counted it | 0 | 5 | 5 | 5 |
| Simulator: virtual seconds to the last result, median and most | 1.3, 1.3 | 1.2, 1.7 | 1.4, 1.7 | 2.2, 2.2 |
| Processes: sessions of 6 that counted it | 3 | 6 | 6 | 6 |

The time without a grace period is that of the paused member, which fetches the result. The processes ran on an overloaded host, so their times say nothing, and load stretched the timeouts.
The default is 1.2 s, because 1 s leaves no margin for a pause that begins just after the close. The first version waited 1.5 s from the start of each instance, which cost a burst on 1,000 nodes 1.3 s.
It now runs from the arrival of the close, so it overlaps the seal and the compilation, and a second pass or a retry has none.

Waiting only for members that left recently spares small alliances and long outages. It does not help the burst benchmark, where three members pause every second.

### A restart with three neighbors off

Five answers of eight include two of the five witnesses of any record, so only two cheaters could hide a rollback. That is accepted for taking a submission, which stays on the node.
Dealing and voting still need the sixth answer: the three absent neighbors may be the only honest ones that saw the member act.
