# `session create --help` stated a default grace period of 1.2 s

- **Found by** a model that tested the clients.
- **Symptom.** The default is 0.
- **Cause.** The help repeats the constant as text.
- **Fix.** It states 0, and a test compares the two.
- **Cost.** None.
- **Tests.** `tests/cli/test_help.py`.
