# A restored node answered passes after a withdrawal

**Found by:** a model that tested the clients (TB6).

**Symptom:** a member withdrew from pass 2 of a profit session. Restored from an earlier backup, its node answered passes 3 and 4.

**Cause:** the answer looked for a withdrawal only on the local disk, without the check for lost state that a standing submission has.

**Fix:** a node answers no pass of a session that may precede its loss of state, and warns.

**Test:** `tests/node/test_profit_restore.py`.

**Cost:** a restored member that has not withdrawn is absent from the remaining passes too, as after a lost disk.
