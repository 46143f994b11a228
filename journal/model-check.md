# Model check of the sharded engine

## Problem

The planned engine shares an input at submission. A member deals `x + m` to its home [shard](shards.md), and an issuer deals `m` to its mask shard. A group of 8 verifiers certifies the entry after 36 receipts, and 45 holders register it.
At the close the holders freeze and report, a snapshot merges 36 reports, the chain decides a manifest of snapshots, and any 36 holders of each shard open the sum.

Of a shard's 64 share indexes 16 may cheat. So 45 and 36 share exactly one honest index, and two sets of 36 share none: one forgotten answer can lose an acknowledged input.
The design was therefore searched exhaustively on small instances before the engine was built. The models and the review are model-made.

**The quorums are sound and each is minimal. The first design was not sound:** it needs the repairs below, and the bound of 16 must also cover undetected rollbacks.

## Faults of the first design

They were found by reading, except number 15, which came from the review of `protocol/register`. The search confirms each with a counterexample, and shows that the repairs hold together. It found no further one.

| | Counterexample | Rule |
|---|---|---|
| 1 | A holder answers `Registered`, is restored from a backup, passes the disk check because that write was not witnessed, and reports nothing. With 16 cheaters the input is omitted | 2, 19 |
| 2 | A holder loses its disk and catches up from all others, before they have the entry. Its old `Registered` then completes the quorum. A new key, or the witnesses of a newer roster version, also make an empty disk look valid | 20 |
| 3 | A session is announced and inputs are acknowledged. An amendment then fixes a lower last sequence number for its organizer, which voids the session | 31 |
| 4 | A withdrawal with version 5 reaches only a cheater, and times out. After a restore, input 1 is acknowledged. The cheater reports the withdrawal, which wins | 7 |
| 5 | A withdrawal after a restore has the same header as an earlier one, so recorded answers acknowledge it, and the input between them counts | 7 |
| 6 | Version 5 is pending. After a restore, version 1 reaches the only refusing holder by repair, which then acknowledges it because it is in its table. Version 5 counts | 14 |
| 7 | A call times out, a later one is acknowledged, and the first then completes its first phase in the background | 6 |
| 8 | A pending version is shown a higher one, and answers "superseded". The higher one is abandoned, and the lower counts. Likewise a call answers "closed" for its second attempt, and its first counts | 10 |
| 9 | A stolen key signs the highest version number, and the member's new key can never write | 4 |
| 10 | A proposer withholds the certificate of a reported correction, the signers skip that entry, and the acknowledged input is gone too. If they reject the report instead, revoking a key invalidates all honest reports | 22, 23 |
| 11 | A dealer names exchange keys that 28 holders do not have. They can neither derive a share nor prove fraud, so one absent holder blocks a final manifest | 12 |
| 12 | Lane masks may be shared after the close, but a frozen holder gave no receipts | 15 |
| 13 | The old chain still has a quorum after an offline amendment, or the amendment starts from a stale checkpoint. Both chains count the period | 35, 36 |
| 14 | A session of 0.4.0 is closed as soon as its successor exists, and freezes before the stored inputs are shared. Or a standing submission replaces a migrated input or withdrawal | 40, 41 |
| 15 | A manual request is abandoned after its promises, which then block the migrated input. Neither counts | 40 |

## Rules for the engine

Quorums count share indexes. † marks a rule that rests on an argument alone. The others have mutations in the model that their heading names.

### Assumptions

1. † Each share index is one position in one group, and each group lies in a neighborhood of the session's roster version. Then at most 16 indexes cheat, however the groups overlap.
   That must hold until the session's outcome: a stolen key of that version still counts as cheating after it is replaced. For privacy it [counts afterwards](prekeys.md#limits) only if its holder had no prekey.
2. Over a session's lifetime, the indexes that cheat, **lose a write undetected, or run as two copies** are at most 16 together.

### Writer (`register_model`)

3. The quorums are 36 receipts, 45 `Registered`, 36 reports and 36 opened shares. They do not shrink when members leave.
4. Versions are ordered by (rank, key generation, number, digest). The ranks are standing < migrated < manual. A register belongs to a stable member ID.
5. Only a live call goes above a shown version, and then repeats both phases with new secrets. A background retry resends the same entry.
6. The first phase ends with its call. Without 36 receipts by then, the writer never sends `Certify`. † With the stored certificate of rule 10 in that place, a repeat of the request may continue the first phase, but never the second (`repeat_model`).
7. A withdrawal has both phases and a fresh nonce. Its certificate is a second, different signature of the member, made only after 36 receipts.
8. A withdrawal is written even if this disk shows no input (`migration_model`). † The same holds for a repeated input, and a disk that may be old must read 36 holders before it shows `none` or `committed`.
9. † The sessions of one header have one rank. If it is manual, each has a live call that began before the attempt.
10. Once any attempt of a call has sent `Certify` or signed its withdrawal, the call gets no definite failure: it is pending. "Superseded" needs a higher version with 45 `Registered`.
    † "Closed" needs the signed close, or 17 frozen indexes.
    † The engine encrypts each verifier's signature for the writer, so the writer's stored certificate takes the place of `Certify` here, as the second signature does in rule 7.

36 receipts suffice although they can miss a pending version. Its 20 honest promises meet every write quorum, so no lower version can be acknowledged afterwards. Refusing in the first phase only saves work.

### Verifier and repair (`repair_model`, `period_model`)

11. A verifier checks the member's home shard in the session's own roster version. It durably stores the offset of each index without a receipt before it signs. A certificate has 6 signatures.
12. It checks each such offset against the commitment, and that its exchange key is the holder's for this session. Holders keep those secrets until the outcome. † That key is a signed [prekey](prekeys.md) or the roster's.
13. A fraud proof makes the holders disclose that sharing. † They keep what they need for that, and the byte budget, which is per key generation, never blocks the repair of an entry in a snapshot.. A holder without a share [decodes 36 blinded ones](lost-shares.md) with equal commitments

### Holder (`register_model`, `storage_model`, `batch_model`, `close_model`)

14. A holder keeps a *promise*, the highest version that it has accepted or learned, and an *entry*, the highest certified one. Both only rise. It answers `Registered` only for its entry, and only if that is not below its promise,
    also for a duplicate and after repair. A refusal shows the promise.
15. The freeze fixes the entries. A frozen holder still acknowledges those, repairs shares and gives receipts for lane masks. † It forwards the close, or an organizer could close one shard early.
16. `Registered` is counted per session. A frozen session of a header blocks no other.
17. Shares of all versions stay until the outcome or a higher [floor](version-floors.md) (`floor_model`), and a header until the last outcome of its sessions. A finished session is never reopened.
18. No answer leaves before its write is synced, not even the answer to a duplicate. † Recovery syncs the log that it reads.
19. The witnesses store the holder's first answer in a session before it leaves, and its freeze before the report. † They get all other writes in the background.
20. A holder whose disk fails the check never again answers or reports in a session that it may have joined, even after catching up. A new key never does so in sessions of earlier versions, and a session keeps the witnesses of its own version.
    † Such a holder may still repair and open.

### Close (`close_model`, `period_model`)

21. A snapshot's signer checks 36 reports of distinct indexes, each bound to the session and the shard. No row of the snapshot is lower than in any of them.
22. Every row of a snapshot has a certificate. A row is never skipped: the proposer leaves out a report that it cannot prove, as a whole.
23. A valid entry stays valid, whatever amendment or fraud proof follows. Members are dropped only in the manifest.
24. The signer derives the lists for the mask shards itself. † It stores them and the snapshot's entries durably before it signs.
25. A manifest has one snapshot of every shard.
26. A holder opens only after the manifest is final.
27. It adds exactly the snapshot's versions, not its own entries, and sends nothing while it lacks one share.

### Chain and amendments (`period_model`, `linked_model`, `handover_model`)

The engine has [linked chains](amendments.md) in place of the single log of `period_model`. `handover_model` checks a stricter offline amendment than was built.

28. Each voter has the counted record, with a summary of every earlier chain, and recomputes the dropped members. It waits for a pending session of the period, unless that is deferred behind its own. † A dropped member leaves the mask lists too, and the minimum turnout applies afterwards.
29. The record uses stable member IDs, survives amendments, and applies between the sessions of one manifest. A refused session records nobody.
30. The record starts with the members that earlier releases counted.
31. **The chain admits an announcement before any holder gives a receipt for it.** This replaces the last sequence numbers in an amendment.
32. A sealed chain admits only the sessions that its seal has reserved. Any other is void, and has no inputs.
33. A session keeps the home shards of its version.
34. A session's manifest comes in a later slot than its admission.
35. † After an offline amendment, a member that has no seal summarizes the old chain itself, with every unfinished session as pending.
36. † It then admits no session there that a later chain may have overlooked. The quorums of the two chains must share an honest member with an intact disk.
37. The new chain opens no session of the old one, and the period of each pending one waits.

### Upgrade (`successor_model`, `migration_model`)

38. The votes and locks of 0.4.0 stay binding: the new engine continues the same slots.
39. The decision that admits a successor needs the old session unconsumed, and consumes it. It does so in the chain of that session's own roster version, since 0.4.0 has one chain per version.
    † The engine's successor is [the ordinary admission](upgrade.md#the-upgrade-to-shards). It consumes the session for 0.4.0, which can neither decode that decision nor pass its slot.
40. After the old disk check, a node writes its stored input, or its stored withdrawal, at the migrated rank. It finishes that before it begins a manual attempt in the session.
41. A successor freezes only after the members have migrated, or after a timeout for absent ones, even if it is closed already. † [A barrier among neighbors](upgrade.md#waiting-for-the-migration) detects that.
    A member that has not upgraded is awaited too, and the timeout ends the wait for one that never does.

## Options for a holder's rollback

| Option | Verdict |
|---|---|
| Check the disk before the report, as first planned | Unsound: the check sees only witnessed writes |
| Catch up from the shard at each start | Unsound: fault 2 |
| Witness every answer | Safe for any number of rollbacks (checked). It adds about 2,000 frames to the 400 of an entry: 2 phases, 64 holders, 8 witnesses, both ways |
| A write quorum of 46 | Covers one index more, and tolerates one absent index fewer |
| **Witness the first answer and the freeze, and the rest in the background** | Chosen. An empty disk is always detected. An old one is missed only if the holder stopped before its witnesses had the lost writes, and then counts toward the 16 |

## Limits that remain

- **36 live holders do not always suffice.** A holder without a receipt needs one of the entry's signers, of which only 4 may be honest. If the dealer cheated, 20 of the 36 that gave receipts must be live and honest until the repair has run.
  So an opening survives 28 absent or cheating indexes with honest dealers, but only 16 otherwise. Beyond that the session waits.
- **An acknowledged input is not counted** if its session is refused, or its version never regains a quorum, or if its member is expelled or already counted for the period.
- **An abandoned call blocks lower versions.** A pending one then stays pending until the outcome, and standing submissions to that session are refused.
- **After a start of everybody,** a holder needs 6 of its 8 neighbors for the disk check. With a quarter absent, about 33 of 64 indexes then report (computed), which is too few. Votes have [the same limit](fencing.md#a-start-of-everybody).

## Instances

`python -m tests.model.engine.instances [--large] [PATTERN]` prints the state counts and every counterexample. Without `--large` it takes 2 CPU-minutes, and the tests run the same.
Besides safety, it checks that honest steps alone lead from every reachable state to a goal: an acknowledgement, an opening or a decision.

| Indexes | Cheating | Threshold | Read | Write | Two reads share an honest index |
|---|---|---|---|---|---|
| 3 | 1 | 1 | 2 | 3 | No. A write needs the cheater, so this size checks no progress |
| 4 | 1 | 2 | 3 | 3 | Yes |
| 5 | 1 | 2 | 3 | 4 | No |
| 8 | 2 | 3 | 5 | 6 | No |
| 64 | 16 | 20 | 36 | 45 | No |

In each, a read and a write share exactly one honest index. All of these searches are complete and hold:

| Model | States in the tests | States with `--large` (40 CPU-minutes on a busy host) |
|---|---|---|
| `register_model` | 5 indexes, 2 calls, freeze: 47,850<br>5 indexes, 2 calls, copies: 14,410<br>4 indexes, 2 calls, retry: 3,858<br>4 indexes, 3 calls: 24,722<br>5 indexes, automatic writers: 41,480<br>5 indexes, stolen key: 7,730 | 8 indexes, 2 calls, copies: 93,803<br>5 indexes, 2 calls, copies, freeze: 176,172<br>5 indexes, 2 calls, copies, retry: 397,524<br>4 indexes, 2 calls, freeze, retry: 27,146<br>5 indexes, 3 calls: 219,756<br>4 indexes, 3 calls, copies: 634,550 |
| `storage_model` | 3 indexes, 1 call: 13,284<br>3 indexes, 1 call, every answer witnessed: 38,781 | 3 indexes, 1 call, a rollback instead of the cheater: 3,313,017<br>3 indexes, 2 calls: 763,826<br>4 indexes, 1 call: 370,140 |
| `batch_model` | 5 indexes, 2 sessions: 6,874 | 5 indexes, 3 sessions: 1,078,371 |
| `close_model` | 4 indexes: 31,252 | 5 indexes: 1,636,107 |
| `repair_model`, at 64 indexes | 16 cheaters, 12 failures: 1,508<br>28 failures: 3,364<br>cheating dealer, 16 cheaters: 1,740<br>cheating dealer, 16 failures: 29,580 |  |
| `period_model` | 3 sessions, 2 amendments: 51,369 |  |
| `linked_model` | 4 sessions in 3 chains: 84,209<br>4 sessions in 2 chains: 15,194 |  |
| `handover_model` | 4 members, 3 slots: 11,621 | 5 members, 4 slots: 231,545 |
| `successor_model` | 4 members, 4 slots: 10,556 | 5 members, 5 slots: 204,156 |
| `migration_model` | 196 |  |
| `denial_model` | 31,151 |  |

Each of 84 mutations removes one rule and gives the expected violation. So do 14 exceeded bounds: each quorum one smaller, one cheater more, one rollback more and one failure more.

## Abstractions, and what is not covered

- The nine models are separate, and each takes the others' results as given. Their composition, and the step to 64 indexes, are arguments.
- One member writes. Cheaters answer anything, but forge no signature. Honest holders are interchangeable and have one index each.
- A cheating member's equivocation appears as overlapping calls with any versions, and as two certified entries at the close.
- Witnesses are correct. A slot's consensus is one witnessed vote, or an atomic log. A group's check is that of one honest signer.
- No algebra: fingerprints, proofs, privacy beyond "one snapshot is opened", mixing and the stages of lane opening are outside. A false polynomial is a count of shares.
- No clocks, budgets or light members. Progress means that a path exists, not that timers find it. For offline amendments and successors, it only means that some run opens a session.
- The period and migration models are close to their rules. They show that the rules fit together, and little more.
- Not modelled: finishing a slot that is locked on a manifest of 0.4.0. The new engine must decide that value although it cannot open it, and then [end its sessions](upgrade.md#ending-a-half-opened-session).

## The production register

`test_register_conformance.py` compares `Holder` with the model on every disk that three versions can produce. It also runs writers, holders and the snapshot check in lockstep with 1,000 random paths of the model.
It detected each of 13 faults that were planted in `protocol/register`. A model-made review reproduced five real ones: fault 15, and these four, which are fixed.

- A member's second withdrawal deleted the certificate that an honest proposal needed.
- A new key on the same disk inherited the version number that a stolen key had driven to the maximum.
- 16 liars and 13 abstaining holders gave "closed" for an open session.
- A retry answered "over budget" while the call's first attempt counted.

## Wrong guesses

- *The key generation should come first in a version.* A standing submission under a new key then replaces an acknowledged withdrawal.
- *A holder stops counting as rolled back once its disk is found empty.* The first storage model assumed that, and the search lost an input with two successive rollbacks and no cheater. The first one's report was still valid, so rule 2 spans the session.
