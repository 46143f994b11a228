# A standing submission follows its file

[standing-provenance.md](standing-provenance.md) has since replaced the rolling windows, the assignment of undated files, the threshold of 4 lines and the pacing.

## Problem

Up to 0.4.0 a rule submitted once. That certified a half-transferred file (1,560 of 2,000 lanes), ignored a corrected export, and took
November's file for December if the new export came 9 s after the announcement. A wait for the period's end, stored rows and a rule of
"most rows" had been added to pick the right moment. Each had its own loss: a session that closed early counted nothing.

Replacing the input removes the need to pick a moment. It raises three questions instead.

## Whose input is it?

The lock of a submission records whether it is automatic, and `SubmissionStore.save_submission` refuses an automatic input over anything else:
a manual one, a withdrawal, one that a restore has discarded, or one of 0.4.0, which recorded no origin. A record in the automation alone was
rejected: every manual path would have to delete it. An automatic input of 0.4.0 could be recognized by its exposure charge, but its
dates are unknown, so a remainder could replace it. Rows that 0.4.0 held back become the first version.

## Is the new export a correction or a fragment?

`decide_export` compares it with a stored summary of the submitted one.

| Option | Verdict |
|---|---|
| The latest always counts | A rolling window erodes the period, and an aborted transfer replaces the whole |
| Most rows (0.4.0) | No correction can delete a load or a lane |
| A longer quiet time | Any time is too short for some stall, and delays every correction |
| A checksum or marker file | Certain, but no existing rule has one |
| A setting for rolling or cumulative exports | One kind is then wrong by default |
| Combine the exports by date | [Added later](#rolling-windows), before this comparison. Alone, it cannot recognize an aborted transfer |
| **Where the rows were lost** | Chosen. A window loses the earliest dates, a transfer the last lines, and anything else is a correction |

Two cases have identical bytes. A deleted first day equals a moved window; that day's loads stay, with a warning. Requiring new
rows at the window's other end was rejected for whole days, because an hourly export drops a day at midnight before it gains a load.
A deleted end equals an aborted transfer. Up to 3 lines count as a correction, because a small file must be able to lose its last lane.
More need the same bytes a second time, which the next scheduled export supplies.

A first export has nothing to compare with. Linux refuses a read lease while a writer has the file open, which shows a stall at any byte. Scanning
`/proc` costs more and is limited to one user too. NFS and SMB can refuse a lease without a writer, so the check ignores them; that is from their design,
and was not tested on such a mount. A file that ends inside a row at a multiple of 4,096 bytes also waits. That delays one in 4,096 of the files without a final line break.
On a running cluster, a transfer that November had rejected was accepted as December's first export. The topic's latest use therefore stores the first
fields of its first and last 4 lines. Comparing only row counts would hold back every month with fewer loads.

## Rolling windows

With exports of the last 7 days, a month's input was its busiest or last week: 850 for 700 in the smallest test. A warning said so, but the result was certified.
Now `combine_exports` takes each day from the latest export that has it, and `LaneAggregator` reduces all loads as if they were one file.

| What to store | Verdict |
|---|---|
| The earlier files | Up to 32 MiB each, and every export would parse all of them again |
| A sum for each lane and day | Small, but a load whose date is corrected would count twice, and the rounding and outlier rules would be written twice |
| **Each load's date, lane, number, cost and volume** | Chosen, up to 100,000. Above that, and for rules that select one row, the comparison above decides |

Keeping every load number that a later export lacks was rejected, because no correction could delete a load. Loads are stored for deferred exports too, or a short window would pass them before the next version.
The first version kept a partial first day for good. An existing test showed that a cumulative export then never lost a deleted load of that day, so a file that has grown replaces it, until a whole day is dropped.

The cost: a cumulative export that deletes its whole first day was right once it had grown, and now keeps that day. A window also stays at one first date over a weekend without loads, so nothing tells them apart.

A [review](recovery-review.md) changed two things. The window starts after the dropped days, not at the file's first date, because one old row made a window look cumulative. The loads belong to the rule and the period, not to a session.

## Which period is an undated file for?

| Option | Verdict |
|---|---|
| Submit the old file and replace it | Wrong whenever the export comes after the close |
| Submit it shortly before `closes_at` | The same |
| Require other values | A member with unchanged costs is never counted, and the turnout shows whose costs have changed |
| Require a time after the period's start or the announcement | Rejects an export made the evening before |
| **Require a version that no other period has used** | Chosen. A version is the content and the modification time, so a job that exports equal costs is counted |

An export that has missed its session is unused, and would go to the next one. So an unused file belongs to the nearer session.
A table that is edited by hand needs `reuse_file`: on the first new period, nothing tells it from a late export. The exceptions are a file that was
already 100 days old, and overlapping sessions that were announced together.

Following also endangers the earlier period: December's export would replace the input of a November that is still open. The announcement of a later period
therefore freezes an input. Before that announcement, `may_be_next_export` decides.

| Option | Verdict |
|---|---|
| A correction changes few lanes | A contract table changes few each month, and a forgotten surcharge changes all |
| Freeze at the period's end | Most sessions start after it |
| Freeze at each start of a calendar period | An export on the 30th could not be corrected on the 2nd |
| Freeze a fixed time after the first export | Stops a nightly export in the middle of its month |
| **Freeze once the next export is due, unless a series continues within its calendar period** | Chosen. It reads only times, so it shows nothing about the rows |

A next export that comes within 3/4 of a period of the first, and before its announcement, still counts as a correction. One that was held back is not
used for the next session if that is announced over 12 hours later, because it may have been a late correction. Both sessions have a warning.

## Queries and traffic

Neighbors see that an input was replaced. Equal values are recognized over all approved lanes, before the projection; otherwise an organizer could
ask which lanes changed by dropping the others. The assignment to a period reads no row. It shows whether and roughly when a file was saved.
A day or week in progress gets its input, with or without lanes, at once, so the turnout does not show whether the exports are final.

An hourly export would make 720 versions in a month. 35 are immediate, which covers daily exports, and 10 more are spread until the period's end.
Later ones are not limited, because any of them may be the last. A growing delay without that end would have held back the final export for days.

## Tests

`tests/node/test_standing_replacements.py`, `test_standing_next_period.py`, `test_standing_month.py`, `test_rolling_exports.py` and `tests/protocol/test_automatic_inputs.py`.

`test_standing_limits.py` pins the cases in which two histories have the same bytes and times, so that no reader can be right for both:

| Read as | May also be |
|---|---|
| A window that has moved | A correction that deletes the first day |
| One day, exported twice | Two parts of that day |
| A correction that deletes up to 3 final rows, or a short first export | A transfer that stopped at a line break. Text has no end marker |
| A correction of an undated file | The next period's export, early and before its announcement |
