# A damaged roster file undid amendments

- **Found by** a model that tested the nodes, as a lead; the test below confirmed it.
- **Symptom.** After a restart, the version before the damaged or missing file was the node's newest, with its members, keys and policy.
- **Cause.** Only the files recorded which versions were installed, and the chain ended at the first gap.
- **Fix.** The store keeps the newest roster. If the files end with one of its predecessors, the chain starts from that copy and grows backward. The node warns until the file is back.
- **Rejected.** Refusing inputs would still admit removed members. Refusing to start makes one file an absence. A copy of every version grows without bound.
- **Cost.** One roster in the store. The versions below a gap do not run until it is closed, and deleting a file no longer undoes an amendment.
- **Test.** `tests/alliance/test_damaged_rosters.py`.
