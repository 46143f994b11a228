# The runtime under batches

A burst of 40 sessions became one instance with frames of megabytes, and the runtime had been tuned for 40 instances with frames of 11 KB.
The goal is 30 ms of CPU per node and session, including the work before the close, and 80 MB.

All runs are `python -m benchmarks.burst --nodes 16 --paused-share 0 --cheater-share 0` on 4 cores of a busy 32-core virtual machine, with Python 3.14.
Variants ran at the same time on different cores. Times are ms per node and session.

## The first profile

Dealings then had 0.9 MB per session. `perf` put 45% of all samples in the kernel, and 26% in zeroing new pages; `memmove` had 7% and AES-GCM under 3%.
Frames above the `mmap` threshold of 4 MB were mapped and unmapped at each copy, and the heap was trimmed after each batch.
`tracemalloc` showed a peak of 250 MB in the contribution phase, with five live copies of each dealing, and 50 MB in all later phases.

| One run each, cumulative | First burst | Second, third burst | Of that system time | Page faults |
|---|---|---|---|---|
| Before | 100 | 49, 53 | 18, 20 | 1,930 |
| Streamed frames | 92 | 47, 49 | 17, 16 | 1,170 |
| `mmap` only above 32 MB, no trimming by `free` | 90 | 44, 47 | 12, 17 | 330 |
| No `malloc_trim` after a batch | 87 | 34, 33 | 4, 4 | 9 |

| Copies of a large frame outside OpenSSL and the kernel | Before | After |
|---|---|---|
| Sending, whole frame | 3: batch, framing, joined ciphertext; the event loop kept the ciphertext | 0 |
| Sending, in pieces of at most 128 KB | 2 | 2 |
| Receiving, whole frame | 4: growing buffer, join, slice, batch | 1 |
| Receiving, in pieces | 3 | 2 |
| Storing | The ciphertext of a whole transaction | That of one write |

The wire format is unchanged.

## Each change alone

Members then began to [share seeds instead of vectors](dealing.md), which left 0.44 MB per session in all, and made the work before the close half of the total.
Each cell has three rounds. A round is the mean of the second and third burst, with `--runs 40,40,40 --lead 1`.

| Variant | CPU | Before the close | System time | Sampled peak, MB |
|---|---|---|---|---|
| All changes | 23.3, 22.7, 21.1 | 7.4, 7.2, 6.2 | 1.9, 1.9, 1.7 | 107, 113, 113 |
| Without grouped announcements | 24.7, 24.8, 22.9 | 9.1, 9.1, 8.0 | 2.4, 2.3, 2.0 | 108, 108, 110 |
| Without shared lane names | 24.8, 22.9, 21.6 | 8.3, 7.3, 7.0 | 2.1, 1.8, 1.5 | 121, 120, 117 |
| With a circuit and two history reads per limit preview | 24.0, 23.4, 21.5 | 8.1, 7.4, 6.7 | 1.9, 1.8, 1.5 | 106, 116, 109 |
| With cycles of 20 ms for a single instance (rejected) | 23.0, 22.7, 21.1 | 7.1, 7.5, 6.5 | 2.1, 2.4, 1.7 | 114, 106, 113 |
| All changes, second series | 22.2, 20.4, 20.6 | 6.6, 6.0, 6.5 | 1.8, 1.6, 1.6 | 108, 119, 116 |
| With the previous allocator settings | 23.2, 23.3, 22.2 | 6.7, 6.7, 6.2 | 3.4, 3.2, 3.1 | 78, 86, 92 |
| Without streamed frames | 22.0, 21.1, 19.8 | 6.3, 6.2, 6.2 | 1.9, 1.6, 1.7 | 105, 122, 107 |
| With a transaction's ciphertext built at once | 21.2, 21.3, 20.1 | 6.4, 5.9, 6.0 | 2.2, 2.1, 1.8 | 108, 105, 107 |
| Without huge pages | 22.8, 21.1, 21.1 | 6.8, 6.1, 6.1 | 2.4, 1.8, 1.7 | 106, 117, 107 |

- **Grouped announcements** save 1.8 ms, and lower the commits per session from 2.5 to 1.8. The measured version held back every inventory for 0.2 s after the previous one.
  That also delayed the second of two announcements, and a close behind it. Now only a series of more than four is grouped, and a close ends the delay.
- **Shared lane names** save 0.6 ms and 8 MB, but only where topics list the same lanes, as the benchmark's do.
- **The retained heap** now saves only 1.8 ms, and it costs memory: a node keeps the pages of its largest batch until it is idle. The limit was five minutes, and is now 5 s, because real sessions are hours apart.
  Part of the difference is sampling, since a sample every 2 s misses a short peak. The kernel's high-water mark grew by 79 to 88 MB in the first burst with either setting.
  Trimming once after the first burst, whose search pass is the largest, left 91 to 101 MB (two runs).
- **Streamed frames and the store's change** gain nothing measurable at the present sizes. They stay because they bound the memory for large sessions and slow links.
- **Cycles** pay only for many instances, so the scheduler is unchanged. The wrong guess was that one large instance would gain from fewer wake-ups too.
- **Huge pages** cost more than they save in a first burst (system time 36 against 19 ms with the large dealings, about 7 against 5 now), and make no difference later.

Not tried: socket buffer sizes, and records or ciphers, which the `ssl` module cannot select. Links, TLS and framing together take under 2 ms after the close.
The goal of 80 MB is missed. A later burst's Python heap peaks at 45 MB: mixing states 15, the sessions' specifications, histories and layouts 15, outcomes 7, and opened values 4.

## Probes behind megabytes

A link is one ordered stream. On a slow link a probe waits behind a dealing, and its receiver hears no frame until the dealing is complete, so each end would
suspect the other. A second connection or interleaved frames would let probes overtake, but would end the order that the protocol relies on. Instead, a part of a frame counts as
activity, and a link that receives bulk data answers with a ping every 0.1 s. Votes still wait behind earlier data. This was tested on loopback only.

## When a close is acknowledged

The response follows once the kernel has the close for `F + 1` neighbors, or after 5 s. Waiting for the neighbors' acknowledgements would also cover a power loss right
after the response, but would add a round trip to each of a series of closes. A close that was not sent is durable, and spreads when the organizer returns.
