# An organizer queried a standing file through the period

**Found by** a model that tested the clients.

**Symptom.** With `date_column`, a member submitted exactly on the days on which it had a load. With `dry-van-{period}.csv`, the period `contract-2027-01` selected another file. A withdrawn submission approved its terms for good.

**Cause.** `period` was no approved term, although it selects rows and files.

**Fix.** A period that selects data needs an approved format. Approval alone leaves a daily topic open, so a period whose rows are missing, invalid or repeated gets an input without lanes. An export often arrives after its session opens, so acceptable rows later take that input's place. A withdrawal revokes the approvals that its submission added, except a topic's first.

The other fields: the topic must equal the rule's; lanes, ranges, attributes, default prices and all parameters are read from the approved terms; `closes_at` selects nothing. Whether a `{period}` file exists is the owner's decision to take part. In a manual submission, unknown lanes and extra decimals remain errors, which the owner reads.

**Failed attempt.** Inputs without lanes for every period. A model that retested it ran a monthly session before the exports arrived: it met `minimum_inputs` and used up the period. Only days and weeks get them now, so an organizer can still learn which months a file has.

**Cost.** On a daily or weekly topic that remains. Such a member is counted without lanes where it had no input before. Its neighbors can tell when the rows replace that input, as for any correction.

**Test.** `tests/node/test_standing_rules.py`.
