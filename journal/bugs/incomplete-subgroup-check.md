# An allowed PyNaCl accepted fraud proofs against honest dealers

- **Found by** a model that checked the dependencies of 0.5.0 (X1).
- **Symptom.** With PyNaCl 1.5.0 to 1.6.1, a disclosed secret with a component of order 2 passed, so holders disclosed an honest dealer's shares.
- **Cause.** libsodium's subgroup check accepted such points, and nothing tested the lowest versions.
- **Fix.** The lower bound is 1.6.2. A build can still link an old system library, so `key_exchange` tries such a point at its import and refuses to load. `make test-lowest`, which CI runs, tests the cryptography on the lowest allowed versions.
- **Test.** `tests/crypto/sharing/test_subgroup_check.py`. With PyNaCl 1.6.1, `node run` exits with 3 and names the cause.
- **Cost.** One point conversion per start.
