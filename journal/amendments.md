# Roster changes as entries of the chain

## Problem

Each roster version had its own chain, and every operator installed its file by hand. Only a member's own locks spanned versions, so a lost disk or a replaced key could count it twice. An expelled member's later input counted, and no version's engine ever stopped.
An association changes its members daily while sessions stay open for weeks, and most changes concern light members.

## Options

They were compared by argument. Only the last was built.

| Option | Gain | Cost |
|---|---|---|
| One chain whose head moves to the newest version. Older versions only hold, open and certify | One order of all manifests, as in `period_model` | The newest voters need each open session's roster, snapshots and terms, which a new member lacks. Stores of earlier releases have one chain per version, so the second mechanism is needed anyway. An offline amendment abandons every open session, with its acknowledged inputs |
| Linked chains, where a period waits for its oldest open session | Nothing to order | A rival's open session blocks the period for weeks |
| Linked chains, with a Merkle tree of the counted members in each value | A certified record | A write on the path of every manifest, and an import of every old outcome. A hidden fork would make voters disagree on the seal that expels its organizer |
| **Linked chains, with summaries and deferrals** | A session has one deciding chain for life. Its version's stall ends nothing | One engine per version with an open session. The record is attested by neighbors, not certified |

## Design

`protocol/lineage/__init__.py` has the safety argument, and `chain/amendment_rules.py` the agenda items.

- **A version that keeps the voters continues the chain.** That covers light members and addresses. It has no engine, witnesses or timers, and sessions keep the chain's first `roster_version`.
- **A renewal** is a version without changes, which seals the chain. The first announcement after changes of light members waits for one, because an engine's registers and layouts have the members of its first version. Sealing at every such change would cost an engine per join.
- **Any other version seals it.** The seal *reserves* the announced sessions that are not admitted yet, so they keep their IDs. Voters refuse a seal that omits one which they have known for 5 s. After a failed proposal, the seal omits those that arrived over 1 s after its approval and are under 2.5 s old, so a stream of announcements cannot block it.
- **A seal is proposed 1 s after its approval,** and organizers hold new announcements meanwhile. One that is still overtaken is refused, and its organizer's node announces it again.
- **A summary** lists a superseded chain's sessions with their periods and counted members. It derives from outcomes of any release. `opened_count` in each value shows a member that it lacks none of this release.
- **A deferral** lets a newer session go before an open one of its period. It costs one slot of the older chain, and only then.
- **Expelled members** are dropped by the manifests after that version's slot. A suspension is meant for absent members, so their acknowledged inputs count.
- **A key's generation** is the version that introduced it. With a replaced key, a member fetches the earlier rosters and runs a `WriterEngine`, which only writes, closes and cancels.
- **A chain retires** when its member has every outcome. It deletes its prekeys, and answers lagging peers without timers. Open sessions of an expelled organizer are refused after 7 days.
- **A file is a candidate** until a seal names it or F + 1 members of one neighborhood have installed it. Installing every certified file at once would let the holder of an abandoned one race a proposal and split the alliance.

### Offline amendments

The first rules made an approver leave the old chain for good, and abandoned its sessions. With the released commands, an approval that is never assembled would then stop the alliance, and a slow seal would lose acknowledged inputs.
Now the old chain keeps its sessions, and ends them if its quorum returns. After 15 s without a seal, a member summarizes it as far as it knows it, with every unfinished session pending.
From then on it admits no session there whose period a later chain has. This is weaker than `handover_model`, which needs no overlap of the two quorums.

## Where to attack

| Assumption | If it fails |
|---|---|
| After an offline amendment, the quorums of the two chains share an honest member with an intact disk | The old chain can admit a session that the new one has overlooked. A member that also lacks its own lock is counted twice |
| A summary reaches F + 1 neighbors of a new member within 30 s, if anybody has it | With 2F + 1 answers that lack it, the member votes without it. Waiting instead would stop a chain for good once a summary is lost. A double count needs a quorum of such voters |
| A summary of a chain from before release 0.3.0 comes from a member that had caught up, or waited for 15 s with an intact disk | It can omit a session, which no checkpoint has |
| A voter learns of an expulsion within 5 s | A coordinator can count the member in a chain before the one that decided it |
| No operator installs a file while the chain decides another version | That node runs a fork. It is not ready, and must be repaired by hand |

## Limits

- A deferral, and the deferred session's manifest, need a quorum of members that are in both versions. Otherwise the newer session waits until the older one has closed or is cancelled.
- A member with 4 absent neighbors makes no standing submission in a new chain until one returns. A new or restarted member needs 6 neighbors, as at any start.
- A stolen key stays valid for older sessions until the new key writes there. Links and [tunnels](bugs/replaced-key-connects.md) refuse it. It can also close its sessions, or incriminate itself and so block the member's inputs in that version.
- A cheating coordinator can omit an unadmitted session under 5 s old from its seal. Its organizer announces it again, with a new ID.
- A summary shows every later member who was counted for which period digest, also without `share_earlier_results`.
- A replaced key cannot request the admission of an older session that awaits its predecessor's result.
- A retired engine stays in memory, and the scheduler polls it.

## Measurements

`python -m tests.protocol.amendments.measure_costs`: 12 simulated members with links of up to 5 ms, after 10 amendments.

| Versions | Idle frames per member and second | From proposal to readiness, s |
|---|---|---|
| Only the first | 6.4 | |
| Light members, during one open session | 4.7 | 0.24 |
| New chains, each with an open session | 53.1 | 1.26 |
| New chains, retired | 5.9 | 1.26 |

A retired chain adds about 5 ms of CPU to a start, and [more](roster-growth.md#a-year-of-versions) with a large roster. A session took 0.082 s from close to result, and 0.078 to 0.082 s at 16 moments around a seal.

`python -m tests.protocol.amendments.test_fault_runs 0 39` runs 16 members through three amendments, with crashes, a quarter absent or two cheating coordinators. No seed lost an input or counted a member twice. Two stalled, because their organizer had 4 absent neighbors, and pass since that is fixed. Seeds 0 to 14 were repeated after renewals were added.

`linked_model` holds on 4 sessions in 3 chains (84,209 states), with arbitrarily outdated summaries. Each of its 9 mutations counts the member twice. It omits offline amendments and `allow_repeat`.

## Mistakes

- The time of an expulsion was first noted at the vote, so its 5 s never passed, and no voter insisted on it.
- After a failed proposal, the seal first omitted every session under 2.5 s old. One invalid proposal thus made the next, honest coordinator void a session that was announced 0.4 s before the approval.
- The first fault run with a quarter absent showed that a new chain loses every member with 4 absent neighbors as a voter and holder. A write quorum of any witness group now confirms [the first process](bugs/joint-start-absence.md).
- Letting that process hand over again gave two votes in the existing test of copies: its record waited for a group's first check, which ended in a later epoch. A handover now counts only in its own epoch.
- Members refuse a rotated key as soon as they decide the rotation, so its owner could miss the decision for good. It now also dials with the pending key.
- An expected failure of 0.4.0, with one of three earlier neighbors down, was taken as fixed. It passed only if the nodes' start took over 15 s, so that the summary had spread before the failure.
  The test now waits for the summary, and the earlier failure is an expected failure again. Refusing is safe there: without the summary, the neighbors' answers are the only guard against a double count.

## What remains of the earlier mechanisms

The chain no longer depends on `node/lookups`. The period lookup still spares a member an input that would be dropped, guards standing submissions against a lost withdrawal, and is the only guard against a second count where a summary is lost.
Late sessions and endorsements in `roster_transition` apply only after a file. Both could go if summaries listed withdrawals, and a file waited for its seal.
