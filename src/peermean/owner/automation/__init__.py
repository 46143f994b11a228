"""Standing submissions: the files that they follow, and the decisions on each export."""
