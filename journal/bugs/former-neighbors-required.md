# A node depended for good on the neighbors of earlier versions

- **Found by** a model that tested 0.5.0 (RO1, RO2, RO13).
- **Symptom.** After a change of a light member or an address, or after a replaced key, one absent member blocked a node's announcements and standing submissions, once 3 former neighbors had left. A new member reported a lost disk.
- **Cause.** The period lookup took each version without an engine for one with a lost key, and a continued version has no engine. It also required a replaced key's former neighbors even if the chain's summary had their answer.
- **Fix.** Only versions that start a chain count. A summary replaces its chain's neighbors, unless it has a pending session of the period, and supplies the period's finished sessions.
- **Cost.** A summary omits refused sessions. So a withdrawal from one, before a lost disk or key, pauses a later standing submission for that period only if 3 current neighbors know the session.
- **Tests.** `tests/alliance/test_former_neighbors.py`; `test_summary_replaces_the_earlier_neighbors_unless_the_period_is_pending`.
