# A member that had joined later answered 503 with four neighbors down

- **Found by** a model that retested the [lookup across versions](period-lock-across-versions.md).
- **Symptom.** A running node without version 1 took no input. Only a node that restarts during such an outage may do that.
- **Cause.** It could not tell itself from a member with a replaced key, so each input needed five replies about the period.
- **Fix.** A member that [no earlier version lists](new-neighbors-hide-period.md) asks nobody.
- **Failed attempt.** Accepting three or four identical replies from any neighbors. A model that retested it paused the founders, so that three newer members answered, and a member with a replaced key was counted twice.
- **Second failed attempt.** Accepting three identical replies from the neighbors of each version. That [counted a member twice](identical-empty-replies.md) too.
- **Open.** A member with a replaced key, or without the roster file of an own version, answers 503 with four neighbors down. So does a new member if `share_earlier_results` is false, unless it installs the earlier rosters. If only 3 to 5 neighbors of an earlier version are still members, one of them that is down suffices.
- **Cost.** That of the fetch.
- **Test.** `test_new_member_takes_an_input_with_all_neighbors_down` in `tests/alliance/test_periods_across_versions.py`; the open cases are in `tests/open_bugs/test_nodes.py` (in commit `a2646b78`) and `test_replaced_keys.py`.
