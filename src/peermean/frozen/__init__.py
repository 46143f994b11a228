"""Verifies the outcomes of the released formats 1 to 4, and derives their results, histories and reports.

An outcome holds only sums, so every figure is derived anew at each reading. No behavior of this package may
change, not even to correct an error. It imports neither `protocol` nor `statistics`, so those can change
freely. Its functions take encoded outcomes, specifications and submissions. The exception is `version5`,
which shares its vector with `statistics`. See journal/frozen-formats.md.
"""

LAST_FROZEN_VERSION = 4
"""The newest outcome format that this package decodes and verifies."""
IMPLICIT_FORMAT_VERSION = 3
"""The outcome format of a stored composition or session progress that encodes none."""
