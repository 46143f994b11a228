"""The published protocol (decaying masks and W-MSR): the baseline for speed, and its failures."""
