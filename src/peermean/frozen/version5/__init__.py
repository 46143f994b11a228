"""Derives the figures of outcome format 5, and finishes the sessions that release 0.5.0 has admitted.

Format 6 has the history encoding of format 5, and its vector except for the distant volumes, so this package
shares those with `statistics`. It has its own copy of each module whose figures format 6 derives differently.
"""

FORMAT_VERSION = 5
