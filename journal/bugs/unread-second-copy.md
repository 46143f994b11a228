# A read error in the log store never tried the second copy

- **Found by** a model that designed the store; see [store-damage](../store-damage.md).
- **Symptom.** One bad sector in the header, the log or a value prevented every start.
- **Cause.** The first `OSError` ended the read. A short read, which Linux returns before a bad page, counted as damage.
- **Fix.** Each copy is read on its own, and an unreadable one is rewritten from the other. Nothing is damaged unless all copies were read.
  A value with one copy is lost if five reads at a start fail while the header is readable. Reads of it that fail for 60 s cause such a start.
- **Cost.** While both copies of a submission are unreadable, the node does not open its store.
- **Tests.** The tests of the log store in `tests/node/test_read_errors.py`.
