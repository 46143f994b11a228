# A repeat waits until the previous copy has arrived

## Problem

256 sessions that closed together on 20 Mbit/s uplinks never finished ([bug](bugs/snapshot-offers-saturate-uplinks.md)). Links lose nothing silently, so a timer's resend helps only if the receiver has discarded the first copy.
The sender could not tell that from a copy in its own queue.

In the simulator, the first offers are 20 MB. Timeouts made that 2,900 MB within 11 s. The clock's round trip stayed at its minimum of 0.1 s, while the queues held minutes.
A probe is repeated every 3 s, and the answer to an earlier one is then taken for the latest one's. That underestimate was [fixed later](bugs/round-trip-underestimate.md).

## Options

Only the last was built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| Longer timeouts, or timeouts from the offer's size | They move the boundary: other senders share the uplink |
| The host reports its queue length | It does not see the kernel's buffers, a tunnel or the receiver's backlog, and the simulator would need a copy of that logic |
| The failure detector decides | A saturated uplink delays the probes, so an idle peer looks paused |
| No splits | One session that signers cannot sign would hold up 63 others |
| An acknowledgement of each frame | It adds a frame per offer and signer to every close |
| **A numbered query behind the earlier frames, sent only when a repeat is due** | Chosen. Frames arrive in order, so its receipt confirms all of them. A close without a timeout sends nothing more |

`delivery/receipts.py` serves any sender; snapshot reports and offers use it. A first copy to a further peer is not delayed, because the first peers may be paused.
An offer is split only if 3 signers of one group have received it and not signed, so that one of them is honest. Each half waits twice as long before its own split, which keeps the traffic per second constant.

## Measurements

9 simulated members, round trips of 80 ms, 5 inputs per session, one run each. The old runs were stopped at 3 GB.

| Sessions | Uplinks | Before | After |
|---|---|---|---|
| 256 | 20 Mbit/s | None done after 11 s; 2,886 MB queued, 1,531 splits | Done in 6 s; 74 MB, of which 19 MB are offers; no split |
| 64 | 2 Mbit/s | None done after 14 s; 2,861 MB queued | Done in 17 s; 33 MB, of which 8 MB are offers; no split |

The round trip now follows the queues in these runs (1.35 s and 4 s), because a probe is answered before it is repeated.

## Cost

Two frame types, in protocol 6. A repeat to a peer that has discarded the first copy is one round trip and one commit later.
