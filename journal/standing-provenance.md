# A standing rule submits only what it knows

It replaces the parts of [standing-files.md](standing-files.md) on rolling windows, undated files and pacing.

## Problem

Models that tested 0.5.0 found eleven ways in which a rule counted the wrong export ([bug](bugs/standing-wrong-export.md)). Most had one cause: the node inferred
a file's period from times, and a window's dropped rows from overlaps. Each threshold (12 hours, 100 days, 8 sessions, 3/4 and 1/3 of a period, 4 rows, 4 to 1)
had a plain history on its wrong side. An omitted member costs one input, and has an alert. A wrong one is certified for good.

## Which period

| Option | Verdict |
|---|---|
| Repair the comparison: all earlier sessions, the organizer's times | Fixes three scripts. A late export that is nearer to the next session still counts for that |
| Take a file that is written while exactly one period is open | Kept most released rules working, and was the first choice. But a job that exports next month's rates on the 27th then counts for the wrong month every time, which 0.5.0 got right. A late correction counts for the next period |
| Also require that the previous period had its export | Stops an overdue export, but not a second one |
| Take a file that is written within hours of the announcement | A node knows only when it learned of an announcement. With sessions back to back, an export that is 5 minutes late counts for the next one |
| Refuse every undated file | Exact, but a topic with one period has no doubt |
| **The name, the rows or `reuse_file` state the period; otherwise the file serves a topic's only period** | Chosen. It reads no file time and no session time |

A change of an undated file is a correction or the next period's export, with the same bytes. Refusing every change is exact, but leaves a typo or a bad export
counted that the member has rolled back seconds later. So changes count for an hour after the first submission, and none does after that or after another period's
announcement. This is the one assumption left: nobody writes two periods' exports to one path within an hour while the first is open and the second unannounced.

## Which rows

| Option | Verdict |
|---|---|
| Repair the combination: rows instead of loads, `load_amounts` | A cumulative export that deletes its first day and gains a new one equals a window that has moved by a day. No rule is right for both |
| A setting that declares a window | A deleted load of the window's first day, a split day, a rebilled load and a late void stay ambiguous |
| The latest export counts | A month's input is its last week |
| Keep the earlier export | A month's input is its first week |
| **No combination. Keep the earlier export unless the later one proves it partial, and then submit no lanes** | Chosen |

A window is recognized by fewer rows on the period's first day with loads. Treating every vanished day as a window was rejected: a small carrier's
cancelled load often is a day's only one. So a window that selects by another date, and keeps that whole first day, reads as a deletion until it drops that too.

A first export has no earlier one to compare with. At first it was refused only if it started inside the period and had rows after it, so December 25 to 31 counted as the month.

| Option | Verdict |
|---|---|
| Compare the gap before the first row with the gaps between rows, or allow a weekend | Not built. It is another threshold, with a window on its wrong side |
| Refuse every first export without a row on or before the first day | Exact, but a month-to-date export fails whenever the 1st has no load, with no lasting remedy in the rule. It failed 4 released tests |
| **The same, unless `{period}` or `reuse_file` declares the file complete** | Chosen. `reuse_file` had no effect beside `date_column`. The earlier check still applies with it |

## Is it complete

Text that is cut at a line break equals a shorter export, in bytes and metadata. A marker file or a rename would prove the end, but as a default they would stop every released
rule that writes text in place, and as an option they add nothing to the rename that is possible today. That case stays open for rows that the node has never seen.
A file without the submitted export's last row now waits, in place of the last four.

Requiring a final line break would replace all tests for a cut inside a row, and was built first. The project's own fleet generator failed it: RFC 4180 makes that line break optional, and
`"\n".join` omits it. So those tests stay. They can only hold a file back, and the one for a short last value now needs one row above it, not 100.

## Cost

- A rule without `{period}`, `date_column` or `reuse_file` stops at the topic's second period. So does one with a window shorter than its period. Both have an alert.
- A month-to-date export under a fixed name needs `reuse_file` for a month whose first day has no load. It has an alert too.
- A file whose unterminated last value is its shortest, or a correction that deletes the last row, needs a second save. Deleting a load of the first day needs a manual submission.
- The store and backups no longer hold single loads. The record of an export that no result counts, with its last 4 lines, is kept for a replacing session.
