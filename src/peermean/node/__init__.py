"""The node process: event loop, store, HTTP API and dashboard."""
