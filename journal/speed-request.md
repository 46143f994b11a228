# The submitting side of a burst

## Problem

On 1,000 nodes at commit 1ae10b34, a burst of 40 sessions with a history took 4.7 s of CPU per node before the close. About half was the submitting side:
the request (1.48 s), the owner's witness, proof and dealing (0.34), the layouts (0.16), the verifiers (0.12), the announcements (0.11) and the issuer (0.08).
On 64 nodes, the p99 of a burst's acknowledgements had grown from 2.8 s in release 0.5.0 to 3.9 s.

| Suspect | Finding |
|---|---|
| The [terms check](approved-terms.md) | **The cause:** 1.2 of the request's 1.48 s, and more with every further catalog |
| Longer vectors in format 6 | Equal without liars: 6,711 elements for a new topic, then 2,895. Three liars made 292 lanes provisional, so a topic's second period had 5,524, and 40 sessions needed two entries. Commit 484f081f made that 3,011 |
| The new file reader | A plain file is unchanged. Another CSV file took 2.0 instead of 1.5 ms for 40 rows, and 46 instead of 38 ms for 2,000. The benchmark's files are plain |

## The limit

Per session of a batch, on one core with a warm heap: 0.7 ms for the proof's transforms and hashes, 0.1 ms for its six checks, and about 1.5 ms for two dealings, by the profile.
The checks of a request and an announcement, the layout and the witness make about 150 passes over 2,000 lanes (estimated), which is under 0.5 ms. So the limit is near 3 ms, against 62 ms before and 23 now, both at four nodes per core.

## Result

`python -m benchmarks.burst --nodes 16 --runs 40,40,1 --lead 2 --settle 2` on 4 cores of a host with a load of about 40, with a sampler of the main thread.
Commit 1ae10b34 alternated three times with itself plus only the changes below. Milliseconds per node and run; a member there serves about 900 lanes.

| | 40 with a history, before | After | 40 new topics, before | After | One session, before | After |
|---|---|---|---|---|---|---|
| Terms check | 1,443, 1,264, 1,400 | 73, 83, 88 | 243, 260, 205 | 40, 40, 33 | 50, 45, 44 | 6, 6, 6 |
| Rest of the request | 391, 365, 405 | 269, 286, 320 | 294, 312, 273 | 283, 288, 253 | 17, 12, 15 | 15, 14, 17 |
| Layouts | 173, 156, 174 | 108, 119, 120 | 175, 185, 139 | 141, 128, 87 | 8, 5, 5 | 4, 3, 3 |
| Witnesses | 109, 95, 102 | 44, 47, 54 | 113, 95, 93 | 45, 41, 40 | 5, 4, 5 | 2, 2, 2 |
| Proving | 90, 75, 89 | 68, 77, 81 | 110, 98, 97 | 97, 99, 102 | 8, 6, 8 | 8, 5, 7 |
| Dealing (unchanged) | 101, 101, 112 | 108, 94, 102 | 168, 190, 149 | 190, 167, 179 | 13, 9, 10 | 11, 10, 14 |
| Verifiers | 126, 105, 138 | 113, 84, 102 | 141, 119, 127 | 117, 120, 107 | 40, 29, 35 | 33, 29, 33 |
| Announcements | 132, 133, 120 | 94, 100, 87 | 93, 82, 77 | 85, 79, 76 | 4, 4, 3 | 3, 4, 3 |
| **Sum** | **2,565, 2,293, 2,540** | **877, 890, 952** | 1,337, 1,340, 1,160 | 998, 961, 877 | 144, 114, 124 | 82, 72, 85 |
| p99 of the acknowledgements, s | 13.8, 11.1, 10.9 | 5.3, 6.0, 6.1 | 8.5, 7.6, 6.7 | 6.8, 6.2, 6.8 | 2.0, 1.7, 2.0 | 1.4, 1.6, 1.6 |
| Peak MB | 178, 174, 177 | 166, 167, 163 | 168, 171, 172 | 169, 153, 161 | 114, 107, 114 | 109, 119, 107 |

The aim was a factor of 2.5. The burst with a history has 2.7, **new topics only 1.4, and one session 1.6.** Most of the gain undoes the regression.
Against release 0.5.0, that burst's p99 was 5.8, 5.7 and 4.3 s instead of 6.7, 5.5 and 6.8 s, and its peak 157 to 163 MB instead of 169 to 174. The host's load fell during the last run.

On 1,000 nodes, one run each and with everybody's changes, the same sum before the close went from 2,245 to 1,048 ms with a history, from 1,260 to 1,201 for new topics, and from 117 to 84 for one session.
The second run's machines seem slower: the nearly unchanged prover took 175 instead of 123 ms for new topics. So these runs confirm only the gain in the terms check, from 1,162 to 104 ms.

## What each change gains

Rows with three values are alternated runs in one process, for 40 sessions of 1,000 members. The others are from single profiles of the 16 nodes, where differences under 20% are noise.

| Change | ms before | After |
|---|---|---|
| A reading stores only its served lanes, sorted and cached. Limits are read only for similar costs. Names are normalized and hashed as one text. One input in the second period; in the seventh | 28, 29, 30; 89, 96, 85 | 2.2, 2.3, 2.2; 3.7, 3.8, 3.2 |
| Equal limits of a row are stored once. KB per catalog | 104 | 62 |
| The search for a withdrawn session decodes only the records of its period | 57 | 9 |
| Persistent factors in one keyed kernel, without a cache per name | 37 | 14 |
| `LaneText` replaces the decoded names in the announcement's checks | 12.2, 11.1, 11.6 | 6.4, 5.9, 6.8 |
| The same in a layout, with the price origins decoded on demand and a kernel for the roots | 41, 39, 40 | 33, 30, 35 |
| Noise amplitudes in one kernel | 17 | 2 to 3 |
| A shared expression is compiled once | 3.3, 3.0, 3.1 | 1.6, 1.6, 1.8 |
| An admission takes over the layout of a preview | Two layouts per standing submission | One |

Proofs, witnesses and circuit digests are bit for bit the same. The cache of readings has at most 4 MB, and a scan reads the further ones from the store.

## What failed

- **Slicing the served names out of the text, with a cache of their hashes:** 50 ms instead of 27. A hit in a cold cache costs more than BLAKE2s. Without any cache it is 32, and up to 65,536 entries less.
- **Comparing similar limits only on their own lanes** instead of in whole matrices: 1.5, 1.23 and 1.19 ms against 1.33, 1.21 and 1.16 in the seventh period. Reverted.
- *Wrong guess:* that the proof was the largest item. It was 6% of the submitting side.
- **A sampled or indexed search for similar costs** was not built. A sample changes which files need an approval, and a fifth of unrelated costs are within 20%, so an index prunes little.

## What stands in the way

- **The rest is flat and cold.** No step of the request exceeds 0.6 ms. A layout takes 0.7 ms in a loop, 1.05 ms after the heap was trimmed, and 2 to 3 ms in a node that shares its core. A first touch of a page costs 3 us, and 40 layouts retain 4,000 pages.
- **Half of a batch's proof is padding.** Its 434 rows of 4,096 slots hold 0.9 million values, because each small class of lanes needs rows of its own. The kernels take 27 ms for them. Fewer rows need another vector format, or two proofs with different row lengths.
- **One session** has 12 checks of a sharing and 128 key exchanges, whatever its size. Verifiers and dealers are now over half of its sum.
- **The terms check still grows** by about 0.1 ms per period of 40 topics with changed catalogs, and the store deletes no reading.
- **The general reader** takes about 25 us per row, and is flat. A result's figures take 11 ms, or 41 with prices, at each reading.
