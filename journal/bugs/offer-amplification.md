# A late holder fetched each missing share six times

Found by a model that ran the entry protocol under overload.

- **Symptom.** The slowest holders decrypted 250 to 400 `OffsetReply` frames for 30 missing shares.
- **Cause.** All six signers offer a share. The holder remembered its request for one round of 0.1 s, and under load the offers arrive further apart.
- **Fix.** It declines further offers for 3 s after any request, also one of the repair. It drops a needless reply before checking its header.
- **Test.** `test_missing_share_is_requested_from_a_further_verifier_only_after_a_timeout` in `tests/protocol/entry/test_holder_cost.py`.
- **Cost.** A verifier that offers and does not deliver delays the share by 3 s and the next offer's interval. The repair's own requests, such as those for a manifest, do not wait.
