"""The outcome formats that `Plan` implements. A published result keeps the formulas of its format."""

LEGACY_FORMAT_VERSION = 3
"""Release 0.3.0. The packages `protocol.version1` and `statistics.version2` read the formats before it."""
FORMAT_VERSION = 4
