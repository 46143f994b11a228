# The chain refused a session whose skipped slot was still running

- **Found by** a model that reviewed the fixes of joint restores (YH2), from a lead of their author. It was shown in the simulator only, with delayed ends of the result runs. It is open.
- **Symptom.** At a joint restore, an intact node has a session's decision but no result. The others adopt that decision, and the run takes over 5 s. The chain then refuses the session as lost. A member that finishes the run in between has `done`, without any cheater. If all finish it, a second restore refuses it instead.
- **Cause.** A session with a skipped decision is neither pending nor finished, so the gap's confirmation does not list it as recovered, and keeps its admission. The holders' earlier abstentions then make it lost.
- **Failed attempt.** The confirmation listed every session that is not pending as recovered. Both expected failures then passed. But the refusal is also the only end of such a session if the backups lack its shares: it stayed `delayed` for good, and locked its period. Older backups are likelier than a slow run, so that was not kept.
- **Second failed attempt.** A member that has signed the session's loss ignores its own certificate. In the simulator, 8 members still refused and one had `done`: it had finished between the gap's confirmation and its signature, and after a confirmed gap the refusal awaits an absent signature for only 15 s.
  Awaiting every signature does not help. In `reopening_model.py`, with a step for the own run and without new rounds, two members sign and the third finishes. The signers then get neither a refusal nor F + 1 sources (no progress, 15 states).
- **Third failed attempt.** A member treats its own certificate of a skipped slot like a fetched outcome (`GapReopening.accept_evidence`), and drops it after the confirmation. With that step, `reopening_model.py` is safe and makes progress (22,188 states). With today's rule it has two answers after 8 steps.
  But the model assumes that the confirmation refuses the session, which the chain does only if the holders have abstained. The table has the answers of 9 simulated members, whose runs end after the confirmation. The intact node starts 30 s late.

  | Backups | Runs that end | Today | Third attempt |
  |---|---|---|---|
  | Before the close | The intact node's | 8 `refused`, 1 `done` | 9 `refused` |
  | Before the close | All | 9 `done` | 9 `refused` |
  | Between the close and the manifest | All | 9 `done` | 9 `delayed` after 120 s |

  In the last row the session is not lost, and no slot opens it again. So the rule adds a stall, and discards results that all members get today. Both expected failures require `done`. Neither rule was kept.
- **Untried.** The third attempt, with a confirmation that also makes each such session lost, as `Gap.unadmitted_ids` does. That should give one answer without a stall, but refuses each run that outlasts the confirmation.
  To keep those results, members would have to sign which of these sessions they have summed, and the confirmation list those as recovered.
- **Tests.** Two expected failures in `tests/open_bugs/test_repeated_restores.py`.
