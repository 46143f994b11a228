# The start of a command and of a node

All figures are from a busy 32-core virtual machine with Python 3.14, in three alternating runs.

## Commands

`submit` and `result` took over 400 ms for 20 lanes, of which the request takes 2 to 3. The rest is imports: `typer` 95 ms, the `pydantic` that it loads 100, `httpx` 90,
and this package 60. Building the commands takes 5 ms, so registering only the invoked one would gain nothing.

Collections during the imports and at the exit took the remainder. The entry point now raises the collector's threshold and freezes the heap at exit.

| `python -m benchmarks.front_ends`, ms | Before | After |
|---|---|---|
| Submit 20 lanes | 414, 424, 472 | 374, 252, 293 |
| Submit 20,000 lanes | 426, 442, 515 | 313, 287, 386 |
| Result of 20 lanes as JSON | 413, 427, 443 | 332, 316, 251 |
| Result of 20,000 lanes as JSON | 629, 640, 529 | 391, 394, 404 |

Going further means replacing `typer` and `httpx` with the standard library. A script with many requests should use the Python client.

## The first start

About 35 kernels compile at import. The profile is flat: the first takes 3 s including numba's own start, and no other takes 2 s.

| Option | Seconds | Decision |
|---|---|---|
| No Python wrappers for inlined functions (one run) | 19.3, then 16.8 | Rejected: calling such a function from Python would crash the process |
| `register_jitable` for inlined functions (one run) | 19.3, then 18.5 | Rejected: within the noise |
| Compilation at first use | Not measured | Rejected: the first session would stall, and neighbors would mark the node as down |
| Six worker processes that fill the cache | 24.7, 20.8, 23.3, then 14.4, 13.5, 12.8 | Chosen |

The workers take three times the CPU time in all, because each repeats the imports, the inlined functions and the kernels that its own kernels call.
A called kernel must compile with its declared signature. With the caller's types instead, the cached caller could differ from one compiled without workers.
With fewer than three processors, no worker starts.
