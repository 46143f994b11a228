"""Reliable delivery, broadcast, fetching and collection on top of the links."""
