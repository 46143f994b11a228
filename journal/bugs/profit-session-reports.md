# Profit sessions reported a wrong or no final state

**Found by** models that tested 0.5.0 and its successor (TB8, K16, TA2, TB10, U3, U12, K23).

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| TB8 | `done` with the starting prices | A pass below `contributor_threshold` had a result without sums, which the search read as 0 | The chain refuses such a pass, and the organizer waits for that number. The specification, and what 0.5.0 stored, are unchanged |
| K16 | A `stopped` session resumed | An open attempt under another roster version could override the refusals. Any closed one made it `running` | A stop awaits the attempts that the node knew before it, and ignores later ones. No node answers either |
| TA2 | A reinstated member stayed `stalled` | It had no pass of the version that suspended it | Reading the report fetches them. Neighbors serve a pass to any active member that it names, as they do to an absent one |
| TB10 | A fetched session never became `stopped` | `fetch-earlier` skipped refusals | It includes those of later passes |
| U3 | "Safe to switch off" between the passes | `pending_inputs` had only unconfirmed requests | It also has the sessions whose passes this node must announce or answer |
| U12 | A preferred price shown as a cost | The stored input is that price | The comparison and the contribution say so |
| K23 | A concave function was accepted | Only its gradient was evaluated | A submission compares it with chords along each lane and 17 joint directions. No finite check proves convexity |

**Tests.** `tests/node/test_profit_reports.py`, on node processes, `tests/node/test_pass_order.py` and `tests/statistics/test_fleet_functions.py`.

**Cost.** A pass needs `contributor_threshold` answers. A report that lacks passes asks 8 neighbors at each reading. A function runs twice as often at its submission.

## Left open

- **K16 on a lagging node.** Two roster versions have no certified order, so either a late cancellation revokes `done`, or a result overrides `stopped`. The second now needs a node that learns of the stop before an announcement
  that three quarters of the members have already answered. Storing the stop would make that node disagree with the others for good.
- **K77.** A threshold needs each lane's number of answering members. Opening it in every pass shows an absent member's lanes, which [the design](../linked-costs.md) avoids, and the holders cannot compare a shared number.
  The public bound, the first count minus all absent members, is below 5 on every lane with under 50 carriers if 45 of 900 are absent. Freezing those leaves the first pass's prices, which lose 23% of the profit against 2.9%. Neither was built.
- **K59, light members.** Counting only full members toward a pass's minimum is a small change. But lanes with one full member would then be common, and K77 would show its preferred price on each.
- **K59, the organizer,** and **K23, the liars,** were not tried again. [The review](../profit-review.md) and [the design](../linked-costs.md#not-reached) have the failed options.
