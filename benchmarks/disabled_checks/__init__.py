"""Mutation testing of the protocol's verifications."""
