# The close on office links

## Questions for many machines

256 node processes on one 32-core machine wait for a core 56 to 71% of the time, so that machine cannot time their links.

1. Do the emulated links of `benchmarks.burst` give the times of one machine per node? 64 one-core machines answer that.
2. Where does the time of the close go at 256 nodes with real TCP, once no lane mask follows it? That needs 256 machines.
3. Do the timeouts that follow the payloads' delays prevent the collapse on real TCP, and should payloads be background frames? The same 256 machines answer that.
