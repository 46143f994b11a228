# An organizer closed a new topic after five inputs

**Found by** a model that reviewed an organizer's choices.

**Symptom.** The lanes' counts then showed which lanes those five members serve.

**Cause.** Only a protected session with history needed inputs from a share of the members, and the organizer names the topic.

**Fix.** Every protected session needs that share: half of `min_history_share`, by default a quarter. A minimum time before the close was rejected by reasoning, because an organizer can invite five members to a topic that the others ignore.

**Cost.** A topic that under a quarter of the members use is refused until the alliance lowers `min_history_share`. Up to 20 members, nothing changes by default.

**Test.** `tests/protocol/test_input_rules.py`.
