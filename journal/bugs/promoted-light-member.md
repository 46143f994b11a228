# A light member that became a full one could not change its earlier inputs

- **Found by** a model that tested 0.5.0 (TC4).
- **Symptom.** Its input to an open session counted. Its node answered 404, and the nodes refused its light directory.
- **Cause.** Those sessions take only the light key's signature, and a name connects only with its newest key. No directory had both.
- **Fix, in part.** The member copies its node's `member.key` to `member.key.next` in the light directory, which adopts it like a rotation and keeps the light key as a retired one.
  Gateways admit the newest key as a light one while they serve a version that lists the member as light. The replaced key alone stays refused.
  Frames go to a light connection or a link by the kind that their version lists. Before, any light connection took all frames for its name.
- **Rejected.** A second server name for light members also passed the test. But by the code, 0.5.0 and this release would then report each other's keys as unknown, and not the version mismatch. So only the certificate's subject differs.
- **Open.** The node itself has no route to those sessions, and a member that becomes light has none at all. Without the old key, a light member needs key generations in its register, and the node a light engine. A former node would need links under a key that has no signed certificate. Neither was built.
- **Second fix (WL2).** The node answered 409 for that topic and period until the earlier session ended, even after a withdrawal or without any input. It now asks the holders of its light register, and takes the input if a write quorum has none.
  That needs the earlier roster, which the members withheld from a former light member without `share_earlier_results`, although its light directory has it.
  The light directory can submit again afterwards. So the node asks only if the chain checks the period, and then the session that closes first counts the member. Without a write quorum, the 409 remains.
- **Cost.** A manual step, which puts the full member's key into a second directory. A light member's certificate has a new subject, as part of protocol 6.
- **Tests.** `tests/alliance/test_promoted_members.py`, on node processes. `tests/open_bugs/test_roster_changes.py` has both open cases.
