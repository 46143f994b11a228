# Each submission read the limits of every earlier catalog

**Found by** a model that compared a burst on 64 nodes with release 0.5.0. No release has it.

**Symptom.** The p99 of the acknowledgements grew from 2.8 to 3.9 s. On 1,000 nodes the check took a quarter of the CPU time before the close, and more in every further period.

**Cause.** The [terms check](../approved-terms.md) read, sorted and joined 96 kB for each earlier catalog before it knew whether the costs were similar.

**Fix.** A reading has its served lanes in order, and is cached. Only the limits of a similar one are read. [speed-request.md](../speed-request.md) has the figures.

**Test.** `tests/files/test_limit_readings.py` counts the reads, and compares the search with a plain reference.

**Cost.** Up to 4 MB of cache. The unreleased records of readings and limits have another format.
