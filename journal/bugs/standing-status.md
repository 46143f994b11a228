# `node status` omitted what standing submissions had done

**Found by** a model that tested the clients.

**Symptom.** A failure was missing from 25 of 150 statuses. The notice of a limited cost vanished at a restart or with the topic's next session. Of two rules for a topic, the first was ignored silently.

**Cause.** A pass cleared all errors before it awaited the reader, and notices were kept in memory, one per topic.

**Fix.** An error stays until its action succeeds or is no longer due. Notices are stored per session with the input. Two different rules for a topic are an invalid configuration.

**Cost.** One stored key for each standing topic.

**Test.** `tests/node/test_standing_passes.py`, `tests/node/test_config.py` and `tests/node/test_standing_rules.py`.
