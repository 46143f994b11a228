# Baseline commits

| Commit | Meaning |
|---|---|
| `3bab50b`, tagged `baseline` | The first that does the whole job on real processes |
| `b33b8af`, tagged `all-promises` | The first with all five promises tested against every cheater strategy, after the security review's fixes |

The steps were written side by side, so `baseline` already has the range proof, lane masks, quantized mixing and relayed votes. It is not a naive
version, and gains against it are smaller than they would be against one.

## `baseline` on one host

`python -m benchmarks.burst --cheater-share 0 --runs 1,1`: 1,000 processes, 2,000 lanes, 5% paused, on a 32-core AMD EPYC virtual machine. A 1,000-process run of the textbook protocol
shared the host for part of the first session. Both results were exact and identical on all nodes.

| Session | p99 from close | CPU per node | Sent per node | Memory per node |
|---|---|---|---|---|
| First | 78.8 s | 1,515 ms | 2.31 MB | 28 MB |
| Second | 42.1 s | 994 ms | 2.10 MB | 33 MB |

Start-up took 44 s. Most of that CPU was failure detection; see [clock.md](clock.md). Later comparisons are in [speed.md](speed.md).

## `baseline` against `8de2f6b`

`python -m benchmarks.burst --nodes 200 --cheater-share 0 --runs 1,20`, alternately three times each on an otherwise idle 32-core machine.
`all-promises` is 13 commits later, with small fixes and reorganizations, and was not timed separately.

| | `baseline` | `8de2f6b` |
|---|---|---|
| 20 sessions: p99, s | 37.1, 26.5, 31.0 | 19.3, 17.7, 18.9 |
| 20 sessions: CPU per node and session, ms | 269, 204, 230 | 125, 115, 131 |
| 20 sessions: MB per node and session | 1.68, 1.69, 1.64 | 1.52, 1.48, 1.51 |
| 20 sessions: peak memory per node, MB | 81, 80, 80 | 56, 58, 58 |
| One session: p99, s | 3.3, 1.8, 1.9 | 2.2, 1.7, 3.3 |
| One session: CPU per node, ms | 448, 284, 300 | 249, 221, 263 |
