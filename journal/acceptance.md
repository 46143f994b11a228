# Acceptance: the product as an outside user sees it

The question was whether the documented interface holds for a client that knows nothing of the code. The client used
only the standard library, against `pip install .` in a fresh virtual environment outside the checkout. It compared counts,
means, weighted means and prices with its own computation, and the result documents of all live honest nodes with each other.

All times are from a shared 32-core host with a load average of 50 to 215. They are upper bounds, not benchmarks.

## The interface

| Scenario | Outcome |
|---|---|
| 9, 12 and 24 nodes, each with two `silent`, `out-of-range`, `max-input`, `drift`, `equivocate` or `withhold` cheaters, and four mixes | Exact; every honest member counted |
| SIGKILL and SIGSTOP right after the close | Exact without them; both fetch the same result later |
| 1, 3 or 5 state directories deleted at once, the organizer's included; 8 of 9 | The old result is served again; the next session counts everyone |
| State directory deleted while a session is open | The member submits again and is counted |
| Every node killed with a session open | Every acknowledged input is counted |
| Half of the nodes paused | No result; after SIGCONT exact, with everyone counted |
| 0, 3 and 5 submitters | Refused, refused, done; the refused data is accepted in the next session |
| Repeated data | 409, and 200 with `allow_repeat` |
| `weighted_mean` and the objective with penalty 1 and 3, also with three cheaters | Exact; prices within `price_tolerance` of a bisection on the pooled data |
| `median` and `trimmed_mean`, also with three cheaters | The same on every node; both medians inspected were within `median_tolerance` |
| 10 bad session documents, 12 bad files, wrong token, method, path and role | 4xx with an `error` that names the cause |

## Findings

- **Fixed: three decimals.** A session with `decimals: 3` rejected `500.123` as ambiguous unless another cell proved the
  separator. An unquoted `lane,cost` file cannot hold a decimal comma, so in such a session it now has a decimal point.
- **Reduced: start-up of the CLI** was the only large gap between the interfaces (next section).
- **Open: `delayed` can be late.** With 40 to 50% of the members paused, a node with more than two unreachable neighbors
  reports it after 5 s in one phase. The others report `running` for 15 to 30 s (simulated, 12 to 50 members). A node
  also returns to `running` for 5 s when its phase changes.
- **Open: the first `cluster up` after installing compiles the kernels**: 21 s instead of 2.4 s, and 34 s instead of 3.8 s
  at the highest load. `--help` compiles nothing and takes 1 s.

## HTTP, Python and CLI

Milliseconds on 9 nodes, two runs each, before the change below.

| Lanes | Interface | Create | Submit | Close to result | Read the result |
|---|---|---|---|---|---|
| 5 | HTTP | 8, 16 | 10, 16 | 462, 510 | 9, 4 |
| 5 | Python | 20, 11 | 23, 7 | 604, 650 | 8, 13 |
| 5 | CLI | 1,092, 966 | 1,022, 1,048 | 2,265, 2,525 | 1,204, 1,067 |
| 2,000 | HTTP | 15, 19 | 38, 19 | 710, 444 | 17, 23 |
| 2,000 | Python | 16, 13 | 26, 18 | 563, 604 | 17, 12 |
| 2,000 | CLI | 1,134, 1,544 | 1,164, 1,325 | 2,140, 3,176 | 1,046, 1,561 |

The CLI's cost is imports, whatever the size. `peermean session` no longer loads the other command groups: over nine
alternating runs its CPU time went from 0.47 / 0.69 / 0.79 s (minimum, median, maximum) to 0.35 / 0.44 / 0.67 s. The
rest is mostly typer, pydantic, numpy and httpx. A wrong guess was the BLAS thread pool, which the CLI already limits.

## Real data, and faults in each phase

`benchmarks/airfare.py`: 37 processes published the exact means of the 53 of 470 routes that have five carriers, and
withheld the rest, identically on every node, in 1.3 s (6.2 s at the highest load).

`benchmarks/phase_faults.py` (in commit `a2646b78`): 100 processes and 200 lanes. Five members stop when the first of them reports the phase.
In two runs all 24 sessions were exact and omitted no live member. The second run; the first took 3 to 12.5 s per session:

| Phase | SIGSTOP: counted, seconds | SIGKILL: counted, seconds |
|---|---|---|
| Before the close | 95, 2.8 | 95, 2.7 |
| Contribution | 95, 2.5 | 95, 2.9 |
| Agreement | 97, 4.8 | 98, 3.9 |
| Mixing | 100, 2.7 | 100, 2.8 |
| Audit | 100, 3.3 | 100, 3.2 |
| Lanes | 100, 2.0 | 100, 2.2 |

## Fuzzing

`benchmarks/fuzz_frames.py` injected 5.2 million frames into 583 sessions of 12 members in 270 s, in every phase. No
handler raised anything but `ProtocolViolationError`, and every session was exact and counted every honest member. Seven
further runs never started, because the fuzzer's own price constraint was infeasible in their markets; it has been replaced.
A second run after that, 1.6 million frames in 178 sessions, had no failure.

To test the fuzzer, three bounds checks were removed in turn: the gossip origin, the relay source and the vertex of a
value request. The first seed found each. The fuzzer does not sign mutated content, so checks behind a signature are
reached only by the cheater strategies.

Of 600 tampered outcomes, each was rejected or rendered the identical result (`tests/protocol/test_audit.py` (in commit `a2646b78`)).
