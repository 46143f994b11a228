# Security review of seed dealings, batches and guests

**Superseded:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [sharded-review.md](sharded-review.md).

A model review, by a model that wrote none of the code under review. It is not an independent audit. It follows [the first review](security-review.md).

## Scope and method

Read line by line: `protocol/dealing`, the contribution, opening, lane opening, audit and certification phases, consensus, the manifest with the closure and
guest rules, cancellations, `instance`, the batch runner, the registry, history, the rollback detector, all kernels in `crypto/`, the mixing kernels, and the packing of
protected vectors. Each argument in docs/security.md was derived again for the code as written. No paper was reopened.

Not read: the fetching and scheduling of mixing states, which the audit does not trust, blame, view changes, the transport, and the circuits of exact sessions.

## Findings

Each of 1 to 5 was reproduced by a test that failed before its fix.

| | Severity | Finding | Fix |
|---|---|---|---|
| 1 | High | **A member voted twice in one view.** An organizer closes a session into batch 1 for one member and into batch 0 for the rest. When the member fetched the outcome, it erased its votes and lock in the undecided instance of batch 1. A later close into batch 1 restarted that instance, and the member signed a second value in view 0. With a maximal coalition, one or two such members allow both a manifest and a refusal, so a pass could be opened twice. Only the double vote was reproduced | The member abandons the instance: it erases the dealings and keeps the votes, also across a restart |
| 2 | Medium | **Two sessions without noise.** A member that had lost its disk supported a second claim to be the first session, if the close and outcome of the real one were withheld from it. Its witnesses had told it which batches it had forgotten, but the rule looked only at the new batch | Such an instance involves every batch from 0 on, so the member abstains |
| 3 | Low | After finding 1's split, the member kept the finished session as the batch's composition and was excluded from the next one. If it learned the result from another batch's instance, its own instance ran for ever | Abandoning clears the composition and the seal. A session ends only in its own batch or by its outcome |
| 4 | Low | The issuer commitment omitted the order of ring users and guests. A cheating issuer could choose among up to 24 masks after the user's challenge | It covers them |
| 5 | Low | A guest could send a role to its host, which stored it and raised a `ValueError` | Only holders accept a role |
| 6 | Hardening | The instance ID had 192 bits of the composition's digest. An organizer chooses both compositions, so a collision takes 2^96 steps | The whole digest, for 8 more bytes per frame |

Options for finding 1:

| Option | Why not |
|---|---|
| Never vote in an abandoned instance again | Up to `n - Q` honest members can be made to abandon it. One silent cheater then blocks an honest organizer's later batch with that number |
| Keep the instance running until it has a result | It may never get one, and holds its memory and the fast clock until then |

The kept records are a vote, a lock and a view number. They stay until the batch number is used.

## What held

- **An unwitnessed entry request.** Two requests can differ only if one disclosed a mask without its issuer's certificate. Only the process that created the dealing
  sends such a request, after witnessing. A disk that has it unwitnessed is older than the start record of any later process, and fails the check.
- **Backups at 4 holders.** At most 2 of them cheat, and a copy is encrypted to its owner. A backup is not acknowledged, which docs/security.md states as a limit.
- **The keystream.** Each seed is the key of one stream with a fixed nonce, and is otherwise only hashed. A seed of another length cannot match a hash that an honest holder has checked.
- **Blinding.** A mask is fingerprinted under the issuer's and the user's challenge. Its 16 blinding elements absorb both, and the input's own absorb the rest. Lane tables cover opened positions only.
- **The fingerprint kernel.** A sum below `p * 2^32` plus two products stays below 2^64, and one conditional subtraction restores the bound.
- **The merged proof.** Each output of an empty session gets its own constraint, and padding lanes are zero in every statement. The parameters have 100.6 bits for all six shapes tried, up to 2^22 elements.
- **Sums do not wrap.** For 300 random sets of summands and 5 to 4,096 members, every combination of extreme values decoded exactly.
- **Cluster heads and group sums** handle only the opened values, which any auditor could already request.
- **The closure rule and guests.** No edge counts across two groups, and a guest issues no mask.

## Runs

| Run | Result |
|---|---|
| 1,095 tests of `crypto`, `protocol`, `cheaters` and `privacy` with `NUMBA_BOUNDSCHECK=1` | No access out of bounds. The setting did not reach the SIMD loads and stores, so they now honor it. A load past the end of a slice raised `IndexError` as a control. The gather in `hash_rows` clamps its row and stays unchecked |
| `benchmarks.disabled_checks` on `engine`, `sessions`, `instance`, `certification` and the rollback detector | 27 of 34 checks detected. The other 7 were correct, and have tests now. Two guard safety: that a fetched instance result is for this instance, and has the certified sessions |
| 39 seeds of 12 members and 5 sessions, with split closes, cancellations, restarts, and old or empty disks on 2 members | No second decision, opening, result or vote. Many split sessions stayed delayed. No voter cheated, so this run is weak evidence |

## Left as it is

- A member whose disk check is abandoned, because several neighbors lost their records too, abstains only in the batches that it knows of by then. That is beyond the fault bound.
- A guest's dealing is not witnessed. After a rollback to before its submission, it learns of the lock on the topic and period only from the outcome.
- An organizer can delay its own session for good with two closes. Releasing the members would need a certificate across batches.

## Later review: shorter waits, changed tests, founding, earlier results and webhooks

By another model that wrote none of the code.

### Why live members are excluded

Runs with 1,000 nodes, 5% paused and 2% cheating excluded 0 to 5 live honest members per instance. The suspects were the remembered `late_members`
and the disclosure of a mask after 2 ticks. The simulator confirmed neither. It ran consecutive sessions under the benchmark's pause schedule, with the same seeds for both waits.

| Members, paused, cheaters | Wait for a certificate | Sessions | Exclusions of live members | Of those, with under 4 faulty neighbors | Healthy pairs with one mask used | With none |
|---|---|---|---|---|---|---|
| 300, 5%, 8 | 2 ticks | 31 | 6 | 0 | | |
| 300, 5%, 8 | 18 ticks | 30 | 5 | 0 | | |
| 80, 10%, 3 | 2 ticks | 38 | 1 | 0 | 736 of 7,754 | 0 |
| 80, 10%, 3 | 18 ticks | 35 | 1 | 0 | 0 of 7,243 | 4 |

The runs had a time limit, so their counts differ. The 13 exclusions repeat about 5 neighborhoods, and the simulator has no shared CPU. These runs
preceded the rule that waits for a certificate that gives the only edge.

A member with 4 of 8 neighbors paused or withholding abstains, and "had no certified contribution". In a constructed case, one of the 4 resumed 0.5 to 3 s after
the close. The member then certified an entry, but its other neighbors had dealt without it, so it was "omitted for the privacy rule". The two causes are one.
Its probability is 0.04% if 5% of the members are unavailable, and 0.22% at 8%, which is about the share that is paused at some time in a dealing of 10 s.
Counting these members needs guests in a first attempt, or a retry.

### Findings

| Severity | Finding | State |
|---|---|---|
| Low | Cheaters that use and issue no masks are omitted for the privacy rule, and over 1% of those force a retry. With 3 of 60, every session took two instances and 0.9 s instead of 0.25 s | Stated as a limit. The coordinator cannot tell them from the victims of a mass pause |
| Low | A mask that is used in one direction only protects its issuer against `F` cheaters, but not against all its other neighbors together | Stated in promise 4 |
| Low | Any 3 cheaters can name the same members in `stalled_sources`, since a source need not be near its reporter. Each names at most 8, and the manifest has room for 1,024 | Left: it only moves heads |
| Low | The ID of a roster omits its approvals, and `fetch-earlier` verifies them only for version 1. A neighbor can supply a later version with false approvals, which the node stores and exports. Its members, policy and graph are pinned, so no outcome can be forged | [Fixed](bugs/fetched-roster-approvals.md) |
| Low | A neighbor's false list raises the count of unavailable results, and the time at which a fetched result finished is its listers' claim | Left |
| Test | The test that a holder signs only durable roles passed without the wait, because its holder got only spare roles | Replaced, and it fails without the wait |

### What held

- **Restarts and guests.** A restarted process never discloses a mask for lateness. A guest binds no user, so it awaits every certificate, as does the user of a ring mask.
- **The token bucket** is never more than one interval ahead, so a cheating organizer's closes delay a seal by at most 4 s.
- **Founding.** The drafter can try drafts offline to choose the committee. A second graph needs 22 cheaters among its 64, which per draft of 1,000 members has a probability
  of 3e-15 with 5% cheating, 3e-8 with 10% and 0.05 with 25%. Trying graphs offline needs 43, or 2e-13 with 25%. At 10%, random placement already exceeds the fault bound in most rosters.
  Each `--replace` by the signers gives the assembler one more graph.
- **Webhooks.** An event has the session's names, status, deadline and reason. The secret only keys an HMAC, redirects are not followed, and errors omit the URL.

### Changed fault tests

Compared by assertion with the first release. Restored: an oversized mixing state after the manifest, the bounds for 10 ticks under false load, and that slow members
cost no mask under the full timeout. These remain different:

| Test | Reason |
|---|---|
| Slow members at the default wait keep every edge, not every mask | The wait of 2 ticks |
| One false load report delays an idle timeout for at least 2.5 s, not 6 s | Unconfirmed load has less credit |
| A restarted member deals once, instead of abstaining | It resumes from its records |
| A false seed hash excludes its dealer, which was counted | Holders check the hashes before they sign |
| Only the violations that honest members see must name exactly the lying issuer and holder | What a liar observes is not a promise |
| The offline check of a decision has no test | That function is gone. The tests of forged outcomes cover the result's certificate |
| Progress is demanded only for an honest organizer's sessions | The runs now have cheating organizers |
