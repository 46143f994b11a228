# A session waited for good for a member that had become light, or had a new key

- **Found by** a model that tested upgrades and restores on 12 node processes (YB1, YB2, YB4).
- **Symptom.** After a joint restore or an interrupting upgrade, a session stayed `delayed`, and so did its period. It awaited a light member, which has no node, or a running member whose key was replaced.
- **Cause.** Two places exempted only the names that had left the roster. A denial needed the vote key of the session's version and a witness, and a replaced key has neither. After a restore, a new node whose summary of the chain was final never fetched that version, so it could not sign.
- **Fix.** `lineage/signers.py` decides who is awaited: every member that is full or suspended in the newest version and was never expelled, under its newest key.
  A joint denial names the version that defines its signers, so later versions change no verdict. Each change of the signers needs new denials, and voids the neighbors' offers of an earlier outcome. A neighbor that was ever omitted is no source.
  The neighbors of an awaited member with a later key ask it to fetch the chain's version.
- **The same mistake elsewhere.** A replaced disk awaited the inventories of neighbors that had become light. A joint denial needed three attesters if its organizer had a later key and another member had collected it.
- **Rejected.** Omitting every member with a later key: a rotation keeps the disk, and a new node follows the session, so either can have the only result. The model shows two answers.
  Omitting a member for good once it has been light: it can become full again, follow the session and keep its result through the others' restore.
  Fetching every earlier version after each key replacement: that costs a restart and all their outcomes, for a rare case.
- **Cost.** A key change or a demotion during the poll costs one more poll. The former node of a light member may have the result of a session that the others refuse, as that of an expelled member may.
  One neighbor can make a member with a replaced key fetch the versions that have listed it, and restart once per chain.
- **Tests.** `tests/upgrade/test_changed_deniers.py` and `tests/protocol/amendments/test_awaited_signers.py`; 10 of their 14 cases fail without the fix, and the others guard the rejected options.
  `tests/model/engine/denial_model.py` was changed first. It holds for an expulsion, a demotion, a promotion after it, a rotation and a replacement, and needs each of its 15 rules. The model of a gap's rounds has no roster changes.
