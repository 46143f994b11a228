# A long outage used up the gossip quotas, and grew the outboxes

- **Found by** a model that tested 0.5.0 (DU4, and two of its leads).
- **Symptom.** After a slot had lacked a quorum for 7 to 10 hours, `observations` accused honest members. By the code, all neighbors' quotas would be used up after some days, and the slot could not be decided. Memory grew by 1 MB an hour. A result run without a quorum sent and retained a vote every 0.8 s.
- **Cause.** Quotas, digests and retained frames lasted for the instance, but its views and votes continue without a limit.
- **Fix.**
  - An exhausted quota is renewed if the last renewal is 120 s old, and the digests that it bounds are forgotten.
  - After every 16 views, the outbox and the broadcaster discard what precedes the previous such *generation*. A message concerns at most 8 later views, so only the lock and the request for a value outlast that. Consensus repeats both.
  - A member sends its result vote to each collector once. After that round every running member collects, and its polls and the outboxes reach the members that return. A repeated poll is answered again, because a restart after an idle link has closed is no link loss.
- **Rejected.** Renewing the quotas by views: a member with two running neighbors stays in its view, but gets their gossip. Discarding frames by age: a view whose timer cannot start needs its proposal for as long as it lasts. Larger quotas only postpone the fault.
- **Cost.** A cheater's quota now applies per 120 s instead of per slot. No frame or record changes, and a slot with under 16 views does no further work.
- **Test.** `tests/faults/test_long_outages.py`. In a simulated outage of 200 views, only the broadcaster's digests still grew, which the quotas bound. The tester's script with node processes was not rerun.
- **Later.** A returning node also [dropped the current proposal](early-proposal-dropped.md).
