"""The outcome format that `Plan` implements. The package `peermean.frozen` reads the released ones."""

FORMAT_VERSION = 6
REFUSAL_FORMAT_VERSION = 5
"""A refusal has no figures. In one format, members certify the same refusal before and after an upgrade."""
