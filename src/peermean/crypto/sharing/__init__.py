"""Verifiable secret sharing of vectors to the 64 share indexes of a shard, as pure functions."""
