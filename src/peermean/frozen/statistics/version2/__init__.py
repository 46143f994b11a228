"""Derives the results and histories of outcome format 2 from their sums. Nothing here may change.

A protected session of that format had up to five passes: searches for the lanes' bands, and passes over the
bands. journal/protected-sessions.md describes what members contributed to them.
"""
