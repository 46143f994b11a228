# An organizer closed a new topic after five inputs

**Found by** a model that reviewed an organizer's choices.

**Symptom.** The lanes' counts then showed which lanes those five members serve.

**Cause.** Only a protected session with history needed inputs from a share of the members, and the organizer names the topic.

**Fix.** Every protected session needs that share: half of `min_history_share`, by default a quarter. A minimum time before the close was rejected by reasoning, because an organizer can invite five members to a topic that the others ignore.

A model that reviewed this found that an open session of 0.3.0 with few inputs was refused after the upgrade. At its first start, a node now records its unfinished sessions, and those keep their minimum. A mark in the announcement would not do, because an organizer could forge it. Members can disagree on that record, so they accept the stricter minimum from a coordinator once the session has been closed for 60 s.

**Cost.** A topic that under a quarter of the members use is refused until the alliance lowers `min_history_share`. Up to 20 members, nothing changes by default. A local cluster or a roster of 0.1.0 implies an eighth, so there that holds up to 40.

**Test.** `tests/protocol/test_input_rules.py`.
