"""The prices that format 5 derives from the summed table of capped slopes."""
