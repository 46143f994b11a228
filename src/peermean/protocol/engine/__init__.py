"""One member under one roster."""
