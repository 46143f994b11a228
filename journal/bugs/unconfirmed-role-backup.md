# A batch waited for a counted member and its holders

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

- **Found by** a model that tested the record of clients' requests.
- **Symptom.** A batch stayed `delayed` in its opening:
  1. for good, if a cheating dealer gave a block to two accomplices and one honest holder, and that one lost its disk before a backup of its role had arrived;
  2. for good, if every honest copy of that backup was lost too;
  3. while a counted member and most of its holders were down.
- **Cause.** In case 1, the holder signed as soon as it had sent the backup. Two outbound-only holders could not deliver one at all.
- **Failed attempt, case 1.** The backup went to all other holders, and the holder signed once 3 had stored it, of which one is honest. That ended the stall, but made every dealing depend on links between holders.
  A model that tested it cut two such links with 3 of 12 members down, and a live submitter was excluded in 8 of 8 trials; before, in 0 of 6. Signing after a timeout would bring the stall back.
  The change was undone: case 1 needs 3 faults in a neighborhood, and progress is promised for 2. Receipts that the dealer relays were not built.
- **Open, case 2.** The block then exists only at cheaters, and its secrecy is the purpose of the scheme. No holder could wait for enough copies: a dealing must succeed with 5 live holders, so it can count on 4, of which 2 may lie.
  This case has 4 faults in a neighborhood, and progress is promised for 2.
- **Open, case 3.** No rule can open that batch. With two roles or fewer, the others miss a block, because two holders could be cheaters. Without the difference, they have nothing that depends on the input. A sum without the member is no way out:
  in a second run, which the others cannot tell from the first, the member and its holders are only cut off, and their seeds have reached the cheaters. The two sums then differ by that member's input.
  A refusal would contradict a result that the cut-off members had completed. So the session waits, as promise 5 allows. [late-outage.md](../late-outage.md) has the figures for more holders, which make it rarer.
- **The attempt's cost.** One more hop in the dealing, and 50 more small frames per member and batch. In the simulator, with delays of up to 30 ms:

| Members | Absent | Outbound-only | Median seconds to the result | Frames per member |
|---|---|---|---|---|
| 40 | 0 | 0 | 0.76 to 0.79 | 260 to 314 |
| 12 | 25% | 0 | 0.69 to 0.75 | 194 to 224 |
| 40 | 20% | 25% | 1.43 to 1.55 | 387 to 454 |

- **Cost.** None, because the product is unchanged.
- **Tests.** Cases 1 and 3 are expected failures in `tests/open_bugs/test_progress.py`.
