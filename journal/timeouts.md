# One table of timeouts

Of the protocol's 50 timeouts, 22 were defined outside `core/timeouts.py`, and several named the same wait. The aim was 30.

A timeout here is a module-level constant of `protocol/` that sets a wait in seconds, round trips, rounds or hedges. Shares, rates, precisions and the burst of a quota are not counted.
Nor are multiples at a call site, of which the state filter has four, or the limits of `network/` and `node/`.

```
grep -cE '^[A-Z_]*(SECONDS|ROUND_TRIPS|ROUNDS|HEDGES)[A-Z_]* =' src/peermean/protocol/core/timeouts.py
```

There are now 33, all in that table. Every duration is a multiple of the shortest round trip or of the idle round. Five went in other changes, and twelve by merging:

| Now | Replaces |
|---|---|
| `ANSWER_ROUND_TRIPS` | The waits for a claim and for a proof of omission, and the lingering of an instance |
| `FETCH_ROUND_TRIPS` | The waits for certificates and for a vertex |
| `PROPAGATION_SECONDS` | The age of a recent announcement, and the delay of a history |
| `MAX_LAG_SECONDS` | The age of a recent history, and of a delayed phase |
| `OUTAGE_SECONDS` | A stalled instance, an unexplained delay and an unreachable witness |
| `STALL_ROUND_TRIPS`, `PROBE_INTERVAL_SECONDS`, and the longest and shortest round trip | The relay's retention, a disk check's last answer, the longest retry delay, and the pause after violations |

Only the last value changed, from 0.05 to 0.1 s. So the merging removed names, and no timer. Reaching 30 would have joined waits that are equal by accident.
