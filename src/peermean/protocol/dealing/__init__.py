"""Verifiable replicated sharing of masks and pads by their seeds, without message flow."""
