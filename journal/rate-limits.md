# A rate limit per peer

Quotas bounded what a peer could queue, but not how fast it sent. Two flooding members of 16 made the later bursts take twice as long.

## Design

- **Backpressure, not dropping.** A peer above its rate is not read, so TCP makes it wait. The protocol resends only after a link loss, so a dropped frame of an honest peer would need one.
- **One token bucket per member**, which survives its links. It is charged for frames, TLS records, bytes, handshakes, immediate replies (a small request can fetch a large outcome), and invalid frames.
- **The rates** are 5,000 frames or 16 MiB a second, for bursts of 8 s, and a quarter of that for a member that is no neighbor. A burst of 40 sessions sends under 5 MB per neighbor.
  No honest member was throttled in any benchmark run without cheaters.
- **Invalid session messages** are handled later than they are read, and one can cost a pairing. After 32 of them, each further one makes its sender's frames wait for 50 ms.

Charging measured CPU time was considered and not built: an honest neighbor that serves a catch-up causes long verifications, and the limit would depend on the machine.

## Measured

`python -m benchmarks.burst --nodes 16 --runs 40,40 --lead 1 --paused-share 0 --cheater-share 0.125 --strategies flood`, on 4 cores of a busy machine with Python 3.14, three rounds.
CPU is in ms per node and session after the close, and includes the flooders' own.

| | First burst, p99 s | CPU | Second burst, p99 s | CPU |
|---|---|---|---|---|
| No flooders | 7.0, 8.6, 8.0 | 38, 38, 37 | 3.2, 3.4, 2.3 | 14, 15, 13 |
| Two flooders, no limit | 12.1, 14.6, 12.0 | 66, 72, 64 | 7.4, 6.2, 3.7 | 31, 30, 22 |
| Two flooders, limit | 10.5, 17.2, 14.2 | 49, 55, 45 | 3.2, 3.8, 2.5 | 17, 17, 14 |

The limit restores the second burst, but not the latency of the first. The extra time is in the contribution phase: a throttled flooder's protocol messages wait behind its own flood,
so it acts like a [slow member](cheaters.md) until its neighbors remember it as late. They now do so as soon as they throttle it.
That takes the first burst from 14.7, 16.7 and 11.9 s to 11.3, 10.3 and 11.2 s, against 6.5 s without flooders (all run at the same time).

Handshakes are charged only after they have been computed, and those of strangers not at all; `max_inbound_handshakes` bounds only their number at a time.

## Relayed frames

A model-made review found that one cheater could exclude any member. It sent each of the victim's neighbors 800 relayed frames a second with a wrong authenticator, well within its own limit.
The victim charged every one to the honest relay as a violation. On 10 node processes, it had stopped reading all seven honest neighbors after 15 s, and was not counted.

| Option | Verdict |
|---|---|
| Charge the relay nothing | Any peer could flood by posing as a relay |
| Only stop charging the violation | Several cheaters, or one through several relays, still fill the link |
| A quota per incoming peer | Their sum exceeds the link's limit |
| **Also a quota per next hop, at under half of the lowest limit** | Chosen. Nobody is throttled. A flood displaces relayed reports and votes, which the collector then polls |

The same review found a second reflection. A replayed decision made its receiver send its inventory to all neighbors, and an unknown close reset the delay between inventories.
The neighbors counted those beyond their quota as violations, and the victim was excluded. Now only a new decision causes an inventory.
The rule for new code: a frame that a peer can repeat at will must cause no frame to a third member.
