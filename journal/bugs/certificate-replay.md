# A replayed refusal certificate stopped a decided batch

- **Found by** a model that reviewed the protocol.
- **Symptom.** A slot refused one session and opened another. One member sent the certificate of the refusal to the instance, and the opened session never ended.
- **Cause.** A slot certifies refusals and results under one consensus ID. `Certification` kept the first valid certificate, and then stopped voting and collecting.
- **Fix.** It keeps certificates by their digests, and ends only on those that the member has derived. Each needs a quorum, so a slot has at most two.
- **Elsewhere.** Vote collectors, consensus certificates and the gossip filter already key on the digest of the content.
- **Cost.** None.
- **Test.** `tests/cheaters/test_certificate_replay.py` (in commit `a2646b78`).
