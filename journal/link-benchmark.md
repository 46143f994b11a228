# An uplink per member on one machine

## Problem

Every benchmark had a fast network, or pooled the uplinks of a machine's nodes. With one machine and 20 Mbit/s per node, a burst of 0.6.0 took 79 s from the close to the result instead of 0.5 s.
The simulator explained half of that. It has no TCP, so it has no slow start, no loss and no router's queue.

## Options

| Option | Verdict |
|---|---|
| Delay each frame in the engine, as `--round-trip-ms` did | No rate, and free handshakes. Deleted |
| A TCP proxy per node | It ends each connection on loopback, so TCP never sees a queue or a loss |
| The kernel's `netem` | The test machines' kernel lacks it, and `tbf` has no delay |
| One namespace, and an address per node | A dialer does not bind its address, so a packet does not show its sender without a change of the product |
| **A namespace and a TUN device per member, and a router in C** | Chosen. The device identifies the sender, and release 0.6.0 runs unchanged |

The router keeps one departure time per uplink and one heap of packets per process, with a process per 16 hosts. The conditions and counters are in shared memory.
It forwarded 3.3 GB in a burst of 64 nodes, and delivered packets 0.1 to 1 ms late on average at a load average of 35 on 32 cores. At 150, that rose to 7 to 15 ms.

Namespaces are held by descriptors instead of names, so a crash leaves none. A launcher that wraps the cluster's own moves each node into its namespace after the fork.

## Baseline: release 0.6.0, 64 nodes

`--nodes 64 --runs 40,40:uplink-mbit=20:round-trip-ms=60`, second run, with CUBIC. One run on a shared 32-core machine, at a load average of 37. The nodes were not yet restarted between the runs.

| Phase | 50%, s | 90%, s | Last, s | Computing | Awaiting a core | Sending | On disk | Waiting | The last node |
|---|---|---|---|---|---|---|---|---|---|
| Acknowledgements, from the first submission | 18.6 | 24.8 | 33.2 | 14% | 8% | 38% | 4% | 47% | Sent 52 MB, and mostly waited |
| Freeze, from the close | 0.15 | 0.18 | 0.19 | 20% | 11% | 11% | 11% | 47% | |
| Lane masks | 17.4 | 17.5 | 17.5 | 15% | 19% | 39% | 4% | 37% | All end together, with the last dealing |
| Snapshot certificates | 17.6 | 17.7 | 17.7 | 14% | 4% | 45% | 1% | 36% | |
| Manifest | 18.0 | 18.0 | 18.0 | 13% | 5% | 14% | 4% | 64% | |
| Totals | 19.0 | 19.2 | 19.3 | 11% | 2% | 34% | 0% | 55% | Waited |
| Results | 19.1 | 19.2 | 19.3 | 16% | 5% | 5% | 5% | 70% | Waited |

Running nodes answered 473 submissions with 503. The routers dropped 2.5% of the packets, and the others waited 71 ms on average.

A second run, with the restart and at a load average of 26, had its acknowledgements after 19.9, 25.5 and 40.2 s, and 553 answers of 503. Its results took 38 s: one dealer sent 81 MB after the close.

| MB before / after the close | Median node | Busiest node |
|---|---|---|
| All | 25.7 / 15.2 | 60.7 / 24.2 |
| Shares of the input | 7.3 / 0 | 7.3 / 0 |
| Shares of masks | 7.3 / 0 | 14.2 / 0 |
| Shares of lane masks | 0 / 0 | 27.7 / 7.9 |
| Proofs and offsets for verifiers | 4.1 / 0 | 5.9 / 0 |
| Summation | 0 / 7.4 | 0 / 10.2 |
| Snapshot reports, offers and certificates | 0 / 4.0 | 0 / 3.6 |

The median node's own bytes need 10 s before the close and 6 s after it. So acknowledgements took twice their limit, and the close waited for lane masks. The sessions then certified one by one, which made the snapshots' frames 4 MB.

## What the first version got wrong

- **A slow run after a fast one was no slow network.** TCP remembers a connection's shortest round trip for 5 minutes, and a node's clock for good. The nodes now restart when the links change.
- **400 requests per host meant 10 members at a time.** That limit protects the processors on a fast network. With an uplink limit, all members submit at once.
- **A host without an honest node skipped the checks of its sessions**, and one without a submitting member crashed.
- **The announcements give lane masks a lead.** They are sequential, and took 12 s before the first submission.

## Limits

[The comparison with one machine per node](office-close.md#the-emulation-against-separate-machines) has the same acknowledgements within a quarter. Two more runs of the baseline, at a load average of 150, took 61 and 69 s to the median acknowledgement, so the report now shows the time that nodes await a core.
