# After a joint start, only 15% may be absent

- **Found by** a model that tested the record of clients' requests.
- **Symptom.** Nine of 12 nodes start together. The session stays `delayed`, and a correction answers 503, although the same nine finish it if they keep running. A new roster version was such a start.
- **Cause.** A running member acts on 5 of its 8 witnesses. A starting one needs 6, and 5 of 7 in each substitute group.
- **Fix.** [Wide groups](../wide-witness-groups.md) raise that to 22% for 16 to 48 members and from about 200, after the first start. `tests/faults/test_joint_starts.py` and `tests/alliance/test_joint_start.py` show it. The rest of this entry precedes that fix.
- **No fix for a restart while the neighbors are the witnesses.** Suppose that some disk let a member act after hearing 5 neighbors. Start it from that disk with its 2 cheating neighbors and 3 honest ones, and let it vote.
  Then restore the disk, and start it with the cheaters and the other 3. No honest party saw both runs, so the second equals a first start, and the member votes again. This holds for any content of the disk, a mark of a clean stop included.
  The same two runs let it acknowledge a correction after the first has had the earlier input counted.
  The sets of two runs must therefore share 3 members, so one needs 6 of 8. Asking that of every vote instead would lower the tolerated absence at all times.

**The bound.** With a share `a` absent, the share of the members that pass such a check is `(1 - a) P(at least 6 of 8 are up)`, and the quorum is 62.6%. That gives 63.8% at `a` = 20%, and 50.9% at a quarter.
Each further group that may witness a vote must pass the disk too, which only lowers it. Release 0.4.0 witnessed its votes at 5 of the 8 neighbors, so no design can tolerate over 20% at the first start after the upgrade.

Later starts could use one larger group of `g` witnesses, of which `g / 4` may cheat. The same two runs show that its thresholds must add up to `1.25 g + 1`. Mean shares of voters, computed, against the same 62.6%:

| Witnesses, and so frames and commits per vote | 8 | 16 | 24 | 32 | 64 |
|---|---|---|---|---|---|
| Thresholds of a vote and of a check | 5, 6 | 10, 11 | 15, 16 | 20, 21 | 40, 41 |
| After a joint start, with 25% absent | 50.9% | 60.8% | 65.9% | 69.0% | 73.6% |
| While running, with 30% absent | 56.4% | 57.7% | 59.3% | 60.7% | 64.6% |

Of these, only 64 has both means above the quorum, and its margin at 30% is too small for 95% of the sessions.

| Option | Tolerated after a start, at 1,000 members | Verdict |
|---|---|---|
| Larger groups of witnesses | 24% to 28% | The running tolerance falls from 33% to 27 or 29%; see [fencing.md](../fencing.md#a-start-of-everybody) |
| Every member is a witness | As while running | A vote takes 1,000 frames and commits instead of 8 |

The sharded engine also needs 36 reports per shard. The table has the absent share with which 95% of the sessions of 1,000 members finish, computed for independent groups. A vote needs either threshold, and a start must pass both checks.

| Witnesses of a vote | After a joint start | While running | Finished with 30% absent, while running | Votes that need the second group with 5% paused |
|---|---|---|---|---|
| 5 of 8 neighbors, or of a substitute group (kept) | 12.5% | 29.5% | 95% | 0.04% |
| 5 of 8, or 41 of 64 | 17.5% | 29% | 91% | 0.04% |
| 6 of 8, or 41 of 64 | 23% | 28% | 79% | 0.6% |
| 7 of 8, or 40 of 64 | 26% | 28% | 78% | 5.7% |
| 7 of 8, or 39 of 64 | 25% | 28.5% | 88% | 5.7% |
| 40 of 64 only | 27% | 27.5% | 62% | All |

So a safe design with a quarter exists, but none of these also finishes 95% with 30% absent. Every vote would wait for the 7th of 8 commits instead of the 5th, and the first start after an upgrade would still need 6 answers. None was built.
Acting on a partial check after a timeout was rejected again: with all `B` cheaters, one old disk could then give two decisions.
Nothing is lost meanwhile. The session is `delayed`, says that the node has reached too few members since its start, and continues when enough return.

In an alliance of up to about 20, every member could witness every vote, at up to 2.4 times the frames. That was not built, because it helps no larger alliance, and a holder's and an input's checks would need the same change.

- **In the fault sweep,** a quarter can depart within the first round trip, as in seed 775043. If the run then stalls, and a member's first check needs a departed witness, the quarter returns and every session must end. The summary counts those runs.
- **What operators can do.** Restart nodes in turn, and suspend absent members in the amendment that starts the version.
- **Test.** Open: `test_session_and_correction_complete_after_a_joint_start_with_a_quarter_absent` in `tests/faults/test_absence_limits.py`.

## A new roster version

- **Fix.** The two runs above need two processes that both act on 5 answers. The previous version now lets only one do so: it witnesses a *handover* like a vote, once per member.
  The 5 answers must also say that their witnesses have lost no record and seen no other epoch. That process then needs no check by substitutes, and no guest check. `vote_witnesses.py` has the argument.
  Without a handover, the check needs 6 answers as before.

| Tolerated absence, from 400 random sets per share on one graph | 12 members | 40 | 200 | 1,000 |
|---|---|---|---|---|
| Before the fix | 17% | 13% | 14% | 15% |
| With a handover | 25% | 23% | 25% | 26% |
| Without an amendment | 25% | 28% | 32% | 33% |

With 25 of 100 simulated members absent, 7 of 8 sessions finished within 30 s, and none before. They counted 90% of the live members. Without an amendment, all 8 counted all.

- **A failed attempt.** A member with 4 absent neighbors accepted no submission in the new version until one returned. A prototype took the 5 answers from a substitute group instead, and lost a write.
  An earlier process without a handover had passed its check with 2 cheaters and the 4 absent neighbors, and acknowledged a withdrawal. After a restore, the member allowed standing submissions, and was counted.
  Not built: making every process without a handover leave a record at its substitutes or in the previous version. New members with absent substitutes would then be unable to deal.
- **Repair.** A model that attacked the fix got two votes in a third version: a first process could hand over before its substitutes had shown the handover of a copy. `tests/faults/test_successive_handovers.py` has that run.
  Awaiting their check left few members with a handover after two amendments. A handover now counts only if it is witnessed in the epoch in which it began, so a copy's check has either refused it or finds it.
- **Votes.** A substitute group can confirm the first process for votes and a holder's answers, for which every other process needs all groups. The sharded engine then also takes manual requests, which its registers order. Standing submissions still wait for the neighbors.
- **Cost.** A new version's votes also depend on the fault bound of the previous version's witnesses. There is no handover for version 1, a new member or a replaced disk.
- **Tests.** `tests/faults/test_version_handover.py` tries second votes with restored disks, copies, a wiped witness and two cheaters, and has the failed attempt.
  It fails without any one of: the handover, its inheritance from the answers, the first epoch, and the witness's completeness. `tests/alliance/test_amendment_with_absences.py` uses node processes.
