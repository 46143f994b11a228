# A withdrawal made the standing rule submit to a second session

**Found by** a model that tested the clients.

**Symptom.** With two sessions for one period, the second counted the file that its owner had withdrawn from the first.

**Cause.** The withdrawal released the period's lock, and the rule checked only its own session.

**Fix.** A withdrawal is recorded for its topic and period, until the owner submits to that period again.

**Cost.** One stored key for each period with a withdrawal.

**Test.** `tests/node/test_standing_rules.py`.
