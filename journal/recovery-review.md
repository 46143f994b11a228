# Review of lost sessions, copied keys, light members and rolling exports

A model that wrote none of these changes attacked them. It looked for a wrong result, a lost acknowledged input, a double count, a leak, or a stall that one member can cause.
Each fault below has a test that failed before its fix, except the missing alert, which was found by reading.

## Fixed

| Fault | Fix | Test |
|---|---|---|
| One old row made a rolling export look cumulative, as when it selects by invoice date. The dropped days vanished: 550 for 500 | The window starts where the missing rows exceed 4 per earlier row by the most | `tests/node/test_rolling_exports.py` |
| The stored loads belonged to one session. Its replacement after a refusal got only the latest window: 750 for 600 | They belong to the rule and the period, and stay for 7 days after a refusal | The same, and `test_lost_standing_session.py` on node processes |
| Each session of one period stored its own copy, of up to 3 MB | The same | `test_rolling_exports.py` |
| No alert told a member that its committed input was void | `not_counted`, until another session of the period has an input | `test_lost_standing_session.py` |
| Restored nodes refused a session whose result only a late node still had, and announced it again | [Every member confirms the loss first](lost-sessions.md#a-result-that-the-quorum-has-forgotten) | `tests/faults/test_lost_sessions.py` |
| A light member's replaced key opened tunnels again if the member was also suspended. With a cheating gateway, the key's thief could write its input | The suspended record's key applies | `tests/light/test_rotation.py` |
| A light member's second rotation stayed pending for 2 days after the first had applied. It used up the shared quota, and its honest forwarders were charged with violations | A rotation that the current key has not signed is dropped | The same |
| A member that had copied a vote key could be chosen as a seed signer of its own expulsion by files | The choice compares names too | `tests/membership/test_copied_public_keys.py` |

The factor 4 is a judgement, not a measurement. A lower one would restore more days that a correction has deleted. A carrier with at most 4 dropped rows per old row still loses them.

## Open

**The lanes of a lone light member** ([light-threshold](light-threshold.md#open)) stay exposed. No fix was built.
With between 10 and `L + 5` light inputs, honest low turnout and the attack give the same manifest. Opening only whether a lane has 5 full members is not linear, and its rank encoding would need its own proof, since one cheater could add any rank.

## Rejected: resubmitting a stored input

A member would expect its node to repeat a manual input in the replacing session. It was not built. The restored nodes cannot know whether a withdrawal or a result came after their backups, and light members have no process.
That leaves the intact nodes, after 45% of the disks are lost. Their standing submissions already follow, and respect a withdrawal.

## Tried without a finding

| Attack | Result |
|---|---|
| A session with one member that copies another's exchange key and vote key | The 11 others are counted. A tunnel segment of the owner is invalid in the copier's name |
| 14 sessions with 4 to 16 light inputs, and three restarts of 3 or all 12 nodes within 0.3 s of the close | All inputs counted, equal results, and the colluders' lane withheld |
| 6 of 12 node processes lose their disks in turn | One new session, with the right means and without the member that had withdrawn |

## Only read

- **Abstentions.** Only a holder's signature counts, and at most 16 of the 29 indexes cheat. An honest holder abstains only after its own disk check or damage. A refusal consumes the session in the slot that would hold its manifest, so without a fork nothing of it is opened. A locked refusal is not validated again, so a late snapshot cannot stall the slot.
- **Copied keys.** Share streams, receipts and relayed frames bind the share index or both members, and tunnels use a deterministic cipher with a key per direction. Nothing else looks a member up by either key.
- **Roster versions.** The reader skips the records' signatures only where a decision or the founders' approvals name the roster's ID. The trust anchor was never authenticated by those signatures.
- **Forwarded entries** pass the same check as repaired ones. A cheating holder can make a frozen one verify valid entries again, within its link's rate.
- **Stored loads** are plaintext, like the export beside them. A store's reader can already decrypt the submissions, but the loads have more detail. No log, alert or metric has them.
- **Announcement deltas** name their base by an ID that binds its bytes, are bounded before decompression, and fall back to the whole announcement.
- Folded deferrals, the outcome's implied exclusions, and the gateways' priorities. The per-lane bounds with light liars were not derived again.

## Changed tests

| Change | Verdict |
|---|---|
| Two expected failures on an organizer's questions were deleted as limits, without a replacement | Restored as expected failures with controls, in `tests/node/test_turnout_limits.py`. Both are choices rather than inherent: the alternatives submit a mistyped cost, or close a month before its exports |
| The expected failures on ambiguous files and exports became passing tests or limits | Each limit has two histories with equal bytes |
| A vector's limit rose from 7,000 to 7,100 elements | It lay inside the reported range of 12 seeds, which was not measured again |
| The checker accepts any listed substitute price after a change of constraints | Weaker, but no record has the optimum without constraints |
| The checker accepts a lost session below 36 intact honest indexes, and a scheduled close that a total outage delays | Each has a test on both sides of its boundary |
