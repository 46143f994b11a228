"""A quorum's signature on the results of an instance, one digest per session."""
