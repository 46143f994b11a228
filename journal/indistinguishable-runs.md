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
| K14, with one or two records | Those members are honest | They cheat, to keep a rival out of a period | Believes three |
| K10: `grace_seconds` misses a request | The member is cut off just before its request | It is switched off, and has no request | Does not wait. Otherwise every session would take its whole grace period |

An inode number would expose a file copy, but not a snapshot, and not the copy's age. It would turn K1's first run, an ordinary move of all nodes, into a loss of every input.

## Faults whose fix costs too much

| Fault | The fix | Its cost |
|---|---|---|
| K4: a holder's copy from its last second | Await the witnesses before each acknowledgement | [Built: 2.8 times the frames](bugs/holder-backup-passes-as-current.md) |
| K15: a clone of a process votes twice | Witness each vote with its value, at 6 of 8 neighbors | Not built. Two sets of 5 can share only the 2 cheaters, and 6 lowers the tolerated absence from 30% to [about 20%](bugs/joint-start-absence.md). Each vote also takes another round |
| K50: a withdrawal needs 45 indexes | A smaller write quorum | Not built. The write and read quorums must add up to 81, so each index less adds one to every result's 36 |
