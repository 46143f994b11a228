# A returning node dropped the current proposal

- **Found by** a model that tested long outages, after which a slot was decided 30 and 38 s after the quorum's return.
- **Symptom.** In the consensus harness, a member did not vote in a view whose proposal had arrived before its neighbors' views.
- **Cause.** A proposal more than 8 views ahead was dropped, and gossip never delivers a message twice.
- **Fix.** A member keeps each neighbor's latest such proposal, if it is signed, and handles it once its view is near.
- **Test.** `tests/protocol/test_proposal_forwarding.py`. It was not run on node processes.
- **Cost.** Up to one proposal per neighbor in memory. One that arrives first over a two-hop link is still dropped.
