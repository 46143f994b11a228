# Errors quoted a token, or named another cause

**Found by** a model that tested files in 0.5.0 (F16, F17, F18).

**Symptom.** A token with its newline was printed in an error. A renewed API certificate looked like a stopped node. A byte order mark and UTF-16 gave errors about other things.

**Cause.** The libraries' errors were passed on.

**Fix.** The client strips the token and checks it first. A failed check of the pinned certificate has its own error and `doctor` code. Configurations and documents share one reader that accepts a byte order mark, and `json.detect_encoding` decodes a session document.

**Cost.** None.

**Tests.** `tests/node/test_operator_errors.py`, which were expected failures.
