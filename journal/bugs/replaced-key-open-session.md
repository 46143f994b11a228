# A member was counted twice while its replaced key was being installed

- **Found by** a model that tested the operator's tools.
- **Symptom.** Its new node submitted to a period under version 2. Its previous node still ran, and was counted under version 1 through members that had not installed the amendment.
- **Cause.** The [lookup](period-lock-across-versions.md) ignored open sessions, because a node knows its own inputs to those. That does not hold for another key's.
- **Fix.** An open session of an earlier version that lists the member, and that the node does not run, blocks its period until it ends.
- **Open.** The previous node can still submit to a session that is announced after the new node's input. Neither it nor the members that admit it know of the amendment, so only stopping it or installing the version prevents that.
- **Cost.** The member misses the period if the earlier session never ends, even if it had no input there.
- **Test.** `test_open_session_of_a_replaced_key_blocks_its_period_until_it_ends` in `tests/alliance/test_periods_across_versions.py`.
