# A replaced key's previous node can be counted for a period that its new node has submitted to

- **Found by** the model that fixed [open sessions of a replaced key](replaced-key-open-session.md), by reasoning. The test below confirmed it on 18 members.
- **Symptom.** The new node submits under version 2. An organizer without the amendment then announces the period under version 1, the previous node submits, and both results count the member.
- **Cause.** Members without the amendment still admit the previous node as a guest. It lacks witnesses, and was not counted in 3 runs with spare inputs. A session with just enough inputs has a retry, in which an isolated guest needs none.
- **Failed attempt.** In a simulated prototype, members with the amendment voted for no manifest that counts a changed key. With 3 of 12 such members, the key was still counted. With 6 or 10, both of two sessions were still `delayed` after 120 s. A roster does not tell a replaced key from a rotated one, whose input must count, so rotations would stall sessions too.
- **Rejected.** A second lookup before the new node deals misses a session that is announced after that.
- **Fix.** [A sealed chain](../amendments.md) admits no new session, and the manifests of both chains drop a member that the other has counted.
- **Tests.** `tests/protocol/amendments/test_counted_members.py`.
