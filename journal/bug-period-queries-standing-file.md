# An organizer queried a standing file through the period

**Found by** a model that tested the clients.

**Symptom.** With `date_column`, a member submitted exactly on the days on which it had a load. With `dry-van-{period}.csv`, the period `contract-2027-01` selected another file. A withdrawn submission approved its terms for good.

**Cause.** `period` was no approved term, although it selects rows and files.

**Fix.** A period that selects data needs an approved format. Approval alone leaves a daily topic open, so a period whose rows are missing, invalid or repeated gets an input without lanes. An export often arrives after its session opens, so acceptable rows later take that input's place. A withdrawal revokes the approvals that its submission added, except a topic's first.

The other fields: the topic must equal the rule's; lanes, ranges, attributes, default prices and all parameters are read from the approved terms; `closes_at` selects nothing. Whether a `{period}` file exists is the owner's decision to take part. In a manual submission, unknown lanes and extra decimals remain errors, which the owner reads.

**Failed attempts.** Inputs without lanes for every period. A model that retested it ran a monthly session before the exports arrived: it met `minimum_inputs` and used up the period. Giving them only to days and weeks showed which months a file has.

A longer period now gets one if the file was written after the period's end, which depends on no row. Such an input no longer blocks the owner's submission to another session of the period. It still blocks a standing one, whose acceptance would show that the first had no rows. On a stale disk it blocks both, because rows may have replaced it.

**What cannot change.** The input counts toward `minimum_inputs`. Otherwise an organizer with one input too few would read from `done` or `refused` whether the member has rows. For the same reason, a session cannot both wait for a pending export and hide that it is pending: a member joins the current month only once its file has a row for it.

**Cost.** Such a member is counted without lanes where it had no input before. Two results of a period can list it as counted, but only one has its costs. Its neighbors can tell when the rows replace that input, as for any correction.

**Tests.** `tests/node/test_standing_rules.py` and `tests/protocol/test_period_locks.py`.
