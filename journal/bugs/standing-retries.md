# Standing submissions stalled or stopped retrying

**Found by** a model that tested the clients.

**Symptom.** 150 surplus sessions of one organizer kept a member out of another's session, and delayed a roster. After a repeat error, the rule did not retry for 600 s, even once a cancellation had freed the file.

**Cause.** Each pass parsed the file for every session. To limit that, repeat errors were cached.

**Fix.** The reading is cached instead of the verdict, by file and terms. Each organizer and topic gets about 1 s of a pass, and its sessions take turns. The first attempt approved a topic's terms before it read the file, so a missing file counted as an incomplete job and restarted the node.

**Cost.** A node keeps the reading of each session that still awaits its file in memory.

**Test.** `tests/node/test_standing_passes.py` and `tests/node/test_standing_rules.py`.
