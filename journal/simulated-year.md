# A simulated year of roster changes

## Problem

Random runs over 140 versions lost no input. The faults appeared only once members had left, keys had changed or days had passed, and no test had all three.

## The run

`python -m tests.protocol.amendments.test_simulated_year DAY_COUNT SEED INTERVAL_DAYS`. CI runs 14 days with a session each day.

| Part | Choice |
|---|---|
| Members | 16 full ones. 4 are expelled or suspended, and replaced. 3 are off at night and on weekends |
| Changes | One light member joins and one leaves each day. A key is rotated or replaced every week, or every second week with weekly sessions |
| Sessions | Open for up to 5 days beyond the interval. Every fifth repeats a period. Each day one member submits, corrects or withdraws. They close at night |
| Checks | Every request is acknowledged while the shards have write quorums. Each `input_state` follows it. A result counts exactly the acknowledged inputs, has their exact mean, is equal on all members, and survives a restart of all. Nobody counts twice for a period, and nobody is accused |
| Not covered | Inputs of light members, the node's admission of links, standing rules, the real store, and timers on the monotonic clock |

| Days, seed, interval | Versions, chains | Outcome |
|---|---|---|
| 70, 5, 1 | 155, 85 | Passed |
| 365, 3, 7 | 449, 84 | Passed, before the check of `input_state` was added |
| 365, 2, 7 and 365, 4, 7 | | Failed on days 311 and 269: a replaced key did not get an open session within 120 s |

## What it showed

- **A replaced key [never reached a session](bugs/replaced-key-old-session.md) that was over 32 versions old.** It probably caused those two failures, but that is not confirmed.
  With the fix, both seeds were stopped for lack of time, without a failure, after about 260 and 230 days. Seed 4 then had a session that was 60 versions old, because the run closes none that lacks a write quorum at night.
- **Three errors of the harness.** Three lanes repeat an earlier submission by chance. Three absent members, an expelled one and a replaced key leave a shard of 16 members without a write quorum, so 503 is correct. One check did not wait for an announcement.
- **The skip of sessions without write quorums weakened CI's run.** It omitted 5 of 93 steps that pass, among them a close. Only the longer runs skip now.
- **A retired engine was polled after every event.** It now leaves `EngineSet.polled_engines` until it has a job.
- **Retired engines still cost.** With a chain a day, a simulated day took 2 s of CPU at first, 5 s with 35 engines and 10 s with 70. In a profile with 63 engines, a third of it passed lost links to each engine, and a seventh started engines.
  So the year has weekly sessions. One with daily sessions would take hours.

## Left open

| Fault | What a fix needs |
|---|---|
| Start time and memory grow with the versions (K90) | [Most of it](roster-growth.md#a-year-of-versions) derives each roster. The watcher, the lineage and the node's session lookups all hold every version, so lazy engines alone gain little. Not attempted |
| A member that changes between light and full cannot change its earlier inputs (TC4) | Of three designs, the second is now [built for a member that becomes full](bugs/promoted-light-member.md). Keeping the old key valid for earlier sessions undoes [the refusal of replaced keys](bugs/replaced-key-connects.md). The new key in the old directory needs two TLS certificates under one subject, and a manual step. A light engine inside the node, over its own links, needs no step, but a second route for each owner's request; a demoted member needs the reverse |
| A deferral needs a quorum that is in both versions (K61) | A removed member cannot see the later chain, so the agenda would have to carry its certificates. That changes a safety rule, and `linked_model`. Not attempted |
