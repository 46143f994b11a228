# `alliance status` and `doctor` reported a write quorum that an open session lacked

- **Found by** a model that tested the operator's tools of 0.5.0 (OP9).
- **Symptom.** After 3 of 9 lost disks, or 2 and a stopped node, no submission to an open session succeeded. Both commands showed a margin. [An earlier fix](lost-session-without-notice.md) gave the session a `reason` in the first case, which satisfied the tester's script.
- **Cause.** The margins counted each ready member, also one that abstains in the session.
- **Fix.** `GET /v1/node` lists the `abstaining_holders` from their flooded notices, and the margins omit them. An open session whose abstentions alone remove the write quorum raises the alert `delayed`, in any roster version.
- **Cost.** While the command's own node is down, the margins know no abstention. They cover only the newest roster version.
- **Test.** `test_diagnostics_do_not_count_holders_that_have_lost_the_shares_of_an_open_session`, on node processes.
