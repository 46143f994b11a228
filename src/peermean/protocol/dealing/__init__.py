"""Verifiable secret sharing of masks and inputs, without message flow."""
