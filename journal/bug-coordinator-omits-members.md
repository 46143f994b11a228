# A cheating coordinator can omit live members (open)

**Found by** a model that simulated [omissions](omissions.md). The argument here is model-made.

**Symptom.** The best attacks found omit 6 to 14% of 1,000 members.

**Cause.** Only a victim's neighbors object, and the manifest needs just `Q` votes.

**No fix exists in the fault model,** in which the network may delay messages. Take any protocol that ends a session while a set `S` of members has crashed. Here `S` may have about a quarter of the members.

1. In run A, `S` crashes before the close, and all others are honest. They decide at some time `T`, without the inputs of `S`.
2. In run B, `S` is live and the coordinator cheats. It receives the entries of `S`, and sends the others what it sent in A. All other messages from `S` arrive after `T`.

Each honest member outside `S` has the same state and gets the same messages until `T` in both runs, so it decides the same. A result never changes, so B omits live members whose entries the coordinator had.
A signature or receipt does not help, because only `S` and the cheater hold it. What a protocol can give is evidence afterwards: the omitted member's proof, and its neighbors' [observations](bug-honest-coordinator-observed.md).

**On a timely network,** the measured attacks need no delay, and that argument does not apply. Two remedies were examined on paper, and neither was built:

| Remedy | Why not |
|---|---|
| Neighbors flood signed objections, and all voters wait for those if a manifest lacks a member | The coordinator proposes as soon as it has 90% of the entries, and the slowest tenth have no objectors yet. Objecting to that needs the neighbors' own deadlines, which would also fail honest views |
| A prepare certificate needs `F + 1` neighbors of each omitted member | With a third of 1,000 absent, about 6 absent members have fewer live neighbors, so no certificate would be valid. A cheater could use any exception for those |

**Test.** `test_cheating_coordinator_cannot_omit_live_members` is expected to fail.
