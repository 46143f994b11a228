# When a session is admitted

## Problem

A member proves its input against the session's bands when it submits, so the [sharded engine](sharded-engine.md) fixes the history before the first input, at the admission.
Every session was admitted at its announcement. An organizer that announced a year of periods ahead thus kept the bands off for all of them, without breaking any rule.

Only the 256 unfinished sessions per organizer bounded the shares that holders store.

## Options

| Option | Verdict |
|---|---|
| Admit after the predecessor's result only | Concurrent sessions of a topic would take no input, and one open session would block its topic |
| Admit every session at its first input | Every first submission waits for a slot, and needs the chain's quorum as well as its shard's |
| Require requests of F + 1 members | The first submitters would time out, and the organizer's two colluders suffice anyway |
| **At once if the topic has no unfinished admitted session; otherwise on one member's signed request, or at the close** | Chosen |

In a series, each session is admitted when its predecessor ends, before anybody submits. Of the sessions that an organizer announces in any order, one per topic at a time is admitted without a request.

A request costs one signature, one flood and one slot. Members repeat it every second until the admission, because a neighbor may lack the announcement.
Voters check the signature, so a coordinator can ask only in its own name. Every member shows that name as `early_submitter` in the session's status.

## The size of open sessions

An organizer's unfinished sessions may have 2,000,000 separately opened sums. Its own node refuses a further announcement with 413, and voters admit no more of a cheating organizer.
A limit for the whole alliance would let one organizer block the others. The slots that sum at once have [their own limit](speed-summation.md#overload).

The vector's length would be the exact measure, but it depends on the history, which is unknown at the announcement. For 2,000 lanes, 1,000 members and no history:

| Session | Sums | Elements | Sessions within the limit |
|---|---|---|---|
| Mean | 2,000 | 8,683 | 256 |
| Mean and median | 10,000 | 16,683 | 200 |
| Price from curves | 26,000 | 168,683 | 76 |
| Both | 34,000 | 168,683 | 58 |

## What remains

- Without [`min_open_hours`](organizer-limits.md#the-series), one member can still fix an old history for a whole series, by submitting early to each session. It is named, but not stopped. A standing submission that matches a session does the same.
