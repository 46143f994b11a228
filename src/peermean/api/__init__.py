"""What a node and its clients share: the configuration file and the documents of the HTTP API."""
