# The textbook design, and why it is only the baseline

The published recipe for private, attack-resistant averaging has two parts. Each node adds decaying masks that
sum to zero over time, and each round it discards the F = 2 most extreme neighbor values above and below its own
(W-MSR). `benchmarks/textbook/` implements it as it stands: degree 8, 300 rounds, float64, uniform masks that start
at 100 times a typical cost and decay by 0.9 per round.

## It gives wrong answers

`python -m benchmarks.textbook.simulation --seed S`: 900 nodes, 40 lanes, lognormal costs with median 2,000. The
table has the largest error of any correct node and lane, against the mean of the correct nodes.

| Set-up | Seeds 1, 2, 3 | Skewed costs (`--spread 1`) |
|---|---|---|
| Masks alone | 6e-10, 5e-10, 6e-10 % | 4e-10 % |
| Masks, 45 crashes in the first 30 rounds | 29, 32, 36 % | 19 % |
| Filter alone | 4.1, 3.9, 4.4 % | 35 % |
| Filter, 45 cheaters inside the trim band | 1.5, 0.9, 1.4 % | 28 % |
| Masks and filter, no fault at all | 297, 250, 377 % | 197 % |
| Masks and filter, 45 cheaters inside the trim band | 3,699, 3,855, 3,777 % | 2,432 % |

1. **A crash leaves a mask behind.** Only its owner could have cancelled it.
2. **The filter breaks the cancellation.** Discarding a value changes the sum, and while the masks are large,
   what is discarded is mostly mask. Even without masks, W-MSR ends nearer the median than the mean.
3. **A cheater hides in the masks.** Ours sends each neighbor the largest value that this neighbor still keeps.
   It is never discarded, and the band is as wide as the masks.

One surprise: without masks, the cheaters made the result more accurate. The filter's own bias on right-skewed
costs is downward, and they pushed upward. The damage in the last row therefore comes from the masks' amplitude.

## It does not hide the inputs

An observer who holds all messages into and out of a node repeats each of its updates. Whatever the node sent
beyond the update is its perturbation, and those sum to zero:

    input = sum of sent messages - sum of recomputed states

`recover_input` got all 900 inputs to within 1e-8, with and without the filter. The filter is no obstacle,
because it is a deterministic function of the same messages. Larger masks only add rounding error.

## Its cost on real processes

`python -m benchmarks.textbook` forks one process per node on peermean's TLS transport, with the allocator
settings of `peermean cluster`. CPU is user plus system time of the 300 rounds, without start-up and handshakes. The host was
a 32-core AMD EPYC virtual machine that ran other jobs, so repeated runs differ by up to 30%.

The baseline should be as fast as an expert would make it. Each step, measured alone:

| Step | Before | After |
|---|---|---|
| Filter: one numba pass over the received buffers, in place of stacking and sorting with numpy | 113 us per round | 4.1 us |
| 4 sessions in one frame (24 nodes on 6 cores, three runs) | 209, 267, 251 ms per node and session | 116, 136, 105 ms |
| 8 sessions in one frame, in place of 4 | 116, 136, 105 ms | 137, 119, 100 ms |
| malloc's mmap and trim thresholds raised from 128 KB | 144, 111 ms | 136, 105 ms |

Batches of 2 and 16 gave 127 and 123 ms in one run each. Beyond 4 the gain is within the noise, so 4 is the default.
Masks come from a non-cryptographic generator (5.9 us per round), which favors the baseline. Arithmetic is then 3 ms
per session; the rest is moving 38 MB through TLS and the kernel.

| `--nodes 1000 --sessions 4`, one run | |
|---|---|
| CPU per node and session | 187 ms |
| Bytes sent per node and session, with TLS | 38.46 MB |
| Elapsed time of the 4 sessions | 60 s, with other jobs on the host |
| Worst error on generated freight data | 2,194 % |

With `--no-filter` the same processes compute the mean to better than 1e-6 %, which `tests/benchmarks/test_textbook.py` checks.
The error is the protocol's and not the harness's.

## Flower's SecAgg+ on the same sum

`benchmarks/flower_secagg.py` runs Flower 1.42's own workflow and client code in one process, with serialized messages but no
sockets, TLS or disk. 1,000 members, 2,000 costs and 2,000 presence flags each, 9 shares, three runs on the same host:

| | Each member | The server |
|---|---|---|
| CPU per session | 36, 37, 39 ms | 19.8, 20.1, 20.3 s |
| Bytes sent per session | 38.5 KB | 9.5 MB, without distributing the result |

It sends a thousandth of the textbook's bytes, but it solves a smaller problem:

- **It checks no inputs.** With `--cheater`, one client adds a constant to its masked vector. The round completes
  normally, and the worst lane's mean is off by 1.7 million dollars.
- Its server learns the sum on every lane, also where one member serves it, and members must trust what it reports.
- Its 32-bit modulus leaves 22 bits per value at 1,000 members. Honest runs were off by up to 0.67 cents.

## Decision

Masks and a neighbor filter stay, and each cause of failure is removed. Masks are secret-shared before use, so a
crash leaves none behind. A discarded state is recomputed, so filtering does not change the sum. The sum is exact and
audited, so a cheater can lie only about its own input, whose range it must prove. Masks come from neighbors rather than
from the node itself, so one hidden incoming link defeats the observer.
