# Screens for a carrier with a spreadsheet

A model used 0.6.0 as a carrier without a command line. It had to open 31 collapsed fields to name its columns, paste 16 hex digits to approve terms that no screen showed, and
find its own lanes among 2,000 rows of 32 columns. With half of the nodes paused, a dropped correction looked like a late success, above a green "Committed".

All screens were judged by a model from screenshots and browser tests. No carrier has used them.

## What a request's state is derived from

| Option | Result |
|---|---|
| 0.6.0: the tab infers it from the HTTP answer, `input_state` and the input's ETag, with two keys in `localStorage` | After a 503, a commit and a drop both end as `committed` with a changed ETag. The page cannot tell them apart, and a reload or a second tab knows even less |
| Compare a digest of the sent file with the stored input | Tells them apart in one tab. It has no name, time or reason, and misses the command line |
| **Show the stored `latest_request` and `committed_request`** | One function of the session's status gives every text. The keys, the change counter and the late-commit message are deleted |

The tab keeps one fact, a file that was not accepted. Its text is rebuilt from the status at each poll, and an uncertain failure ends as soon as a newer request is stored.
The first version left a green "You have approved" below an orange "Waiting". A green message now means only that the latest request holds.
A wrong guess was that a request ends at the close. A light member's can stay `sending` while the closed session is delayed, and the page promised that it "will replace" the earlier file. It now says that it may be too late.

## Terms

An approval names a session's ID, which is a digest of its announcement, so it cannot cover other terms than those shown. A separate digest of the terms would add nothing.

| Compare with | Result |
|---|---|
| The stored limits that similar costs have met | Exactly what a refusal is about, but it needs the file first, and the store has only digests of lane names and markets |
| The topic's previous session | An organizer could hide a change by announcing it twice |
| **The topic's last session with an input of this member** | Known before any file. A refusal can still stem from another topic, and then the card lists every term |

Python turns the values into text once, so the dashboard and `session terms` cannot differ. Settings are listed from the struct's fields, so a new one is not hidden by default.
The whole table of markets is shown until it is approved, because an earlier plain file needed no approval of it.

A dry run approved in two ways. With `approve_terms` it stored the approval. Without, its reading marked the limits as met for the whole topic, so a preview of a dummy file
cleared a changed range for the real one. That mattered more once every dropped file is previewed. Recording nothing would be wrong too: the owner reacts to a rejected preview, and the organizer sees that.
So a dry run records its limits under the file's own key.

## The file

The browser knows no read option. Each menu entry and answer carries the options that select it ([file layouts](file-layouts.md)), so the command line asks the same questions.
The bytes are read once, so the submitted file is the previewed one even if the spreadsheet is saved again. The dry run starts by itself, and Submit does not wait for it, because it can
hang on the same absent nodes for which the queue exists.

The first sample had a file's first 20 rows. For an export of two months, all of them were last month's and struck through. It now has mostly rows that count.

## The result

"Market 1,706.97 ± 43.06" reads as an interval for the market rate, which the margin covers on only about 60% of the lanes. So the margin left the market's cell for **Show bounds**,
and the chart's legend names the contributors' mean. The workbook is a new route, because `verify` compares the released exports cell by cell.

## Times

`peermean app` beside 12 nodes on one 32-core host, at a load average of 68 to 85. Requests are medians of 5, pages of the result are the range of 3, and the others ran once.

| | 2,000 lanes, 836 own, 12 periods | 20,000 lanes, 6,208 own, 2 periods |
|---|---|---|
| `GET .../terms`, every term | 0.010 s, 147 kB | 0.11 s, 1.5 MB |
| An open session's page, until it takes a file | 0.10 to 0.15 s | 0.26 to 0.34 s |
| A result's page, until its table | 0.13 to 0.23 s | 0.83 to 0.98 s |
| The workbook | 2.2 s | 4.3 s |

A change of a menu reads the file again. For a workbook of 40 loads that took 0.19 s in the app, and 2.0 s on a node, which starts a process for each workbook to bound its memory.
A process that stays alive between the changes was not tried.
