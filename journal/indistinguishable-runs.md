# Open faults that no rule removes

Each row names two runs that the deciding nodes cannot tell apart, and that need different answers. Each fault keeps its expected failure.

| Fault | One run | The other, with the same disks and frames | What the product does |
|---|---|---|---|
| K1: a joint restore of file copies revives a withdrawn input | All nodes stop, are copied, and start from the copies. Every input must count | The originals run in between, and acknowledge a withdrawal. That input must not count | Counts it. `node backup` marks its copies, and their joint restore refuses the session in both runs |
| K2: the upgrade from a copy of 0.1.0 or 0.2.0 | The copy is current | A withdrawal followed it. Those releases stored it only on the member's disk | Trusts a store, and distrusts a recognizable backup |
| K2: a backup of 0.1.0 passes as a store | The backup is restored | A node that was restored from it has run, and has written nothing that shows that | Trusts it |
| K5: a late upgrade omits an input | The member upgrades after the bound | It never does, or cheats | [Waits 10 minutes](bugs/late-upgrade-omits-input.md) |
| K85: an absent member delays an interrupted session | It has published the result | It has not | [Waits until it is expelled](bugs/departed-member-blocks-interrupted-session.md) |
| K14: a period counts a member twice | Every record of the older chain is lost, and it had counted the period | It had not | Counts it. The alternative refuses every period for good |
| K14, with one or two records | Those members are honest | They cheat, to keep a rival out of a period | Believed three. [One outcome now suffices](bugs/sole-holder-of-an-outcome.md) |
| K10: `grace_seconds` misses a request | The member is cut off just before its request | It is switched off, and has no request | Does not wait. Otherwise every session would take its whole grace period |

An inode number would expose a file copy, but not a snapshot, and not the copy's age. It would turn K1's first run, an ordinary move of all nodes, into a loss of every input.

## Faults whose fix costs too much

| Fault | The fix | Its cost |
|---|---|---|
| K4: a holder's copy from its last second | Await the witnesses before each acknowledgement | [Built: 2.8 times the frames](bugs/holder-backup-passes-as-current.md) |
| K15: a clone of a process votes twice | Witness each vote with its value, at 6 of 8 neighbors | Not built. Two sets of 5 can share only the 2 cheaters, and 6 lowers the tolerated absence from 30% to [about 20%](bugs/joint-start-absence.md). Each vote also takes another round |
| K50: a withdrawal needs 45 indexes | A smaller write quorum | Not built. The write and read quorums must add up to 81, so each index less adds one to every result's 36 |

## Second reading (model-made)

A second model checked that each pair of runs looks the same, and that no answer is right in both.

| Row | Verdict |
|---|---|
| K1 | **Holds.** With snapshots the first run is a plain restart, so refusing in both is no option. Only state outside the disks, such as a hardware counter, could tell them apart |
| K2, a copy | **Holds.** Trusting revives a withdrawal in one run, and distrusting loses an acknowledged input in the other |
| K2, a backup of 0.1.0 | **Holds** only as a case of the row above. Its two runs need different answers only if the first backup is outdated |
| K5 | **Holds only because progress is promised** with absent members. Waiting for an upgrade or an expulsion, as for K85, is safe in all three runs. It would let one cheater block every migrated session until a vote. The 10 minutes are a choice |
| K85, the delay | **Holds for a refusal, not for the session.** The old release's result is right in both runs, and its opening needs only a quorum. So this is [a cost](interrupted-periods.md). The expulsion as first built [allowed two answers](bugs/expulsion-refuses-a-taken-outcome.md) |
| K14, no record | **Holds** if the outcomes are lost too. The expected failure deletes only the summaries and the older roster, and keeps certified outcomes on every disk, so it does not show this pair. The alternative need refuse only members that may have been in the lost version |
| K14, one or two records | **Does not hold.** An outcome has a quorum's certificate and lists the counted members, so one honest holder can prove them and no cheater can. The runs look the same only because summaries are [attested, not certified](amendments.md). What remains is a sole holder that is absent |
| K14, a version that keeps its quorum after an amendment with files | **Not argued** here |
| K10 | **Not an impossibility.** Waiting for the whole grace period is right in both runs, and costs at most 20 s in sessions that ask for it. The request was never acknowledged, so nothing confirmed is lost |
| K4 | The need for an awaited record **holds**. The factor 2.8 is that of one prototype, not a lower bound, and its median latency rose by only 18% |
| K15 | The arithmetic **holds**: two sets of 6 among 8 share 4. The cost is an estimate, and nothing was built |
| K50 | **Holds:** 64 + 16 + 1 = 81. A withdrawal has no shares, but must still meet every report quorum in an honest index |
