"""The figures and the next bands that format 5 derives from a protected session's sums."""
