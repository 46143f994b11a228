# A cheating coordinator could omit live members

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

**Ended** by [snapshots](../snapshots.md): a manifest can no longer leave out an acknowledged input.

**Found by** a model that simulated [omissions](../omissions.md). The argument here is model-made.

**Symptom.** The best attacks found omit 6 to 14% of 1,000 members.

**Cause.** Only a victim's neighbors object, and the manifest needs just `Q` votes.

**No fix exists in the fault model,** in which the network may delay messages. Take any protocol that ends a session while a set `S` of members has crashed. Here `S` may have about a quarter of the members.

1. In run A, `S` crashes before the close, and all others are honest. They decide at some time `T`, without the inputs of `S`.
2. In run B, `S` is live and the coordinator cheats. It receives the entries of `S`, and sends the others what it sent in A. All other messages from `S` arrive after `T`.

Each honest member outside `S` has the same state and gets the same messages until `T` in both runs, so it decides the same. A result never changes, so B omits live members whose entries the coordinator had.
A signature or receipt does not help, because only `S` and the cheater hold it. What a protocol can give is evidence afterwards: the omitted member's proof, and its neighbors' [observations](honest-coordinator-observed.md).

**On a timely network,** the measured attacks need no delay, and that argument does not apply.

## Attempt: flooded objections

[A patch](../prototypes/flooded-objections.patch) of commit 5b901c8 adds about 100 lines. In step 1, a neighbor floods a signed objection if the manifest needlessly omits an entry that it has reported, or had within half of the coordinator's earliest deadline.
Three objections for one entry stop every honest vote. If a manifest lacks any member, each voter waits until that half has passed, and then for 6 round trips.
That still let a coordinator omit a guest with 2 honest live neighbors, so in step 2 the guest's holders object.

The test passes. In the simulator, a coordinator omits one of 64 members, whose deadline is about 4 s. An honest coordinator counts the victim in every row. Omissions in 5 sessions:

| Victim | Today | Step 1 | Step 2 |
|---|---|---|---|
| Has no fault | 5 | 0 | 0 |
| Has 3 absent and 2 cheating neighbors | 5 | 0 | 0 |
| Has 4 absent and 2 cheating neighbors | 5 | 5 | 0 |
| Takes 1 s per commit | 5 | 0 | 0 |
| Takes 2.5 s or 3.5 s per commit | Not run | Not run | 5 |

So it works against these attacks on prompt members. A member that needs over half of its time can still be omitted. To cover it, voters would have to wait for the whole deadline, which was not built.

It is not in the product, because it is a partial fix and breaks the rule that an absent member is not awaited. A voter cannot tell an absent member from an omitted one, so every batch with an absent member waits:

| Virtual seconds to the result, without cheaters | Today | Step 1 |
|---|---|---|
| 64 members, none absent | 0.2 | 0.2 |
| 64 members, one crashed earlier | 0.2 | 2.8 |
| 40 members, 25% paused at the close: median and most of 20 sessions | 3.3, 4.6 | 4.4, 7.2 |

All of those sessions finish, the last 20 with every live member, and both steps pass 100 seeds of the fault sweep. Of 385 tests of dealing, agreement and absence, 16 fail with step 1.
Eight of them need an omission to succeed. The other eight limit the wait for absent or failing members, such as `test_absent_member_is_not_awaited` and `test_grace_period_of_600_seconds_delays_no_other_session`.

**Not built:** a prepare certificate that needs `F + 1` neighbors of each omitted member. With a third of 1,000 absent, about 6 absent members have fewer live neighbors, so no certificate would be valid. A cheater could use any exception for those.

**Test.** `test_cheating_coordinator_cannot_omit_live_members` is expected to fail.

**Cost.** None, because the product is unchanged.
