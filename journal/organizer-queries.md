# An organizer's choices as queries

**Superseded in part:** [withheld-constraints.md](withheld-constraints.md) replaced its rule for constraints, and [approved-terms.md](approved-terms.md) its check against a file's first limits.

## Problem

An organizer is a competitor, and chooses ranges, names, grids and constraints. In version 0.1.0 one organizer with no
colluder could learn a named member's cost:

| Attack | Why it worked | Result |
|---|---|---|
| Bisect a range's maximum | An out-of-range cost rejected the file, the member showed as having no input, and a refusal released every lock | 1,240.08 in 16 sessions |
| Respell lanes or the period | The reader normalized names and the locks did not | 23 of 23 nodes took the same file again |
| Narrow two of three curve lanes | The lock compared minimizers after clipping | The repeat passed the majority rule |
| A penalty, 64 grid prices and a vacuous constraint | Linked lanes open the whole slope table | 5 of 15 costs to the cent |
| A very wide range | The high channel of a split sum counts the costs above its step | A count at a chosen price |

## Out-of-range costs

| Option | Verdict |
|---|---|
| Always limit, never reject | No leak, but `18730` for `1873.0` enters the result. The error that names the lane is the main defense against typos |
| Drop the lane and submit the rest | The lane's public count answers the same question |
| Lock topic and period on a rejection | One bit per period, but the organizer names the periods. It also blocks a corrected announcement |
| Allow only wider ranges after a rejection | A scan from below finds the cost at the first acceptance |
| Limit a file once it has been rejected | A scan from above finds the cost at the first rejection. Accepted checks must count too |
| **Check a file only against the first limits that it meets** | Chosen. One bit per file, and the same session always gives the same answer |

The node keeps a digest of each file and of its first limits. In `tests/node/test_consent.py` the bisection ends at the
range's minimum, 400, and with new bytes for each session (the positive control) at 1,240.08. That control is also the
limit: an owner who exports a new file for each of an organizer's sessions answers one question per file. A record per lane and
value would close it, and needs the values before the range check, which runs in the reader's worker process.

A standing submission has no owner present to read an error. It always limits, skips unknown lanes, rounds, and reports all
of that as a warning. Limiting alone is not enough, because a sum of costs clipped to a chosen range is a query too. So it
also follows only approved terms, a comparison of public data. Naming the terms in the configuration would have broken every
existing one; the first session of the topic supplies them instead, and a manual submission approves new ones.

## Locks

One function, `normalize_name`, serves the reader and the locks. Stored locks are rebuilt from the stored submissions at the first start.

A curve given as a function is evaluated only within the range, so its true minimizer is unknown when it is clipped. Such a
lane matches any cost. Leaving it out of the comparison instead would pass a session in which every lane is clipped.

Comparing each lane with every earlier value of that lane, across sessions, was rejected by estimate: with costs that move by 3% and a tolerance of
0.1%, a few dozen periods make most lanes match something.

A protected submission needs no comparison with history, so it only stores its summary for later exact sessions. Milliseconds to check
and store 2,000 lanes, median of 20, in-memory host, one run on a shared 32-core machine:

| Earlier submissions | 15 | 1,010 |
|---|---|---|
| Protected | 1.0 | 0.9 |
| Protected, with `min_period_hours` and one session a week | 0.6 | 0.8 |
| Exact | 1.1 | 4.3 |

The first submission to a catalog takes 12 ms, mostly to normalize its names, which are then cached. The exact check still scans
5 bytes per earlier lane. An index by lane and cost would find the close pairs, but the majority rule also needs the number of shared lanes of each pair of submissions.

## Policy

The limits are one optional field of the roster's policy. Unset, it is not encoded, so existing rosters keep their ID. Such a roster gets
limits that stop only the reproduced attacks, because its members never agreed to tighter ones. Its version 1 announcements are exempt, or old
outcomes would not verify. An organizer could forge that version, so each submission checks the policy again.

Rejecting vacuous constraints was dropped: one that can bind only at an absurd price does the same. The policy bounds the grid on linked lanes instead.

## Constraints over withheld lanes

With a cap on the sum of all prices at 97% of normal, 240 withheld lanes took the whole cut and no published price moved.

| Option | Verdict |
|---|---|
| Hold withheld lanes at the middle of their range | A range from 0.25 to 3.3 times the cost puts that at 1.8 times, and published prices pay for the difference |
| Require the constraint for every price in their ranges | Worse, and often infeasible |
| Scale the limit by the published share | Meaningless for mixed signs and equalities |
| **Do not apply the constraint, and say so** | Chosen. The organizer restates it over published lanes |
