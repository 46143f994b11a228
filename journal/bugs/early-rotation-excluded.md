# A member that installed its rotation first was excluded

- **Found by** a model that tested rosters.
- **Symptom.** Its acknowledged input to an open session of the previous version did not count.
- **Cause.** The node presented only its new certificate, which the others did not know yet.
- **Fix.** A second transport, which never listens, dials with the previous key. It covers the neighbors and standing peers of that key's versions that have no link with the new key. Peers that have the rotation still refuse the old key.
- **Rejected.** Dialing every member would mean about 450 refused handshakes a second among 900, for as long as a session is open.
- **Cost.** Other members, and outbound-only ones, reach it only by relay until they install.
- **Test.** `test_member_that_installs_its_rotation_first_is_counted` in `tests/alliance/test_superseded_versions.py`.
