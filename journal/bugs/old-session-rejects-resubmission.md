# After a lost disk, an open session of 0.1.0 rejected the resubmission

- **Found by** a model that tested the operator's tools.
- **Symptom.** The node asked its owner to submit again, and then answered 409.
- **Cause.** A node takes no input for an announcement in the format of 0.1.0 that arrives after its upgrade, because an organizer could evade later protections with it. A fetched one looked the same.
- **Fix.** Inventories list those sessions. A node accepts inputs once F + 1 neighbors hold the session open without listing it: an honest one of them had it before its upgrade.
- **Cost.** One more field in the inventory.
- **Test.** `tests/upgrade/test_version1_open_sessions.py`, which also shows that F neighbors do not suffice.
