# A key rotation can exclude its running member from a session that closes meanwhile

- **Found by** a model that tested the nodes, as a lead.
- **Symptom.** Without a grace period, and with a close every 0.3 s, the member was excluded from 15 of 24 sessions if it installed 3 s after the others, from 1 of 24 if it installed first, and from none if all installed together. With `grace_seconds` of 10, it was excluded from none of 72.
- **Cause.** Members with the rotation refuse the previous key. The node also restarts its engines to load the new one, which probably explains the single case.
- **Rejected.** A roster does not tell a rotation from the replacement of a stolen key, so admitting the previous key would [readmit a thief](replaced-key-readmitted.md).
- **Fix.** An acknowledged input no longer needs its node. The node also dials with its pending key, and so [gets the version](../amendments.md) from the members that refuse the previous one.
- **Test.** `tests/alliance/test_rotations.py`.
