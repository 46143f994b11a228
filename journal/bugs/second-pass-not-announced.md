# A killed organizer never announced the second pass

- **Found by** a model that tested 0.5.0 (CL7).
- **Symptom.** The organizer's node was killed just after a profit session's first result. The session stayed `stalled` until somebody asked that node for the prices.
- **Cause.** The node recorded the session only after that result, and a start inspects only unfinished sessions.
- **Fix.** It records the session at its announcement, and keeps the record until the session is refused or its passes have ended.
- **Cost.** The organizer's node checks an open first pass twice a second, as it does a later one. A session that 0.5.0 has stalled still needs that request.
- **Test.** `tests/node/test_pass_restart.py`.
