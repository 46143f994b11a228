# Security review of seed dealings, batches and guests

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
