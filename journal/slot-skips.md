# A chain whose voters have lost their disks

## Problem

A member that may have lost a vote abstains up to a slot that its witnesses name, or that it guesses. Testers of 0.5.0 found both ways in which that fails.
After a joint restore the guess is too low, so a quorum [repeated slots and session IDs](bugs/joint-restore-repeats-slots.md). Or over 3/8 abstain in the head, and [nothing ends that](bugs/lost-disks-stop-chain.md).

Two needs conflict. New sessions must run with a quorum, because somebody is always absent among 1,000. But an earlier session may have a result on any absent node, so only all nodes can show that it has none.

## Options

They were compared by argument. Only the last was built.

| Option | Verdict |
|---|---|
| All members confirm the head, and vote in it again | One absent member stops new sessions, and sequence numbers recur |
| Salt each announcement, and treat reused sequence numbers as forks | An organizer is blocked after 128 forks. Slot numbers still recur, so the intact node's older history can replace the newer one |
| Skip slots and sequence numbers within one chain | Catch-up, checkpoints, backfill and the archive all count sequences from 0 |
| A quorum signs a renewal outside the chain, and the old chain ends | It voids sessions whose shares are intact, and takes away the cancellation. It also needs its own exclusion against an amendment that is being decided |
| **Skip to an unused slot, and let the chain decide an ordinary renewal** | Chosen. The roster's proof, the seal, the summaries and the refusal of lost sessions stay as they are |

`protocol/chain/slot_skips.py` has the rules.

- **The threshold is `n - Q + 1` notices for one slot.** With `B + 1`, the cheaters and one lost disk could force a gap, and then withhold their confirmations. Now they need the `n / 8` lost disks with which they could stall the slot anyway.
  Notices that meant "up to this slot" were rejected, because cheaters could collect them over years.
- **A decision of a skipped slot is carried out** if any member has it. Dropping it would open the session twice.
- **A session without an admission is refused.** Admitting it again could omit inputs that were acknowledged under a forgotten admission. A session from before the upgrade is admitted, because its members still store their inputs.
- **A member without a bound withholds its vote for 15 s, not for good.** Otherwise 4 such members of 12 and one absence would stop an idle chain.

## Checks

`tests/model/engine/skip_model.py` has 3 honest members, a cheater that signs everything, and one restore of any members from backups of any age. It was written after the code, from the rules above.
It holds for a session (314,018 states) and for an amendment (755), and each of its 9 rules has a counterexample. It omits the timeout, repeated skips and sessions without an admission.

| Run | Result |
|---|---|
| Simulated restores of 9 to 16 members, with backups at random instants under load, random starts and a late intact node | All of 55 seeds recovered, with empty disks and restarts among them. No session had two answers, here or in the earlier runs |
| A staggered joint restore of 9 and of 40 node processes, from backups of different ages | Both refused the open session, and took inputs to a new one |
| From the joint start to a new result, simulated with 9 to 20 members and 2 or 3 absent | 2.2 to 3.4 s with backups of one instant, and 1.8 to 4.9 s with different ages. A plain restart takes 0.2 to 0.8 s |
| The same with 3 of 12 or 4 of 20 absent | No result, as after [a plain restart](bugs/joint-start-absence.md) |
| Node processes that 0.5.0 had stalled by an upgrade (16) or a joint restore (9) | Both recovered. The first finished its session with all inputs; the second refused it and announced it again |

## Mistakes

- 3 of the first 6 random runs stalled. Members that ended their check late took the resumption slot as their bound, and abstained in it. Others had two `LOST` answers and waited for the absent neighbor.
  A guess now never covers a resumption slot, and a jointly restored member waits for no further answer.
- With empty disks and restarts added, 3 of 60 runs stalled in the new chain. Members that started just after the renewal had no genesis records, and two of them and the absent member blocked a neighbor's check.
  Such a member now counts as complete once a write quorum has seen no earlier epoch of it, and corrects its answers.
- Seeing a slot's proposal and then its decision was taken as proof that the chain had moved after the restore. But a later backup can supply that decision. Only one that arrives through the slot's consensus counts now.
- A confirmation first listed only the unconsumed sessions, so [forgotten results were refused](bugs/late-announcement-refused.md).
- Taking the decisions from the installed rosters' proofs looked simpler than deciding those versions again. Their checkpoints name announcements that nobody has, for which every later manifest would wait.

## What a quorum cannot know

Take two runs with the same backups on a quorum. In run A nothing happens after the backups. In run B a period gets its result, or a roster version is decided. Then the quorum is restored, and the other members stay off.
The restored members have the same disks and messages in both runs. The absent ones are silent in both, for any length of time.

- **A period.** If a new session of that period finishes in A, it does so in B, and counts its members again. If none finishes in A, then one absent member stops all sessions after a joint restore, since any period may be the forgotten one.
  So no rule both lets a quorum continue and protects the period (K13).
- **A roster version.** New sessions in A run under version 1 or a successor of it. So they do in B, which has another successor with results of its own. No numbering avoids two branches, and one of them must be given up.
  That of the quorum cannot be, because it may have results by the time that a node returns. A prototype let the returning node discard a version whose slot the gap covers, as it discards a [rejected file](bugs/rejected-roster-file.md).
  All 12 members then had one version 2. But the forgotten result was unknown on all of them, including the only node that had it. That trades a node that is not ready for a lost result, so it was dropped.
  A merge would need a node that serves two versions with one number, and applies both branches' counted members and expulsions.

**Second reading (model-made).**

- **The period: it holds,** given that a quorum must continue without the absent members. The restored members cannot tell the runs apart. It is a choice of progress over safety, not an impossibility: the brief allows a delay.
  Waiting for every member would protect each period that an intact node knows, and costs all sessions until the last node has started or is expelled. Only the case in which all are restored has no remedy.
- **The roster version: it holds only in part.** Two branches cannot be avoided, for the same reason. But "one must be given up" is not proven: the last sentence names a merge, which is expensive and not impossible. This is a failed attempt, not a proof.

## Costs and limits

- After a gap, one absent or cheating member delays every earlier session, also an intact one. Only its return or its expulsion ends that. No rule can do better: that member looks the same with and without a result.
  Release 0.5.0 let the organizer cancel instead, which gave a session with such a result two answers, and released its locks.
- A slot that abstentions and absences block only together is [skipped after 120 s](bugs/absent-member-delays-recovery.md), if over a quarter abstain.
- The renewal's ID derives from its predecessor. If the roster directories are restored too, it can repeat a forgotten renewal, or fork from a forgotten amendment. So it [waits for the first announcement](bugs/renewal-forks-roster.md).
- A period whose result only absent members have can run again until one returns (K13). The restored members have the same state whether or not it has run, and a period is free text, so no date identifies it.
  A rule that protects it must therefore delay every new session until all members have started. Even that fails if all were restored, because people have seen the result. `tests/open_bugs/test_restores.py` has the case.
- A cheater that replays a slot's whole consensus to restored members, before they have a certificate, can end their notices.
- If no honest disk keeps a manifest, a cheater can [hold a result certificate](bugs/forgotten-result-certificate.md) for a session that the others refuse.
- File copies carry no mark, so their joint restore is still a restart.
- A session whose manifest is decided is outside the gap. Lost disks can stall its opening or its prices for good, and a restored quorum agrees on those prices again.
- A fork that 0.5.0 has already made, with two sessions under one sequence number, is not merged.
