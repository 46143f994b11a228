# An honest proposer was blamed for two compositions

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

- **Found by** a model that checked the record of clients' requests.
- **Symptom.** After one power loss, the `observations` of 14 of 16 nodes named an honest member. It was not excluded. 0.3.0 did the same.
- **Cause.** A proposer sent its proposal before storing it, so after a crash it could sign another for the same view.
- **Fix.** It sends the proposal once that is durable.
- **Cost.** One commit per slot, and about 2.5 s if the proposer's disk is slow or failing. A proposer that loses its disk within the slot has no such record, so it can still be named (`tests/open_bugs/test_reported_states.py`).
- **Test.** `tests/faults/test_proposer_crash.py`.
