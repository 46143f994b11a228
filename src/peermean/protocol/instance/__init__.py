"""One run of the protocol."""
