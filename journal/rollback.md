# Detecting a lost or old disk

**Superseded in part:** the epochs of [fencing.md](fencing.md) replaced the step of the counter at each start.
After a start of everybody, this check tolerates less absence than a running alliance does. [No check by the neighbors can reach a quarter](bugs/joint-start-absence.md).

## Problem

A member that forgets a vote can vote twice, and one that forgets its entry can disclose other seeds in a second one.

## Options

| Option | Why not |
|---|---|
| Abstain in all running sessions after any restart | If all nodes are killed at once, nobody votes again |
| One witnessed marker per session | Misses a backup taken between joining and voting |
| A counter at `degree - F` neighbors, ask 2F + 1 at start | With 7% of members down, 1.5% could not deal or vote; the target is 0.5% |
| A counter at 2F + 1 neighbors, ask `degree - F` at start | Chosen. The sets still share F + 1 members, and the stricter threshold falls on the rare event |

The record also holds the highest session number per organizer in which the member has acted. That answers "which sessions may I have joined?"
without a clock: all up to that number.

## Two things that the first design missed

- **An empty disk looks like a new member.** If a missing record meant "may have forgotten", no network could ever start. `init` and
  `cluster up` therefore write genesis records, and `node run` never does.
- **Members that lose their disks together wait for each other forever,** since none can vouch for the others. A neighbor now answers
  "I lost my records". If too few others remain, the member catches up on announcements and abstains in all of them.

## Prepare votes without a witness round

At first every vote waited for its own record: a local commit, a hop, the neighbors' commits and a hop back. Now a member
*reserves* a view on entering it, and the reservation is witnessed while the leader collects reports. The reservation of
view 0 shares the dealing's record.

Take any disk that passes the check at start. Its counter is at least the last witnessed one, and writes commit in order, so
it holds every witnessed reservation and lock, or later ones. A disk that fails the check never votes in the session.

| Rule | Why it holds after a restart |
|---|---|
| One prepare vote per view | A vote leaves only after its view's reservation is witnessed. A new process treats the stored view as spent, and can only repeat a vote that it finds stored |
| No commit vote after a prepare vote in a later view | The stored view is at least that of every prepare vote sent, and a new process casts no commit vote below it |
| No prepare vote against the lock of a commit vote | A commit vote still waits until its lock is witnessed. A lock that is lost had no commit vote |

The price is that a restarted member has no prepare vote in its current view. It moves to the next view when the proposal
arrives, and if many have restarted, the others follow them without a timeout.

Two ways to drop the commit vote's round as well failed on paper:

- **Treating a witnessed prepare vote as a lock.** If all members restart after voting for a manifest that cannot be
  certified, they stay locked on it.
- **Asking the neighbors for their locks at start.** They can lock after answering, by which time the member has voted in a
  later view.

## Pipelined records

With one record in flight, a commit vote in a burst first waited for another session's record. Each local commit now sends
its own, and an acknowledgement covers all lower counters. A disk can then be several counters ahead of the witnesses. Every
start therefore raises the counter by 10^6, and has that witnessed before it records any action.

## Cost

Two witnessed records per session, each a round trip and a commit at every neighbor. Only that of the commit vote is on the
critical path.
