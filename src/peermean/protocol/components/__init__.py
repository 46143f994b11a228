"""What an engine's long-lived components share: their base class, their runtime and an admitted session."""
