# No digest covered a history's summary

- **Found by** a model that reviewed the protocol.
- **Symptom.** With an injected difference between summaries, honest members were accused.
- **Cause.** A composition named a history only by its session.
- **Fix.** It also has each summary's digest. A member with another summary fetches the named one, which 3 neighbors must offer, and stores it beside its own, to which stored outcomes may refer.
- **Cost and limits.** 34 bytes per history in a composition. A proposer whose summary nobody shares causes a retry.
- **Test.** `tests/protocol/test_concurrent_histories.py`.
