# A member could block a pending addition

- **Found by** a model that reviewed the roster proposals.
- **Symptom.** A member rotated to the exchange key of a pending request, which then no longer applied. The same worked with the vote key, because its proof of possession names no member and can be copied.
- **Cause.** A roster required all three keys to be distinct, but a record proves only its signing key.
- **Fix.** Only names and signing keys must be distinct.
- **Why that is safe.** The copier lacks the secret. Its links use its signing key. Tunnels, relayed frames, receipts and share streams all bind the member or its share index, so nothing that is meant for one of the two is valid for the other.
  With a copied vote key, anybody can repeat the owner's vote in the copier's name. The copier counts as a cheater, which may cast that vote anyway.
- **Rejected.** A proof of possession for X25519 keys. It needs a new record format, and released records would have none.
- **Test.** `tests/membership/test_copied_public_keys.py`, and `tests/faults/test_copied_keys.py` on the whole engine.
