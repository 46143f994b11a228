# A joint restore locked a light member out of a period

- **Found by** two models that tested the nodes (WA2, WC1). The member had submitted to a session that all nodes then forgot.
- **Cause.** Only an outcome released a light member's lock, and no node had one.
- **Fix.** For a session that no gateway lists, the member asks whether its chain's sealed summary omits it. That is the record by which voters count a member once. With 3 such answers it releases the lock.
- **Cost.** The session may have had a result that every node has forgotten, so the exposure budget stays charged. A member that has fetched that result keeps its lock.
- **Test.** `test_period_of_a_session_that_a_joint_restore_has_lost_takes_an_input`.
