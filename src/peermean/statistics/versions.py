"""The outcome format that `Plan` implements. The package `peermean.frozen` reads the released ones."""

FORMAT_VERSION = 5
