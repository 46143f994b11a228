# Confirmed layouts

## The problem

Model-made exports in the style of real ones showed seven ways to a wrong cost without a message: linehaul without its fuel (25% too low), loads of another month, the rest of a load that a filter had split,
a rate below its minimum charge, a lane's total as one load, an export that was cut off, and a percentage subtracted as dollars. The first one followed from the reader's own advice. Its error said "set cost_column",
and naming one column dismissed all others. Four more files could not be read with any options, and a member had to find those options among 31 fields.

The reader had grown by one list of words per fault. No list can say whether `Dieselzuschlag` belongs in a cost.

## Options

| Option | For | Against |
|---|---|---|
| Require a confirmation for every file that is no template, and delete the heuristics for unknown columns | The smallest reader | Every released standing rule and script for an export would stop |
| An option `ignore_column`, given for each unused column | It describes itself, and needs no code | 50 flags for a wide export. `COLUMN:*=count` exists already, and also hides a later `cxl` in that column |
| A confirmation that dismisses every question | One click | It would dismiss fuel too, which is the fault itself |
| **A code of the header, which makes the reader stricter about amounts and silent about its weak guesses** | One flag. A changed header is detected in a standing rule too. Files without it read as before, except for the seven faults | Both paths exist, so the heuristics stay |

Each unread column of amounts must be counted or dismissed. At first that held only with `confirm_layout` or `cost_includes`; [the review](confirmed-layouts-review.md) extended it to all sessions.

The code is stored beside the saved options, so that release 0.6.0 can still read those. It rejects a saved `minimum_column`, `version_column`, `partial_loads` or signed meaning, which is better than to ignore one.

## The preview

The preview runs the real reader, and has no rules of its own for what is wrong. An error carries its answers as options. For an option with fixed values, the answers are found by its name in the error's advice,
which spared an edit of some 30 messages. Each menu entry and answer is a change of options, so the page and the command know nothing about any option.

Roles are proposed from values: the columns that give the most catalog lanes, and the only column of amounts within the lanes' ranges. A proposal never applies unconfirmed.
The preview checks no range, because an organizer could then probe a cost without the record that [approved terms](approved-terms.md) keep.

## What the checks found

Twelve generated exports (`tests/files/realistic_exports.py`), each for two months, were written after the preview. At the first attempt:

- One proposal was wrong without a question: `Delivery` before `Pickup` was taken for the origin. Both orders are now scored, and a name of an end rules one out.
- A workbook whose lanes matched only through markets opened on its sheet of instructions.
- Unknown lanes gave ten questions without an answer, and versions of a load had no answer.

All twelve now need at most five answers in the first month and none in the second. 246 variants of four files (delimiters, encodings, titles, spellings of dates and numbers) gave no wrong cost.

Then 70 further small files varied the seven faults. The first fixes missed over 30 of them, among them a large charge under an unknown name, months as names or headings, legs such as `4821-1`, and a minimum in a footer.
Nine still passed unasked, and [the review](confirmed-layouts-review.md) continues from there.

Wrong guesses:

- That any column with dates of the period shows an export for that period. An invoice date then vouched for loads of two months before. Its position and a margin of 14 days did not suffice either. Now only the pickup's column vouches.
- That a column named `min` beside a flat cost is a minimum charge. The public air fares have `fareinc_min` beside `fareinc_max`.
- That the first column of unknown meaning can be left out of every check, because it stands in for load numbers. It hid a first column `Shipped` or `Fuel`.
- That `N word M` is a share of rows. `January 1 to 31` has that form.

## Cost

Python function calls to read 2,000 lanes, because the host was too busy for timings (load average 60 to 220 on 32 cores):

| File | 0.6.0 | With the new checks | And one shared sample of rows |
|---|---|---|---|
| Plain `lane,cost` | 116 | 116 | 116 |
| Template as CSV | 471,000 | 493,000 | 490,000 |
| Template as xlsx | 891,000 | 968,000 | 831,000 |
| 4,000 loads as CSV | 1,384,000 | 1,441,000 | 1,435,000 |

Seven checks had each parsed a worksheet's first 200 rows again.

The first check for split loads kept an object for every filtered row. That took an export of 400,000 loads, of which 4% are selected, from 5.4 s and 230 MiB to 15.7 s and 374 MiB.
It now keeps four integers, and reads a row again only if its load has a selected row: 6.7 s and 232 MiB, against 6.1 s and 229 MiB for 0.6.0 beside it.
