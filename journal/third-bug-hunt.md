# Independent tests before release 0.6.0

All testers and reviewers were models that had not written the code that they tested. The README lists what is open.

## Commit a355a9e7

Three testers had up to an hour each, and a fourth ran [1,000 nodes](release-0.6.0-full-size.md). None saw a wrong sum, a changed stored result or a revived withdrawal.

| Part | Finds | What held |
|---|---|---|
| The record against the promises | YA1, YA6: inputs were not resubmitted. YA2: a lost session is not announced again. YA3: a late backup contradicts a refusal. YA4: a stall after a joint restore. YA5: an emptied node could not withdraw | 396 exact sums, 398 protected means and 9,554 result reads, in 3 load runs and 52 recovery sequences |
| Operator's tools and upgrades | YB1, YB2, YB4: sessions awaited members that could not sign. YB3: a salvage lost the repeat filter. YB5: an upgrade omitted acknowledged inputs | Upgrades from all five releases on 12, 16 and 40 nodes. 8 rolling upgrades with 10,690 requests, of which one input was lost, apparently through YB5 |
| Clients, limits and long times | YC1 is YA1. YC2, YC6: exposure budgets. YC4, YC5: a light member's list needed founders. YC3, YC7: false statements | Nine accelerated months with 126 roster versions and 1,533 acknowledged requests. 94 restores of light members. 133 file variants |
| 1,000 nodes | YD1, YD3: tracebacks in the log. YD2: [retries under overload](bugs/overloaded-retries.md) | See its entry |

YC4 and YC5 were regressions against 0.5.0, caused by a fix of the previous hunt.

## The fixes

A new model read each group of fixes and tried to break it.

| Group | Finds |
|---|---|
| Standing rules in a series, the price check, light budgets | YE1 to YE3: the wait lost inputs, so it [is reverted](bugs/standing-rule-fixes-old-bands.md) |
| Promoted members | YF1: a second input is acknowledged, but not counted; open. YF2: `roster install` changed the noise factor |
| Period lookups and resubmission | YG1: a resubmission under a looser policy. YG2: a false alert. YG3: three tests had lost their premise. YG4: a cost of 5 s |
| Joint restores | YH1: a missing warning. YH4: unbounded retries. YH2, YH3: [two answers](bugs/running-skipped-slot-is-refused.md), and a stall after them; both open |
| Signers and salvage | YI2: a member deleted the only copy of a result. YI1, YI3: a missed repeat and a stale value |
| The migration barrier, keys | YJ1: an organizer can extend its own session; open. YJ2: an unbounded report. YJ3: YF2 in the node |
| The disk check of an emptied node | YK2: an intact holder abstained. YK1: a session that is announced during three such checks takes no acknowledged input; open |
| Withdrawals from finished sessions | YL1: the fix missed sessions with a result. YL2: a fetched result of 0.4.0 stalls a confirmation; open |

The full test suite then showed that the fix of [the participation report](bugs/report-presumes-absence.md) hid a silent cheater, so it is reverted too.
The reviewers repaired their own finds. Only YF2, YG1, YG2, YH1, YH4, YI1 to YI3 and the withdrawals' first fix had a further tester.

## Leads that nobody has run

- Members that joined after the backups may keep a conflicting chain summary after a joint restore.
- A value that was lost before a salvage can read as its older archived value.
- One cheater can add about 35 s to the first input of a member that lacks a chain's summary.
- A denial of an interrupted session seems to ignore a copy from `fetch-earlier`, as in YI2.
- Webhooks and pending light requests across an upgrade; webhooks over long times; schedules across restores.
- The windowed solver was not stressed by anybody but its author.

## An unstable expected failure

The test of withdrawals that all holders have lost emptied 14 of 15 disks, and passed unexpectedly in one full run. Of six further runs, three took over 200 s. The cause was not traced.
It now deletes only those records, and watches the rule for 40 s instead of five intervals after its first warning. No second reader has checked that change.

## The checks after the last fixes

They ran on 41c71599 or 11fdda10, which differ by the participation report's revert and one error status.

| Check | Result |
|---|---|
| The first tester's record of requests: 2 load runs and 9 recovery sequences | All passed |
| The second tester's upgrades from all five releases on 12, 16 and 40 nodes | 14 of 15 passed. With 40 nodes, 0.2.0 itself rejected an input before the upgrade |
| `check_live_upgrade` through all five releases, and from 0.5.0 with `--down` and `--amend`; the stalled, blocked and recovery upgrades | All passed. The stalled one first failed, because its helper sent `approve_terms` to 0.3.0 |
| `make demo` in a fresh clone; the README's example from a wheel and from a git URL | Passed |
| 109 reproduction scripts of 0.5.0's bugs | 104 passed, and none showed its bug. The other five failed in their setup |

| Failed setup | Cause |
|---|---|
| Rolling exports; a lone carrier's markets | The product now refuses those setups |
| A full root disk | Its mount hides the checkout. An adapted copy passed |
| A long outage | A port was taken, and in a second run the busy host reached only 635 of 1,100 views, without a violation |
| A cut-off organizer | One node was not ready at the new roster version after 120 s. **That is not explained:** its logs were deleted, and 16 further runs passed |
