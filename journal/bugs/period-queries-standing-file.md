# An organizer queried a standing file through the period

**Found by** a model that tested the clients.

**Symptom.** With `date_column`, a member submitted exactly on the days on which it had a load. With `dry-van-{period}.csv`, the period `contract-2027-01` selected another file. A withdrawn submission approved its terms for good.

**Cause.** `period` was no approved term, although it selects rows and files.

**Fix.** A period that selects data needs an approved format. Approval alone leaves a daily topic open, so a period whose rows are missing, invalid or repeated gets an input without lanes. An export often arrives after its session opens, so acceptable rows later take that input's place. A withdrawal revokes the approvals that its submission added, except a topic's first.

The other fields: the topic must equal the rule's; lanes, ranges, attributes, default prices and all parameters are read from the approved terms; `closes_at` selects no rows, only [the export](standing-period-in-progress.md). Whether a `{period}` file exists is the owner's decision to take part. In a manual submission, unknown lanes and extra decimals remain errors, which the owner reads.

**Failed attempts.** Inputs without lanes for every period. A model that retested it ran a monthly session before the exports arrived: it met `minimum_inputs` and used up the period. Giving them only to days and weeks showed which months a file has.

A longer period now gets one if the file was written after the period's end, which depends on no row.

Letting the owner submit to another session of that period failed too: a model that reviewed it got one member counted in two results of a period. The input now locks its period like any other, until it is withdrawn or its session is refused. It does not count for `min_period_hours` against the owner, because it has no costs. It does against a standing submission, whose acceptance would show that the first had no rows, and on a stale disk, where rows may have replaced it.

**What cannot change.** Take a session with four inputs and a standing file that is the fifth if it has rows. Without rows, the session is either `done`, so an input without lanes counts toward `minimum_inputs`, or `refused`, which tells the organizer that the rows are missing. Every period must take one of the two.

- A day, a week or a period that the export covers takes the first, because a list of those is the member's calendar of loads.
- A longer period that the export does not cover yet takes the second. It shows one bit a month, and a session that closes before the exports arrive leaves its period free.

**Cost.** Such a member is counted without lanes where it had no input before, which uses up that period. Its neighbors can tell when the rows replace that input, as for any correction. With `min_period_hours`, the owner's accepted submission shows that a standing one just before it had no rows.

**Tests.** `tests/node/test_standing_rules.py` and `tests/protocol/test_period_locks.py`. The month without rows is an expected failure in `tests/node/test_turnout_limits.py`, and `tests/protocol/test_inputs_without_lanes.py` shows that an input without lanes publishes no figure.
