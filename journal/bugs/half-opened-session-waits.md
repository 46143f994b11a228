# A session that an upgrade interrupted waits for a member that never returns

- **Found by** a model that reviewed the upgrade.
- **Symptom.** Release 0.1.0 or 0.2.0 had begun to open a session. After the upgrade it stays `delayed` until every member has answered its organizer.
- **Cause.** In those releases one member, the collector of the result's signatures, stores and reports the outcome before any other has it. The signers store nothing, and after a timeout any member can be the collector.
- **No fix.** Take two runs that leave the same disks on all other members. In the first, the absent member has reported the result to its owner, and in the second it has not. The others act alike in both.

| They | In the first run |
|---|---|
| Refuse the session | Two honest members have different final answers |
| Run it again | The counted set lacks the absent member, so there are two results, and their difference is its input |
| Finish it from the stored shares | The result is the same. But 0.3.0 erased the shares at its first start, and a direct upgrade would need the consensus, opening and mixing of both earlier releases. This was not built |

- **An amendment that expels the member** changes neither run. Its approvers have the same disks in both, and an expelled member may be honest: it can connect until its sessions have ended, and then supplies the outcome.
  Its owner has also been given the result, and can show an export that verifies.
- **Failed attempt.** [upgrade.md](../upgrade.md#ending-a-half-opened-session) built a cancellation without the absent members. One returned with its outcome, and the final statuses differed for good.
- **Cost of waiting.** Only the status differs from a refusal, which also keeps the period locked. Later periods run.
- **Tests.** The limit: `test_session_that_an_upgrade_interrupted_needs_every_member` in `tests/limits/test_quorums.py`.
  `test_half_opened_session_waits_for_every_member_and_blocks_no_later_period` in `tests/upgrade/test_interrupted_sessions.py` has both runs.
