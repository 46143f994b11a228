# A damaged pointer to a topic's newest history raised an error at each maintenance

**Found by** a model that was fixing the fetches.

**Symptom.** In the simulator, with the value of a history's `latest` key damaged.

**Cause.** The repair parsed `latest` as a session ID.

**Fix.** It asks the neighbors for their newest history, and restores the pointer.

**Cost.** None.

**Tests.** `test_damaged_pointer_to_the_newest_history_is_restored`.
