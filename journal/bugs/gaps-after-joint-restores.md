# Smaller faults of the recovery from a joint restore

A model that tested [the slot skips](../slot-skips.md) before their release found VC1 to VC4. The test for the duplicate announcement exposed the third row.
The tests of the first four rows are in `tests/protocol/amendments/test_joint_restores.py`.

| Symptom | Cause | Fix |
|---|---|---|
| A node that was off between its confirmation and the refusal raised no alert and repeated no announcement (VC1) | The confirmed IDs were only in memory | One key per session, until it ends |
| Every reader rejected the export of a format 1 roster's renewal (VC2) | The renewal keeps its format, which forbade a `decision` | Format 1 may have one. It is no part of the ID, and is verified as in format 2 |
| A restored node that was off when the intact one returned never got the forgotten results | It had retired the chain, and a retired engine starts silently | With a gap, it sends its inventory at each start, which dials that version's neighbors |
| After a second restore, a lost session was announced again although its replacement had a result (VC4) | Only the newest chain was searched for the replacement | All later chains are searched |
| The log blamed a second node with the member's key (VC4) | A late witness showed a record from before the restore | The message names both causes. The record does not tell them apart, and both need the restart |

**Cost.** One stored key per confirmed session, and one inventory per start of a retired chain with a gap. Release 0.5.0 rejects a format 1 roster file with a `decision`.

## The duplicate announcement, again

The search for a replacement sees only what the organizer's node has fetched, and waited for a fixed 5 s. It now also waits for up to 120 s while any neighbor lists more of its announcements in a later chain with a gap.
`test_lost_session_with_a_finished_replacement_is_not_announced_again` fails without that. A replacement that has reached no neighbor within the 5 s still gets a duplicate, which the members' locks reject.
That is the [forgotten period](../slot-skips.md#what-a-quorum-cannot-know) again: its node may just as well have stopped after its confirmation.

The second confirmation of an admitted session is [gone](absent-member-delays-recovery.md). VC3 is open too, and has [its own entry](shares-lost-after-manifest.md). The tester also noted that a light member sees no reason for such a delay. That is by design: gateways pass on only a refusal's reason, because others can mention their own inputs.
