# Verdicts on suspected bugs

Models that tested 0.3.0 saw these once, or only read them in the code. The verdicts are model-made.

## Confirmed

| Suspicion | Entry |
|---|---|
| A job commits partial writes after an exception | [failed-job-commits-half](bugs/failed-job-commits-half.md) |
| A damaged backup loses data | [damaged-backup-header](bugs/damaged-backup-header.md) |
| A large compaction fails | [full-disk-prevents-start](bugs/full-disk-prevents-start.md) |
| An open session of 0.1.0 refuses a resubmission | [old-session-rejects-resubmission](bugs/old-session-rejects-resubmission.md) |
| 409 just after a pause | [skipped-slot-withholds-input](bugs/skipped-slot-withholds-input.md), by inference |
| Observations blame an honest coordinator | [honest-coordinator-observed](bugs/honest-coordinator-observed.md) |
| A round trip of 600 ms excludes a member | [slow-member-excluded](bugs/slow-member-excluded.md) |
| A malformed announcement takes 950 MB | [malformed-document-memory](bugs/malformed-document-memory.md) |
| Two outbound-only members are neighbors | [outbound-only-neighbors](bugs/outbound-only-neighbors.md) |
| Reports ignore unknown query parameters | [unknown-query-parameters](bugs/unknown-query-parameters.md) |
| A cost column named `Equipment` is published | [catalog-publishes-costs](bugs/catalog-publishes-costs.md) |
| `propose-ranges` excludes `default_price` | [proposed-range-excludes-default-price](bugs/proposed-range-excludes-default-price.md) |
| `min_period_hours` equals a schedule's interval | [min-period-equals-interval](bugs/min-period-equals-interval.md) |
| A standing file has a future modification time | [half-written-standing-file](bugs/half-written-standing-file.md) |
| `date_from` alone includes later periods | [open-date-range](bugs/open-date-range.md) |
| Stalled price agreements block other sessions | [slow-price-solver](bugs/slow-price-solver.md) |
| A steep segment outside the range rejects a curve | [slope-outside-range](bugs/slope-outside-range.md) |
| Couplings form a cycle | [cyclic-couplings](bugs/cyclic-couplings.md) |
| The feasibility check blocks a node | [feasibility-check-blocks-nodes](bugs/feasibility-check-blocks-nodes.md) |

Curve points that are given as strings no longer sort as text, and a named sheet without a header is now an error.

## Not confirmed

| Suspicion | Verdict |
|---|---|
| Over 16 restarts in one slot stall it | Not reproduced. 22 restarts in 12 simulated variants used at most 1 of 16 resends |
| `minimum_inputs` exceeds the live members | No bug. The session is refused for too few inputs |
| Open announcements of 10 MB fill the memory | A node took 200 to 280 MB with 8, 16 and 24 of them. 256 were not tried |
| Memory grows with each roster version | By 110 KB over 30 versions of 9 members. Larger rosters were not tried |
| A power loss drops unsynced writes | No bug is known. `tests/node/test_database_crashes.py` covers the log, but not the SQLite archive |
| A file is read with a negative cost | Not reproduced in 3,000 generated files |
