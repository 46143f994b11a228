# A repeated `join` ignored another listening address

- **Found by** a model that tested the commands after 0.5.0.
- **Cause.** Only the first run writes the configuration.
- **Fix.** Another `--listen-address` or `--api-address` is reported, with the file to edit. Rewriting it would lose the operator's comments, and an error broke a test that repeats `join` with a new port.
- **Test.** `tests/alliance/test_repeated_join.py`.
- **Cost.** None is known; it was not measured.
