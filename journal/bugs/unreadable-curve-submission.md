# An acknowledged curve file stopped the chain

**Found by** a model that tested the statistics.

**Symptom.** Nodes accepted curves for a large catalog, failed to read them back when the batch started, and never finished that slot.

**Cause.** The decoder allowed 3,000,000 values, fewer than a valid session can have, and the slot did not expect a decoding error.

**Fix.** The decoder's limit follows from the largest catalog and table. A submission that still cannot be decoded is withheld with an observation, and the slot goes on.

**Cost.** A malformed encoding can allocate more memory.

**Tests.** `tests/statistics/test_scales.py`, `tests/protocol/test_unreadable_submission.py`.
