# Regressions that the released fault tests found in the sharded engine

The tests of earlier bug fixes were run on the [sharded engine](../sharded-engine.md). Each either passed, was ported, or tested only the dealing after the close.

| Fault | Cause | Repair |
|---|---|---|
| A restore of all nodes from `node backup` revived a withdrawn input | Restored witnesses let a member vote, and the holders took that as a confirmation of their registers | A holder whose disk is unverified abstains in the sessions that were open in its backup |
| After a lost disk, a second session of a period acknowledged an input that its manifest would drop | Only an outcome or a decision restored the lock | The period is locked while an unfinished session may count the lost input |
| An organizer with over 128 closed sessions delayed all others | The agenda took sessions in the order of their announcements | Organizers take turns |
| A close took 3 to 4 s instead of 0.2 s, and announcements were fetched twice, with 9 members on 20 Mbit/s | About 50 lane masks were dealt for an admitted session of 50,000 lanes instead of about 12, 557 MB in all | The dealers now wait for slow uploads: 13 dealings and 165 MB. With 40 sessions of 2,000 lanes, announcements are still fetched twice. Smaller chunks during the close did not help |

## A restore of all nodes

Release 0.4.0 discarded the restored inputs and let members submit again. Holders cannot do the same: if only some of them are restored, erasing their entries silently loses acknowledged inputs.
So they abstain. The session is then [refused and announced again](../lost-sessions.md). A holder that was frozen in its backup has lost nothing, and continues.

## Promises that changed

- `grace_seconds` first delayed every freeze, by up to 20 s. It now [awaits only pending requests](../engine-review.md#the-grace-period).
- A withdrawal needs a write quorum of holders, instead of 5 neighbors. Without that, its period stays locked until the session ends.
- Lost disks add up over a session's lifetime. Once 20 of a shard's 64 indexes abstain it takes no input, and with 29 the session is refused.

## Later ports

Six tests were first deleted with the old engine, although their faults could recur. None of the ports found a fault.

| Test | Port |
|---|---|
| `doctor` names a running node with a stale roster | That node now installs the version once a peer runs it, so the test checks both states |
| A new member submits with all neighbors down | It needs a write quorum, so it runs on 40 simulated members, and the period lookup has a test of its own |
| A member without the first roster version submits with 3 to 5 neighbors down | 5 down, of 20 nodes. Release 0.4.0 failed with 4 and 5 |
| An endorsed session readmits the witnesses of a withdrawal | The withdrawal needs the suspended holders |
| A first input awaits the guest check of an earlier version | It awaits that version's register |
| A proposer cannot choose an earlier format | Nor can the coordinator of an admission |

The fault load's test had been changed to accept any number of scheduled sessions, because its client chose a new `closes_at` when it repeated an announcement. Another document is another session, so that hid no fault of the product.
But it would also have accepted two sessions for one document. The client now repeats its document, and the count is exact again.
