"""Moves finished sessions to the store's archive, and finds them there."""
