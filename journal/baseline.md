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
`all-promises` is 13 commits later, with small fixes and reorganizations.

| | `baseline` | `8de2f6b` |
|---|---|---|
| 20 sessions: p99, s | 37.1, 26.5, 31.0 | 19.3, 17.7, 18.9 |
| 20 sessions: CPU per node and session, ms | 269, 204, 230 | 125, 115, 131 |
| 20 sessions: MB per node and session | 1.68, 1.69, 1.64 | 1.52, 1.48, 1.51 |
| 20 sessions: peak memory per node, MB | 81, 80, 80 | 56, 58, 58 |
| One session: p99, s | 3.3, 1.8, 1.9 | 2.2, 1.7, 3.3 |
| One session: CPU per node, ms | 448, 284, 300 | 249, 221, 263 |

## Both against `4877dab`

`python -m benchmarks.burst --cheater-share 0 --runs 1,40` with seeds 31 to 33, alternately on the same 32 machines of 8 cores, all with Python 3.14. `baseline` has no cheater strategies.
`4877dab` includes its launcher's huge pages and batch scheduling.

| | `baseline` | `all-promises` | `4877dab` |
|---|---|---|---|
| 40 sessions: p99, s | 63.1, 63.8, 65.7 | 34.6, 49.6, 39.1 | 21.5, 23.6, 21.1 |
| CPU per node and session, ms | 261, 265, 271 | 138, 150, 139 | 88, 91, 88 |
| MB per node and session | 1.86, 1.89, 1.88 | 1.68, 1.75, 1.70 | 1.64, 1.64, 1.64 |
| Peak memory per node, MB | 171, 172, 172 | 116, 117, 117 | 72, 70, 73 |
| One session: p99, s | 8.6, 4.1, 3.8 | 4.7, 5.7, 3.9 | 2.5, 2.4, 2.4 |

On one idle 32-core machine with Python 3.11, `--nodes 200 --runs 1,20` took 30.4, 31.6 and 26.1 s on `baseline`, and 10.3, 12.0 and 11.0 s on `4877dab`.

## `baseline` and release 0.1.0 against batches

Bursts of 40 with seeds 61 to 63, alternately on 32 machines of 8 cores. `baseline` has no cheaters, and `a40baf7` no timing cheaters. The runs with batches are on commits from `74b133e` to `03d7983`.

| | `baseline` | `a40baf7` | With batches, two bursts per seed |
|---|---|---|---|
| p99, s | 64.8, 68.8, 63.0 | 21.6, 21.0, 23.7 | 7.6, 8.5; 7.5, 7.3; 10.9, 7.7 |
| CPU per node and session, ms | 267, 269, 254 | 87, 86, 90 | 26, 27; 25, 25; 28, 26 |
| MB per node and session | 1.87, 1.90, 1.86 | 1.64, 1.63, 1.67 | 0.34, 0.34; 0.28, 0.31; 0.36, 0.35 |
| Live members counted, % | 99.36, 99.22, 99.17 | 99.99, 100, 100 | 99.89, 99.45; 100, 99.78; 100, 100 |
