"""Two-phase Byzantine consensus on one value."""
