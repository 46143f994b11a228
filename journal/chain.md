# One chain of slots

**Superseded in part:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [sharded-engine.md](sharded-engine.md).

Supersedes "Who fixes the batch" in [batches.md](batches.md), and the mechanism of [cancellation.md](cancellation.md).

## The problem

Release 0.2.0 could give one session two certified results, with no cheater. A member fetched one outcome of a batch, deleted that session's progress, restarted,
derived another instance ID, and then skipped a manifest that it had voted for. Keeping the progress fixed that trace in 9 lines.

The cause remained. Each member derived a batch's composition from the closes, seals, histories and progress that it happened to have. A commit proves only that
`Q - B` honest members share a composition, and finishing needs `Q`. Six reproduced stalls and one bypass of the input minimum had that one root. Seals, turns,
abandoning and skipping had each been added to patch one of them.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Patch each stall | Four mechanisms had already interacted into a double result | No |
| A consensus on the composition, then another on the manifest | Two more certificates in sequence, an estimated 0.4 s of a 5 s goal | No |
| A proposer announces the composition without a vote, and the manifest commits it | One flood, which replaces the seal's. A cheating proposer can cost one retry | Chosen |

## Decisions inside it

**A manifest carries the checkpoint after it.** The first draft carried the one before, and applying a decision then needed every announcement, to know which sessions
had too few inputs. With the resulting state inside the value, voters do that work once, and catching up is one fetch and one signature check.

**Consumed sessions are ranges of sequence numbers.** A set of IDs grows by 5 MB a year. A watermark with a list of holes breaks on upgrade, where every old session is a hole.
Ranges need one entry per unfinished session at most. Two announcements with one number (an organizer that lost its disk) do not fit a range. The second runs only once the
voters have the first one's outcome, and is then listed by ID.

**The history is checked, not derived.** The plan was to record result certificates on the chain, and to derive each history from those. But the proposer decides what to record,
so it could still omit the newest result, and voters would need a rule such as "I have had this result for 5 s" anyway. With that rule the record adds nothing, and it would cost
a map from topics to results in every checkpoint. So the composition names the history. A voter refuses one that is older than what it had at the announcement or has had for 5 s.

**The slot's consensus is separate from the instance.** In 0.2.0 a member with another composition could not verify a prepare certificate's evidence, so it could not lock.
Evidence is now verified from the manifest alone, and without the verifier's own certificates, so that every member reaches the same verdict. Slot and instance are two
endpoints with two IDs, which removed the list of message types that crossed compositions.

**Refusals have their own certificate,** collected by the slot. They need no layout, and a stuck opening does not block them.

**A long grace period is a deferral.** The coordinator leaves the session masked if the slot began within the period and a member without an entry was recently up. Waiting inside the
instance applied the period only to neighbors of the absent member, so about half of the members that returned in time were excluded. A deferral repeats the dealing, at most every 30 s.

## Wrong guesses

- *Dealing is harmless, so validate the composition only at the vote.* It is not: an owner may withdraw between the dealing and the close. Freezing proposed sessions fixed that,
  but let a proposer lock a rival's late submitters out just before a deadline. Members now deal only on sessions that they know to be closed. A member with a slow clock follows three neighbors.
- *Any known cancellation can ride on any manifest.* A model's review stalled the chain for 9 views and 200 s: the organizer sent each coordinator a fresh announcement and its cancellation, which no voter knew.
  Cancellations outside the composition now wait 1 s and ride only on the first view, and voters repeat a validation that lacked a session.
- *A lock of the old protocol can stay a local flag.* A member that lost its disk after the upgrade would have voted for a half-opened session again. Inventories now spread the flag.
- *A history's ID identifies it.* In the second before a history is written, it counted as present under every topic. A proposer could name it for a new topic, and the decision then
  named a history that no restarted member could load. A model's review found this stall; the lookup now compares the topic.

## What it costs

- A coordinator may propose a retry in its own view, so a cheating one can waste one dealing, or discard a counted set that it dislikes. It learns nothing from that, and no refusal comes closer.
- If more than `n - Q` members lose their disks during one slot, the chain stops until the roster is amended. Before, only that batch stopped.
- Slots deal one at a time. Signatures that were shared between concurrent dealings no longer gain anything.
