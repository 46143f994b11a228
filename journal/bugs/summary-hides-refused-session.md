# After a replaced key, a standing rule overrode a withdrawal

- **Found by** a model that tested [the lookups from summaries](former-neighbors-required.md) (VB6). It was never released.
- **Symptom.** A member withdrew from a session that was then cancelled. After much turnover and a replaced key, its rule submitted to that period.
- **Cause.** A summary omits refused sessions, and had replaced the former neighbors that report them.
- **Fix.** A standing submission and a recurring announcement ask those neighbors again, but need no reply. If fewer than 3 neighbors of any one version report the session, it stays unknown; requiring them would restore the dependence.
- **Test.** `tests/node/test_period_lookup.py`. The reported case and that of the dependence pass on node processes.
- **Cost.** Those two actions wait up to 5 s for absent former neighbors of a replaced key.
