# A standing rule submitted a period that was withdrawn under a version that the node does not run

- **Found by** a model that retested the fixes of the operator's tools.
- **Symptom.** A member withdrew from January, replaced its key, and submitted to February itself. January was cancelled and announced again, and the rule submitted to it.
- **Cause.** The [check for a lost withdrawal](standing-after-lost-withdrawal.md) read only the node's own sessions.
- **Fix.** A standing input also needs every session of the period that the neighbors attest. The node fetches one of a running version first; one of another version pauses the period.
- **Cost.** Such a period needs a manual submission, also if the owner never withdrew.
- **Test.** `tests/alliance/test_inputs_after_lost_state.py`.
