# A withdrawal made the standing rule submit to a second session

**Found by** a model that tested the clients.

**Symptom.** With two sessions for one period, the second counted the file that its owner had withdrawn from the first.

**Cause.** The withdrawal released the period's lock, and the rule checked only its own session.

**Fix.** A withdrawal is recorded for its topic and period, until the owner submits to that period again. Earlier releases wrote no such record, which a model that retested the upgrade found. Without one, the node therefore searches the period's sessions for a withdrawal.

**Cost.** One stored key for each period with a withdrawal.

**Tests.** `tests/node/test_standing_rules.py` and `tests/upgrade/test_released_withdrawals.py`.
