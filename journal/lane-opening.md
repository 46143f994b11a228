# Opening the lane masks of a batch

**Superseded:** [verified-mixing.md](verified-mixing.md) replaced this design. Commit `74fd1be` has its code and benchmarks.

## The problem

After the certified sum, every member needs the three lane masks on the selected groups. For 40 sessions of 2,000 lanes that is 80,000 groups, or 320 KB per mask, and nothing else runs meanwhile. Each issuer used to send its values to 8 holders and then flood them, so every member received 960 KB.

Roofline, with 30 ns per byte sent and four members per core: a member must receive the 320 KB once, which is 38 ms per core. Its own work, mostly the selection of groups, is about 10 ms, or 40 ms per core. That makes about 80 ms if every member forwards the same amount. In one tree, an inner member sends 7 copies, which takes 67 ms per level unless the levels overlap.

## Method

`python -m benchmarks.lane_opening` runs the production lane opening and gossip of 1,000 members on a virtual clock, with measured CPU time and the byte cost above. It is a model: it has no cost for receiving, and a cluster took about 0.5 s for one flood of 400 KB. The host was shared and heavily loaded. Figures are the p99 from the certified sum to the totals, for three choices of issuers. "Three floods" is the present code with single releases, so it already omits the values to the holders.

| Design | ms | KB sent per member |
|---|---|---|
| Three floods | 395, 392, 391 | 1,181 to 1,216 |
| Three floods in stripes | 394, 384, 359 | 1,060 to 1,078 |
| One flood of the sum | 333, 281, 291 | 377 to 386 |
| **One flood in 5 stripes** | 282, 259, 253 | 328 to 370 |
| One flood in 16 stripes | 304, 260, 263 | 327 to 397 |
| 5 stripes, a paused holder | 264, 249, 258 | 331 to 380 |
| 5 stripes, an issuer that pauses after the counts and is suspected | 488, 431, 454 | 710 to 797 |
| The same, but it answers probes | 847, 766, 778 | 690 to 712 |

The result is three times the roofline. The four hops before the flood are serial, and one tree loads its inner members only. Each issuer has the whole sum, so the stripes could start from three origins; that was not built.

## Decisions

**One sum.** A member cannot check a sum against three signed hashes. But the true masks are fixed by their seeds, so only the claimed sum has to precede the challenge. The issuers hash the sum, and each has its holders certify the fingerprints of its blocks. The holders never receive values, which also removes 8 copies per issuer. It costs two more hops. For one session of 2,000 lanes the sum takes 30 ms against 36 ms, but the hops add 80 ms per stage with 80 ms round trips, and curves have several stages. Below 4,096 values each issuer therefore releases alone.

**Stripes** first made it slower: 427 ms against 312 ms with 8 stripes, and 621 ms with 16. Each stripe was small enough for the gossip's shortcut to the grandchildren, so one member sent up to 1 MB per stripe. Without the shortcut they gain 35 ms.

**Any signers that cover each block three times,** instead of one signer per role. Three of the five roles have two holders, and any 7 of the 8 suffice, so a paused holder costs nothing.

**Sums of subsets.** With a failed issuer, the other two flood their sum while its holders recover the third mask. Members add up disjoint subsets. Revealing a failed issuer's whole mask would be cheaper, but it may be the only honest one.

**Counts during mixing.** They are 107 KB, a quarter of the values. That stage also finds a silent issuer before the time matters.

**A notice to the holders.** On 32 real processes with a silent issuer, the traffic showed about 3.3 recoveries where 2 were needed. The honest issuers wait 3 ticks for their partner, their holders waited 5, and under load the members' clocks differ by more than that. An issuer now tells its holders that it has begun. In one rerun, the traffic showed 2. The batch of 10 sessions then spent 0.55 s in this phase, against 0.03 to 0.07 s with honest issuers.

**Salt keys.** A share needs a 16-byte salt per 4-byte value. The generated market opens 99.95% of its lanes, so one key stands for the salts of 64 groups that are all opened. By count, a block then takes about 0.4 MB instead of 1.6 MB, and a recovery moves 32 blocks. With 2% of the lanes withheld at random, only 27% of the keys could be opened.

## Hashing

A block's root takes 2.0 ms for 80,000 groups: 1.3 ms for the leaves, 0.5 ms for the segment digests and 0.2 ms for the salts. That is 1.7 compressions per group. A candidate hashes 10 blocks and a signing holder 6. The center of a neighborhood holds 8 candidates' dealings and would hash 48, so it gets a spare role, which checks only the seeds' hashes. One count group per session, instead of groups as wide as a lane's, removed 13,000 leaves (2.2 ms before).

## Rejected on paper

| Option | Why not |
|---|---|
| Seeds for sessions whose groups all open | 30 seeds replace 8 KB, but with one lane in 2,000 withheld only 37% of sessions qualify, and fewer in protected ones. It needs seeds and hashes per session in the dealing |
| A key tree per block, opened by a cover | Each withheld group costs about 10 nodes in each of 30 trees, or 5 KB. At 40 withheld groups that is 200 KB, and more than the values from 70 on |
| A mask from one key tree, with its difference to the blocks' sum dealt to the holders | The flood falls to about 20 KB, but each of 24 candidates sends 3.4 MB more before its dealing is certified, which is 100 ms on the critical path |
| Holders check the roots only in a recovery | A cheating issuer commits to false rows, a cheating holder supplies them, and the one honest holder of that block may be too late |
| A recovery without roots, by three equal fingerprints | Three cheaters could forge the mask of an honest issuer |
| Flooding the totals in fewer bits | About 15% on lanes with 20 contributors, and nothing on full ones |
