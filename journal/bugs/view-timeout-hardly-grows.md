# The view timeout hardly grew

**Found by** a model that [checked the promises](../promise-check.md) on 1,000 nodes, once. Another reproduced the mechanism in the simulator.

**Symptom.** After all nodes were killed during a dealing, a slot went through 16 views with live coordinators, and no session finished for 240 s.

**Cause.** The coordinators needed longer than a view, and an earlier change has capped their deadline. But the timeout should have outgrown them. A member doubled it only if its own timer expired.
Members become ready at different times, so the first few expiries moved everybody to the next view, and the others kept their timeout. One doubling took 6 or 7 views.

**Fix.** A view notice carries the sender's factor, and a member adopts the one that `F + 1` neighbors have reached.

| Simulated | Before | After |
|---|---|---|
| 64 members, each coordinator needs 25 s | 15 views, 250 s | 3 views, 57 s |
| 24 members, each needs 40 s | 13 views, 224 s | 3 views, 73 s |

Killing all nodes during a dealing did not stall by itself, even before the fix: 150 seeds with 24 members, 70 with 64 and 3 with 1,000, with processing costs and restarts spread over up to 13 s. All ended within 9 s of the restarts.
So that this was the stall's cause remains an inference, from its views and duration. It has not run on 1,000 processes.

After many retries, the coordinator's earliest deadline of up to 128 s also outlasts a view. That is harmless, because it counts from the start of the dealing, and so a later view reaches it.

**Cost.** Consecutive stalling coordinators now get the doubled timeout in large rosters too.

**Tests.** `test_view_timeout_doubles_on_every_member_although_only_the_first_timers_expire`, `test_session_ends_although_the_scaled_deadline_outlasts_a_view`.
