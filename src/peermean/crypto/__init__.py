"""Field arithmetic, proofs, secret sharing and signatures, as pure functions."""
