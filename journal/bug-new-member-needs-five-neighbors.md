# A member that had joined later answered 503 with four neighbors down

- **Found by** a model that retested the [lookup across versions](bug-period-lock-across-versions.md).
- **Symptom.** A running node without version 1 took no input. Only a node that restarts during such an outage may do that.
- **Cause.** It could not tell itself from a member with a replaced key, so each input needed five replies about the period.
- **Fix.** A member that [no earlier version lists](bug-new-neighbors-hide-period.md) asks nobody. For the others, three or four replies suffice if none differs. As with five, hiding a session takes three that lie or lack it.
- **Open.** With six neighbors down, a member with a replaced key still answers 503, as does a new one if `share_earlier_results` is false. Two empty replies are the same if two cheaters hide a session that counts it, so accepting could count it twice. A new member avoids this by installing the earlier rosters.
- **Cost.** That of the fetch.
- **Test.** The tests with neighbors down in `tests/alliance/test_periods_across_versions.py`; the open case is in `tests/open_bugs/test_nodes.py`.
