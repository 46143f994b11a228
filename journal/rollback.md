# Detecting a lost or old disk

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

## Cost

Three witnessed batches per session (start, prepare, commit), each a round trip and a commit at every neighbor. A single session makes about 31
commits per node; in a burst they merge into 7 to 8 per session.
