# Bounding what a peer's data decodes to

One 16 MiB `RouteUpdate` took 800 MB and 1 to 3 s to decode: the byte `0xe0` is an integer that Python does not cache. The handler's length check came
after decoding. About 70 fields of frames, messages, manifests and outcomes were collections without a bound, and so were a specification's lane names.

| Option | Outcome |
|---|---|
| `max_length` on each collection | Not built. A new field is unbounded by default, and nested bounds multiply |
| A size limit for each type | Not built. Messages that hold a vector of megabytes also hold lists |
| Count values in the encoding, against a base plus one for 16 bytes | Chosen. It knows no types. A fixed limit would have to admit a full frame of digests at every size |
| The same count in numba | Not built. Honest large frames are a few byte strings, so the loop in Python takes microseconds |

Three runs each of `decode_frame`, on a busy AMD EPYC host. "Before" calls the decoder directly, so it also lacks two function calls.

| Frame | Before | After |
|---|---|---|
| 16 MiB of integers | 1.2 s | Refused in 0.004 to 0.05 ms, with 2 KB |
| The worst that passes: 1.57 million integers, padded to 16 MiB | 64 to 74 ms, 76 MB | 210 to 370 ms, 76 MB |
| 512 KiB of integers, which is not counted | 18 to 21 ms, 26 MB | The same |
| A probe | 0.2 µs | 0.36 µs |
| A message with a vector of 1 MiB | 0.3 to 0.5 µs | 5 to 8 µs |
| 2,000 certificates (1.5 MB); evidence normally covers a few members | 0.5 ms | 16 to 28 ms, and again for the message inside |

The first base, 2^18, was too small for honest data: an instance result of 128 sessions lists up to 1,000 exclusions for each, at 3 values in about 13 bytes.
With 2^19 that fits up to about 1,800 members. A type that is denser passes its own `base_value_count`, as specifications do for 100,000 constraints.

This bounds memory and the pause for one frame. A neighbor that fills its 16 MiB a second with dense frames below the base can still take 0.3 to 0.7 s
of CPU a second, because rate limits count bytes and frames.
