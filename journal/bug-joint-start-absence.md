# After a joint start, only 15% may be absent

- **Found by** a model that tested the record of clients' requests.
- **Symptom.** Nine of 12 nodes start together. The session stays `delayed`, and a correction answers 503, although the same nine finish it if they keep running. A new roster version is such a start.
- **Cause.** A running member acts on 5 of its 8 witnesses. A starting one needs 6, and 5 of 7 in each substitute group.
- **No fix while the neighbors are the witnesses.** Suppose that some disk let a member act after hearing 5 neighbors. Start it from that disk with its 2 cheating neighbors and 3 honest ones, and let it vote.
  Then restore the disk, and start it with the cheaters and the other 3. No honest party saw both runs, so the second equals a first start, and the member votes again. This holds for any content of the disk, a mark of a clean stop included.
  The same two runs let it acknowledge a correction after the first has had the earlier input counted.
  The sets of two runs must therefore share 3 members, so one needs 6 of 8. Asking that of every vote instead would lower the tolerated absence at all times.

| Option | Tolerated after a start, at 1,000 members | Verdict |
|---|---|---|
| Larger groups of witnesses | 24% to 28% | The running tolerance falls from 33% to 27 or 29%; see [fencing.md](fencing.md#a-start-of-everybody) |
| Every member is a witness | As while running | A vote takes 1,000 frames and commits instead of 8 |
| For a new version only: one answer fewer, if the previous version has witnessed this start and no witness has seen another process | About 22%, computed | Not built. It makes each version's safety depend on the previous one's witnesses, which caused [an earlier bug](bug-incomplete-witnesses.md) |

- **What operators can do.** Restart nodes in turn, and suspend absent members in the amendment that starts the version.
- **Test.** Open: `test_session_and_correction_complete_after_a_joint_start_with_a_quarter_absent` in `tests/faults/test_absence_limits.py`.
