"""Session specifications, input encoding, and the statistics derived from exact sums."""
