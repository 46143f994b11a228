"""Office links on one Linux machine, for benchmarks and tests (docs/performance.md)."""
