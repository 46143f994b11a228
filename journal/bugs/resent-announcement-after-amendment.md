# An announcement resent after an amendment opened a second session

- **Found by** models that tested rosters and clients.
- **Symptom.** The inputs split between two sessions, and both were refused.
- **Cause.** Only the newest version was searched for the document.
- **Fix.** Every version is searched. After a lost disk, the [lookup across versions](period-lock-across-versions.md) names the period's sessions, and the node answers 503 until it has fetched them.
- **Follow-up.** A model that retested it could not announce a session again that a stricter policy had blocked. Such a session is now skipped.
- **Cost.** That of the lookup.
- **Tests.** `tests/alliance/test_periods_across_versions.py`.
