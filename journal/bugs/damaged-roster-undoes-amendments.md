# A damaged roster file undid amendments

- **Found by** a model that tested the nodes, as a lead; the test below confirmed it.
- **Symptom.** After a restart, the version before the damaged or missing file was the node's newest, with its members, keys and policy.
- **Cause.** Only the files recorded which versions were installed, and the chain ended at the first gap.
- **Fix.** The store keeps each amendment under its predecessor's ID. Where the chain of files ends, it continues with that copy. The node warns until the file is back.
- **Rejected.** Refusing inputs would still admit removed members. Refusing to start makes one file an absence. A copy of only the newest version [hid the sessions below a gap](roster-gap-hides-sessions.md).
- **Cost.** The store grows by one roster per amendment, in two copies. Deleting a file no longer undoes an amendment.
- **Test.** `tests/alliance/test_damaged_rosters.py`.
