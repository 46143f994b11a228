# An input that a restore had discarded kept its period locked

- **Found by** a model that read the code of the operator's tools.
- **Symptom.** A member withdrew from one session, submitted to another of the period, and restored a backup. Submitting to the second again got 409 for the withdrawn input.
- **Cause.** The lock stayed until its session ended, because that session might already count a later input.
- **Fix.** The owner's own submission first releases the locks of its period's discarded inputs, if their sessions are open after the disk check. The store then equals an empty disk, on which a decision that counts the member locks the period again.
- **Failed attempt.** Releasing them for the whole topic, and for standing submissions too. A model that retested it saw a standing rule submit a withdrawn period again.
- **Cost.** `min_period_hours` still counts a discarded input of another period, until its session ends or the owner withdraws it.
- **Test.** The tests of discarded inputs in `tests/alliance/test_periods_across_versions.py`.
