# Sessions whose holders have lost their disks

## Problem

A holder with a lost or old disk abstains in the sessions that were open ([rule 20](model-check.md#rules-for-the-engine)). With 29 of a shard's 64 indexes abstaining, no snapshot exists.
A restore of all nodes from backups did that at once, and single losses added up to it. The session stayed `delayed` and locked its period until its organizer cancelled it. Release 0.4.0 let members submit again.

## Options

They were compared by argument. Only the last was built.

| Option | Verdict |
|---|---|
| A holder catches up, and rejoins | Its shares are gone: they derive from a prekey that only its disk had. Interpolating them needs a private exchange with 36 others per sharing. Its registers also need [fault 2](model-check.md#faults-of-the-first-design) repaired: writers and verifiers would have to discard the answers of its earlier disk, and it would have to read 45 indexes to learn each promise. After a joint restore, nobody is left to read |
| Restored holders keep their tables | It revives a withdrawal that came after the backups |
| They start from empty tables | If only some were restored, an acknowledged input is lost silently |
| The chain admits the session again under its ID | Every acknowledgement becomes void, but the status stays `open`. A member that is off is then omitted from a result, although it was told that it could switch off |
| The holders tell the organizer, which cancels | It needs that organizer |
| **The holders flood signed abstentions, and a slot refuses the session** | Chosen. The refusal is final, visible to every member, and releases the locks. The organizer's node announces an open session again, as it does an overtaken one |

An abstention names a slot, not sessions, so each member keeps one per holder. A refusal before the manifest is safe while the chain does not fork, so no model changed.
Cheaters gain nothing: with 16 indexes they need 13 lost ones, and could then stall the session by not reporting. The history checker reports such a refusal if every shard has 36 intact, honest indexes.

## A result that the quorum has forgotten

A joint restore does fork the chain. Eleven of 12 nodes were restored from backups that preceded a result, and the twelfth started 20 s later.
The eleven had refused the session and announced it again, while the twelfth reported its result. A second result for the period could have revealed an input.

| Option | Verdict |
|---|---|
| Wait a fixed time before the refusal | It only moves the boundary |
| Only voters that know of a joint restore wait for everybody | With backups of different ages, most members see an ordinary old disk, because a neighbor's backup has a later record. File copies carry no mark at all |
| Never refuse automatically | Safe, but an organizer must cancel up to 40 sessions even if every node is running |
| Each member confirms a slot number | A member that has one result would confirm the number for another session of the same slot |
| **Every full member signs the set of sessions that it sees as lost and undecided** | Chosen. Until then the session is `delayed`, and its status names the missing members and what to check before a cancellation |

The price was that one absent or cheating member left the refusal to the organizer, which is the normal case among 1,000. Now [only a possible joint restore](bugs/absent-member-delays-recovery.md) waits for everybody.

## Backups of different ages

Every test restored backups of one instant. With different ages, a neighbor's later backup exposes most disks as old, and those members abstained only in the slots that this record covered.
In a session that was admitted after all backups, 9 of 12 holders then started from empty tables, which is the third option above. The session stayed `open` without its six acknowledged inputs, and did not finish after its close.
Now an old or empty disk whose witnesses were restored too abstains like an unverified one: in every session that precedes the first slot that it sees decided.

## A new session before an intact node returns

The confirmations delay only the sessions that the backups know. The restored quorum can run a new session at once, which reuses slot numbers and its organizer's sequence number.
An independent model tried 29 seeded restores with 1 to 3 intact nodes that start late. No session had two final answers. Every run without a new session in between ended as documented.

| The session that only the intact node knows | After a new session |
|---|---|
| Is open | The forked chain admits it again, after the first slot that its holders saw, so they do not abstain. It is refused for too few inputs, or stays `delayed` after its manifest, because the intact holder reports entries whose shares are gone |
| Has a result | If the new session has its sequence number, the inventories show equal counts. The restored nodes never fetch that result, so its period can run again, and the intact node never fetches the new one |

Release 0.5.0 had no fix. An announcement has no time or slot by which a holder could date it, and a quorum that waited for every node would never continue among 1,000.
[Skipped slots and a renewal](slot-skips.md) now separate the new sessions from the forgotten ones.

## Limits

- Inputs to the refused session must be submitted again, which the alert `not_counted` says. After a joint restore the standing submissions of that period stay paused, because a withdrawal may be lost.
- With 20 to 28 abstaining indexes a shard takes no input, and the session still ends with those that it has. Refusing there would let 16 cheating indexes and 4 lost ones void a session.
- Absent holders and replaced keys send no abstention, so a session waits if only they complete the 29.
- Disks that are lost after the manifest can still [stall the opening or the prices](failed-openings.md). A refusal could then contradict a result.
- If no honest node has kept a result that came after the backups, its period can run again, as in 0.4.0. Light members are not asked. The restored nodes also cannot wait for a session that was announced after their backups.

## Tests

`tests/faults/test_lost_sessions.py`: joint restores of 12 and 24 members, 6 of 12 disks lost in turn, an absent member, an intact node that starts up to 120 s late, backups of different ages, restarts between the losses, and false or forged signatures.

In 24 sweep seeds with `--excess-disks 5`, which exceeds the fault bound, one run refused two sessions as lost, and none had a wrong answer. Nine did not finish.
Of the two that were examined, one had lost 6 of 12 disks [in an undecided slot](bugs/lost-disks-stop-chain.md), and one lacked shares after its manifest.
