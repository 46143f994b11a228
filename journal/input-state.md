# What a member sees of a shared input

## Problem

An input is [shared at its submission](sharded-engine.md), so a request takes several round trips, and can fail or stay pending. The member's disk then no longer says what counts.
About 20 tests of the node, the command line and the dashboard failed on that engine at first. These decisions come from the ones that showed a fault in the product, and from reading.

## Which version was counted

A correction that is pending at the close may or may not be in the snapshot. The contribution report needs the counted input, and the exposure budget should be charged for that one alone.

| Option | Verdict |
|---|---|
| A version per member in the outcome | 8 KB per outcome at 1,000 members and 80 KB at 10,000, on every node and for good |
| Fetch the snapshot's version list, and check it against the manifest | Nothing new is stored. But holders delete their lists 3 round trips after the outcome, and a member that was off has no manifest, which is the usual case for a pending request |
| **Holders retain 8 bytes per counted member, and 17 share indexes answer** | Chosen. 1.3 KB per session on a holder at 1,000 members, for its last 1,024 sums. Only a member with an ambiguous input asks |

The member keeps the stored input of its last committed version and of up to 7 pending ones. At the outcome it first takes the safe state, with no stored input and a charge for two, and the answer undoes that.
After 10 queries in 17 minutes it stays there. The same happens if a copy of the node wrote the counted version.

## Standing submissions

Three tests closed a session as soon as every node showed `has_input`, as a script for 0.4.0 would, and lost up to 4 of 10 inputs. So while an automatic call runs, `has_input` and `GET .../input` show the input before it.
A manual request shows at once, because its caller waits for the answer.

Awaiting the commit inside the automation's pass was rejected: the sessions of a pass would no longer share an entry, and one shard without a quorum would block all topics.
Instead the export's record has the digest of the stored input. A later pass that finds another one, because the call was undone, submits again. A failed call repeats its error for 60 s, which also makes it a warning.

## The turnout

The organizer's poll counted a member that had submitted and switched off as unreachable, and that is now allowed. For a silent member, 3 of one group of its home shard now confirm the input.
Asking only the holders would be cheaper, but they lag behind an acknowledgement by up to 19 indexes, and `unreachable_count` is a released field.

## Absence in the participation report

No step waits for a member, so no result says who was absent, and the report was always empty. Counting `no input` as an absence named every live member that submits nothing.
The signers of the result's certificate alone are no evidence either: the collector stops at a quorum, so live members would be named at random. [The report](alerts.md#the-report) combines both.

## Period locks after a lost disk

The node accepted an input for a period in which another open session held its lost one, and the chain then dropped it as a repeat. A first submission now compares the period's other sessions with their registers.
It answers 503 until those are read, and 409 if one has an input. Nothing is stored for a session whose register is unknown, so no provisional lock needs releasing.

## No answer before its sync

Checked by reading. `Receipt`, `RegisterReply`, a verifier's `Signature`, the `OffsetRequest` that lets a verifier delete an offset, and `SnapshotSignature` leave through `call_when_durable`, also for duplicates.
A report waits for its witnesses, whose record follows the commit of the freeze. Opening the store syncs what it has read. The API waits for a commit both before and after the verdict.
`RegisterAnswer` does not wait, because an entry that the reader does not know is registered again before it shows as committed. Killing processes cannot test this, since the page cache survives; the simulator's power loss does.

## Cost on slow uplinks

Each of 9 members holds 28 share indexes. With uplinks of 20 Mbit/s, a protected price session of 2,000 lanes takes 14 s to submit one member after the other, and about 9 s if all submit at once. These are wall times on a busy host.
So several such sessions submitted together would exceed the 20 s of a request (not run).
