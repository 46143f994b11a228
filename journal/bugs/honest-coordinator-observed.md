# `observations` blamed an honest coordinator, and then no coordinator

**Found by** a model that tested pauses during the dealing, and one that compared the first fix with the released documents.

**Symptom.** After a member's pause, it and its neighbors listed the coordinator as misbehaving. After the first fix, a cheating coordinator's omissions were not listed either.

**Cause.** Members listed every certified entry that the manifest lacked. An honest coordinator omits one that arrives after its deadline or fails the privacy rule. The first fix removed the observation.

**Fix.** A neighbor lists an omission if it withholds its vote for it, and knows of no excuse:

| Excuse | Ruled out by |
|---|---|
| The entry was late | It reached the neighbor before the neighbor's own certificate, or in the first half of a slow member's time |
| The neighbor's report was late | The manifest counts the neighbor's own entry |
| The privacy rule, or a second entry of a cheater | The checks for an objection |
| A cheater hid a dealing's certificate | The manifest has every dealing that the entry uses |

**What remains.** A report that a coordinator ignored and one that the network held back give a node the same messages. So if an entry reaches only one neighbor, and that neighbor's report is held back too, it lists an honest coordinator.
The text claims only that the node had reported the entry. None of 600 seeded fault runs had that case. The omitted member itself lists nothing, because one outage of its own would suffice. It has the proof in its outcome.

**Cost.** None.

**Tests.** `test_neighbors_observe_the_coordinator_that_omits_a_reported_entry`, `test_hidden_certificates_cause_no_observation_of_an_honest_coordinator`, `test_pause_during_the_dealing_causes_no_observation`.
`test_lost_frames_cause_no_observation_of_an_honest_coordinator` is expected to fail.
