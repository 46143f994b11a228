# Invalid configurations crashed the node or were accepted

- **Found by** a model that tested the operator's tools.
- **Symptom.** An unknown `~user`, a NUL in a path, a host such as `a..b` and deeply nested TOML gave a traceback. An unknown key in `read_options` and a token with a trailing space were accepted.
- **Cause.** `load_config` did not check them.
- **Fix.** It rejects each, and names the cause.
- **Cost.** A node with such a key or token no longer starts until the file is corrected.
- **Test.** `test_invalid_file_names_the_cause` in `tests/node/test_config.py`.
