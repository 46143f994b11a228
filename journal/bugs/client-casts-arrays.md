# The Python client changed the arrays of a submission

**Found by** a model that tested the clients.

**Symptom.** With an integer `present`, every lane got the second lane's cost. Float costs were truncated.

**Cause.** `Submission.to_bytes` indexed and cast without checks, and the node sees only the result.

**Fix.** It checks types and shapes, and rejects a cast that changes a value.

**Cost.** None.

**Test.** `tests/statistics/test_submission_encoding.py`.
