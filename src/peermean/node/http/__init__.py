"""The HTTP API through which a node serves its owner."""
