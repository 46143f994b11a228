# A stopped issuer delayed an acknowledgement by 10 s

- **Found by** a model that reviewed 0.5.0 (K55).
- **Cause.** An owner that holds its issuer's shares allowed for five uploads, since a probe's answer waits behind them. But any frame shows that the issuer runs, and one arrives within the time of one share.
- **Fix.** Every owner replaces an issuer that is silent for twice the time of its own sharing. After a failure, only the timeout's fixed part triples.
- **Test.** `tests/protocol/entry/test_stopped_issuers.py`.
- **Cost.** An issuer that uploads a much longer sharing to its owner can be replaced. One that answers probes and stalls still gets up to five times the owner's sharing, so two of them can outlast a call.
