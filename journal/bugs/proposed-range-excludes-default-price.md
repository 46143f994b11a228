# `propose-ranges` wrote a document that `create` rejects

- **Found by** a model that tested the clients.
- **Symptom.** A narrowed range excluded the lane's `default_price`.
- **Cause.** The proposal covered only the published figures.
- **Fix.** It covers the default price too.
- **Cost.** A proposed range can be wider.
- **Tests.** `tests/statistics/test_ranges.py`.
