# Disks that were emptied together refused an absent member's result

- **Found by** a model that tested the fixes of restores, on 9 node processes (WE1).
- **Symptom.** Two nodes missed a close. After the result, six lost their disks together while the ninth was off. The eight refused the session after 15 s, and the ninth reported `done`. A new session among the eight took no input.
- **Cause.** Only a *restored* witness made a loss unbounded. Here the two nodes' old records proved each loss, and the chain that they knew was taken as its bound. So the quorum voted in a used slot again.
  The confirmations of all members hid that, until [a refusal stopped awaiting absent members](absent-member-delays-recovery.md).
- **Fix.** A loss is unbounded whenever over `F` witnesses are restored *or* have lost the record. That removes a condition. The slot is skipped, as after a joint restore.
- **Test.** `test_disks_that_are_emptied_together_do_not_refuse_the_result_of_an_absent_member` in `tests/faults/test_repeated_losses.py`.
- **Cost.** A member whose disk is lost together with 3 neighbors' withholds one vote for 15 s, and a refusal that needs its abstention awaits every member. If over 3/8 are such members, the next announcement renews the roster.
  The released test in which one neighbor restores version 2 on 8 emptied nodes therefore ends in version 3. It now demands equal versions on all nodes, with the policy of version 2.
