# A cheating coordinator can omit live members (open)

**Found by** a model that simulated [omissions](omissions.md). The argument here is model-made.

**Symptom.** The best attacks found omit 6 to 14% of 1,000 members.

**Cause.** Only a victim's neighbors object, and the manifest needs just `Q` votes.

**No fix exists if the network may delay messages.** Let `S` be the victims and their honest neighbors, with at most `n - Q` members.
In one run, `S` has crashed and the coordinator is honest. The others must decide without the victims after some finite time, or no absence is tolerated.
In another, `S` is live, its messages to all but the coordinator take longer than that time, and the cheaters act as in the first run. The other voters receive the same messages in both, so they decide the same.

**Not attempted.** On a timely network, the neighbors could flood signed objections, and every voter could wait for those whenever a manifest lacks a member. That adds a round to most batches, and lets cheaters fail honest views with late entries.

**Test.** `test_cheating_coordinator_cannot_omit_live_members` is expected to fail.
