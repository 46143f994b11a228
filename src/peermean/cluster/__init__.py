"""A local alliance in which every node is its own process, for trials, tests and benchmarks."""
