# The layout of the summed vector

## Problem

Every element of the vector is masked, shared, and sent to 8 neighbors in each mixing round, so its length
sets most of a session's bytes. The field has 31 bits and a sum must not wrap, which leaves 20.9 bits per member
at 1,000 members. Freight ranges need up to 23 bits, and each lane also needs a contributor count.

## Options

For 2,000 generated freight lanes and 1,000 members, without the 16 blinding elements. Only the last row was
built; the others are counted from the same catalog.

| Layout | Elements |
|---|---|
| Two value channels and a count on every lane | 6,000 |
| Lanes sorted by width, a second channel for the wider half only | 5,000 |
| The second channel only on the 82 lanes that need it | 4,082 |
| Counts of the two halves packed in one element | 3,082 |
| Three counts per element (base 1,001), cut across the halves | 2,749 |

An output of the circuit spans a whole block. Multiplying it by a public 0/1 row makes it zero on the other
lanes, and outputs may overlap, so a partial channel costs one witness row (about 450 bytes of proof per chunk)
and no padding. The overlap needs other channels on both sides, which is why there are always two blocks.

The first channel takes the high bits. With the low bits first, the second channel's sum would be the number
of members above 20,971.52 on that lane.

Building the layout takes 1.5 ms, and compiling its constraint system 1.7 ms more.

## Volume times cost

The product has up to 37 bits.

| Option | Channels for the product | Extra witness bits |
|---|---|---|
| Volume times each 7-bit limb of the cost (counted, not built) | 3 to 4 | none |
| Long multiplication with binary digits | 2 | about 50 |

My first guess was that witness bits are the expensive part. They are not. The digits of volume and product together took
proving from 5 to 12 ms and the proof from 93 to 164 KB, while in the simulator one more channel of 2,000 elements
costs about 0.8 MB per node. Long multiplication also opens fewer sums of partial products.

Three elements per lane (volume, and two for the product) are the minimum for an exact result at 1,000
members: 13.3 + 32.4 bits of value plus 10 bits of headroom per field exceed two elements.

## The size limit

The first limit, 640,000 table cells, was a guess. A curve session with 20,000 lanes (260,000 groups) produced a
24 MB frame in the simulator, which real links refuse at 16 MiB. The limit is now 120,000 groups.

## Rounding

The mean was first computed as `sum / count / scale`. That differs from the directly computed quotient in the
last bit on some lanes, which the simulator's exact comparison caught. It is now one division.

## The cost of each exact statistic in release 0.2.0

One exact session of 1,000 members and 2,000 lanes in the simulator, which runs the production protocol without TLS or
disks. CPU and bytes are per node, from one run on a shared 32-core AMD EPYC host; byte counts are stable and times
vary by up to 2x.

| Session | Elements | Opening stages | CPU | Bytes sent |
|---|---|---|---|---|
| `mean` | 2,765 | 1 | 54 ms | 0.8 MB |
| Quadratic `price` alone | 6,683 | 1 | 87 ms | 1.4 MB |
| `mean` and quadratic `price`, or `weighted_mean` | 8,765 | 1 | 94 ms | 1.6 MB |
| `mean` and `trimmed_mean` | 10,765 | 4 | 89 ms | 1.6 MB |
| `mean` and a tabulated `price` | 26,765 | 5 | 185 ms | 4.2 MB |

Command: `python -m benchmarks.statistics_sessions 1000 1` (10 minutes, up to 25 GB of memory). With 2,000 linked lanes, one
node also runs the solver: 20 ms for quadratics and 0.7 s for tabulated costs, in `benchmarks.statistics_accuracy`.
