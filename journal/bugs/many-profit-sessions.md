# Over 64 profit sessions overflowed two tables

- **Found by** a model that read the code of the passes.
- **Symptom.** Each poll derived every session's passes again. `pending_inputs` omitted the oldest sessions, so a node whose answers were still due looked safe to switch off.
- **Cause.** Both tables evicted their oldest entry at 64, although the sessions are polled in turn and 256 can be open.
- **Fix.** The cache keeps a running session for 60 s after a read. The list keeps each session that is open or has an open pass.
- **Cost.** Memory grows with the running sessions. Beyond 64, each new session can displace one that is between two passes, until its next pass opens.
- **Tests.** `tests/node/test_pass_restart.py`, with 100 sessions.
