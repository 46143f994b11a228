"""The dashboard that a node serves to its owner: static files that call the HTTP API."""
