# A member with a replaced key was counted twice

- **Found by** a model that tested rosters.
- **Symptom.** After `init` in a new directory and an update of its record, a member's standing submission went to a period that had counted it.
- **Cause.** Only an engine restored locks, and none runs for a version whose key is lost.
- **Fix.** The [lookup across versions](period-lock-across-versions.md) goes by the member's name, and needs no old key or roster.
- **Cost.** That of the lookup: an input gets 503 until 5 neighbors have replied.
- **Test.** `test_member_with_a_replaced_key_is_not_counted_twice` in `tests/alliance/test_periods_across_versions.py`.
