# The dashboard misstated what had become of a request

**Found by** a model that tested the dashboard of 0.5.0 (DA1 to DA5, DA7, the focus of DA8).

**Symptom.** An error stayed beside "Committed". A lost copy was called no submission. An emptied currency was announced. Unapplied constraints, preferred prices and an exclusion from a profit session were not marked. Each update of the sidebar lost the focus.

**Cause.** Messages were written once, and not from the session's later state. An empty parameter could not remove a copied field. The sidebar was rebuilt.

**Fix.** A failed request that the node has stored ends with its commit, and a pending withdrawal with `none`. An empty `currency` or `cost_includes` removes it. The sidebar keeps its unchanged elements.
Clearing a withdrawal's error on any `none` failed two released tests, which retry one that the page never saw pending. [A later fix](dashboard-roles-and-labels.md) covers a reload.

**Cost.** A profit session's page also loads its first result. The released test of the constraints' table had an unapplied one, and now expects its mark.

**Tests.** `tests/dashboard/test_outcome_messages.py`, which were expected failures, and one new test.
