"""Where the time of a burst goes."""
