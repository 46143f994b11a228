# A failed manual request stopped the session's standing rule

- **Found by** a model that tested outages on node processes (WB2). K10 named the second cause. 0.5.0 has it.
- **Symptom.** After a 503 with "the input is unchanged", no export was submitted again, and the warning named a later request that did not exist. The result counted old costs, or none.
- **Causes.**
  1. The node dated automatic inputs at time 0, so the failed request's arrival time overtook them all.
  2. Holders had promised the abandoned manual version, which outranks every standing one.
  3. The records of a withdrawal from the period, and of an overridden export, survived the undo.
- **Fix.** Automatic inputs have no arrival time, and the two records are undone with their request. If all its manual attempts were abandoned, a session's standing version takes the manual rank, with the signed flag `is_automatic`. A holder that has registered a manual request promises no such version.
- **Rejected.** Taking the manual rank on the disk's word alone: `automatic_model` then shows an old disk that replaces an acknowledged withdrawal. With the holders' rule it passes, also with three overlapping calls (2 minutes, so CI checks two).
- **Tests.** `tests/protocol/register/test_automatic_versions.py`, `tests/model/engine/test_floors_and_repeats.py`. The tester's script passes with and without an earlier export.
- **Cost.** One byte per version. Such a session's standing submissions share no entry with those of other sessions. If the node is killed during a withdrawal, the rule still stays off for that period, with a warning.
- **Since the [request queue](../request-queue.md),** an outage fails no request, and the undo of cause 3 is gone. `tests/node/test_standing_after_failure.py` therefore injects the failure of a submission.
