# The chain refused a session whose skipped slot was still running

- **Found by** a model that reviewed the fixes of joint restores (YH2), from a lead of their author. It was shown in the simulator only, with delayed ends of the result runs. It is open.
- **Symptom.** At a joint restore, an intact node has a session's decision but no result. The others adopt that decision, and the run takes over 5 s. The chain then refuses the session as lost. A member that finishes the run in between has `done`, without any cheater. If all finish it, a second restore refuses it instead.
- **Cause.** A session with a skipped decision is neither pending nor finished, so the gap's confirmation does not list it as recovered, and keeps its admission. The holders' earlier abstentions then make it lost.
- **Failed attempt.** The confirmation listed every session that is not pending as recovered. Both expected failures then passed. But the refusal is also the only end of such a session if the backups lack its shares: it stayed `delayed` for good, and locked its period. Older backups are likelier than a slow run, so that was not kept.
- **Untried.** A member could stop accepting its own certificate of a skipped slot when it confirms the gap, and request a new round for it, as for a fetched outcome. The confirmation would then have to make that session pending again.
- **Tests.** Two expected failures in `tests/open_bugs/test_repeated_restores.py`.
