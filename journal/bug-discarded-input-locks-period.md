# An input that a restore had discarded kept its period locked

- **Found by** a model that read the code of the operator's tools.
- **Symptom.** A member withdrew from one session, submitted to another of the period, and restored a backup. Submitting to the second again got 409 for the withdrawn input.
- **Cause.** The lock stayed until its session ended, because that session might already count a later input.
- **Fix.** A submission first releases the locks of its topic's discarded inputs, if their sessions are open after the disk check. The store then equals an empty disk, on which a decision that counts the member locks the period again.
- **Cost.** None.
- **Test.** `test_discarded_input_frees_its_period_for_another_session` in `tests/alliance/test_periods_across_versions.py`.
