"""The later passes of profit sessions. `statistics.profit` has their mathematics."""
