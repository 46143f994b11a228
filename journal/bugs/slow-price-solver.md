# Joint prices never ended if the solver needed over 4 s

- **Found by** models that tested the core and the statistics.
- **Symptom.** With 2,000 lanes and 5,000 constraints between distant lanes, the session stayed in the phase `prices`.
- **Cause.** The coordinator solved on its event loop. Its neighbors skipped it as silent, and the next coordinator did the same.
- **Fix.** `Host.call_when_solved` runs the solver in a worker process, once per member, within 100 s and 512 MiB. From view 8 every member solves, so a later coordinator proposes at once however long the solver takes.
  Clarabel now factorizes with faer, which keeps 2,000 lanes with 33,000 constraints at 2.6 s; 10,000 triangle constraints take 1.3 s instead of 7.2.
- **Rejected.** A thread cannot be stopped, and the factors of a cheating organizer's constraints can take many gigabytes. A view timeout that covers the solver's limit would give that time to every stalling coordinator.
- **Cost.** A session with linked prices takes about 1.5 s longer, for the worker's start. A solver that outlasts a view, at first 8 s, still loses it; each view is twice as long.
- **Test.** `tests/protocol/test_price_solver.py`, with solvers of 5, 60 and 400 s. On node processes, 1,980 lanes with 10,000 constraints get their prices within 5 s.
- **First test.** The reviewer's simulator test pauses each leader instead of its solver, so a worker process cannot pass it. Both scripts on node processes pass.
