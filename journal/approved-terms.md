# Approving the terms that read an input

## Problem

An organizer sees who has an input, so every field that can reject one is a query. Release 0.5.0 let only a file's first ranges reject it,
and limited its costs under later ones. That failed in four ways:

| Way | Result |
|---|---|
| A new file for each session | One cost to the cent in 20 sessions |
| `markets` sends a row to a lane with another `max`, or merges a lone carrier's lanes into cheap ones | A cost to the dollar in 10 sessions, or 40 costs to 7% in one |
| `miles` was compared with the cells of a matrix | A cost to the dollar in 13 sessions |
| A typo in a known file | It counted as the range's end |

[No rule](bugs/bisection-over-exports.md) can both reject every typo and accept every true cost without answering. What remains is to refuse some valid inputs until the member approves.

## The fields

| Field | Can decide | Rule |
|---|---|---|
| `min`, `max` | The range check, and whether a row is a rate, a credit or a part of a cost | Approval, or powers of two |
| `max_volume` | The volume check of an exact session | The same |
| The range and `max_slope` of a curve | The slope check | Approval |
| `markets` | The lane of a row | Approval of each table |
| `attributes`, `default_price`, `noise`, `trim_count`, `bucket_count`, the times, `cost_includes`, `later_pass`, and the objective's other numbers and links | Nothing in a reader | None needed. The policy bounds what they open |
| `topic`, `period` | The saved options, and the rows' dates | The member picks the session. A standing rule needs an approved format |
| Lane names with numbers, and all names in a session with markets | Whether a value looks like a misplaced lane | Approval of each set, except for plain files |
| Other lane names, `currency`, `decimals`, `mode`, `statistics`, the objective's `type` | Whether the file has the right lanes, columns and format | **None.** They have no threshold on a value, but a missing lane shows that the member serves it |

`tests/files/test_approved_terms.py` varies each field against six kinds of file, and compares what an organizer sees for three secret values. A new field fails it until it has probes.

## Options

| Option | Verdict |
|---|---|
| Approve each topic's terms, with the first ones free | A new topic name gets a new answer |
| The same per lane, across topics | No leak, but van and reefer sessions with different ranges would refuse every released program, and so would any month with a wider range |
| Approval only after a rejection or a cancellation | A scan from above still finds a cost to 1/N of its range in N sessions |
| A quota of different limits per lane | Any quota that spares 40 topics allows 40 comparisons |
| Approval whenever similar costs meet another limit | No answer at all, but it refuses 1,900 when `max` goes from 6,000 to 5,000 |
| **The same, unless the input is also valid under limits rounded to powers of two** | Chosen. The grid is fixed, so any number of sessions gives only the cell |
| That with steps of 1.41 | It would spare the default of `propose-ranges`. By calculation, a cell then gives a cost to a median of 9% instead of 17%, where guessing is 18 to 26% off |

The input is read with the changed limits rounded inward and outward, because a wide range can also make a row ambiguous. The accepted values always come from the true limits.

Costs are recognized by the file's digest, or by their values within 20%, which come from a reading without range checks. The first draft recorded nothing when a limit had changed.
An organizer could then change one limit for show, and vary another that the costs had never met. So every reading records its first limits, and leaves out the changed ones.
The second draft identified a lane only by its normalized name, so an unserved twin such as `chi atl` hid the costs on `CHI-ATL`. Such lanes now go by their exact names.

The first version took names for harmless. A model that reviewed it added unserved lanes such as `CHI-1873`, and found a cost in a matrix or an export in 13 sessions.
The readers match cells with lanes in about ten places, so the set of such names became a term, instead of a guard in each place.

Unrelated topics share lanes, and some of their costs are similar by chance. These are the valid files refused over 40 generated markets per member, each with its own ranges:

| Costs are similar if | 2,000 lanes, 1,000 members | 3 lanes, 12 members | 2 to 20 lanes, 100 members |
|---|---|---|---|
| Half of the shared lanes are within about 25%; every lane's limits then count | 34 of 960 | 1 of 480 | Not run |
| Half of the smaller file is within 20%; only those lanes' limits count | 0 of 12,000 | 2 of 480 | 3 of 4,000 (20 lanes) |
| **Three quarters of the shared lanes are within 20%, and those are half of the smaller file** | 0 of 8,000 | 0 of 480 | 12 of 16,000 |

The first rule would have broken the burst benchmark. A file with skipped rows, or with exactly equal costs, needs no share of the smaller file, because an organizer can surround one lane with fresh ones.
A program that itself drops the rows outside the catalog, and whose costs change each time, lacks that protection.

The approval is the read option `approve_terms`, which every interface passes on already. Its value is the session's ID, so a flag left in a script approves no later session.

## What an organizer still learns

- **Without approval:** the power of two of a cost or volume, and its comparison with the first limits. Only the first costs under a topic's limits are recorded, so later ones answer once more.
  Readers also compare with multiples of a limit, such as half of `min`, which adds a few fixed cuts for rates and load exports.
- **Again** after the costs have moved by over 20%, after a lost disk, and for each new file that fails even without range checks, as with a row far below `min`, or a value that equals a lane's name. The member sees each of those errors.
  A curve's minimizer is limited to the range, so a much different range also makes a new file of curves look like other costs.
- **From a member that approves everything:** all that 0.5.0 gave. Each approval is one comparison, now also for an unchanged file, so 20 give a cost to the cent. One approved table of markets gives a lone carrier's costs to 7%.
  The tests' positive controls show the first. An approval is only as good as the review behind it, and nobody reads 100,000 locations.

## Cost

A session with markets needs one approval per member and table. So does a changed catalog of ZIP codes or markets, for an export, and a narrowed range near a member's costs, which includes most results of `propose-ranges`.

Before it was [made faster](speed-request.md), in milliseconds for a plain file with 2,000 lanes, in memory, one run on a shared 32-core machine. Parsing alone takes 0.8.

| Known topic and limits | New topic | First catalog | Changed limits | New limits after 500 others |
|---|---|---|---|---|
| 1.0 | 1.5 | 8 | 10 | 65 |

Changed limits read the file three times, also for a large export, until they are approved. A store keeps 48 to 64 kB per catalog of that size, and 12 bytes per served lane and topic, and deletes none.
