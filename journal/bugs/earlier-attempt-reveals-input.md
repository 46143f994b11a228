# An attempt without one neighbor reveals the input to the other seven

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

- **Found by** a model that reviewed the dealing.
- **Symptom.** A neighbor is absent in one attempt, and its mask is used in the deciding one. The keys of the other 7 neighbors recover the member's input from the first attempt's traffic.
  An eavesdropper without those keys learns nothing, and neither do 2 cheating neighbors. By the same argument, each further mask that an attempt lacks or discloses saves the attacker one key, down to 3.
- **Cause.** Every attempt deals the same input, under the masks that have arrived.
- **No fix while a member shares secrets only with its neighbors.** Take two runs that are equal until the member has its entry, with one neighbor absent.
  1. In the first, that neighbor never returns, the manifest counts the member, and the member crashes. The session must still end, with an exact sum. So all that is needed to add the input has left the member,
     and it went to the 7 neighbors, under masks that they chose or received. With their keys, an attacker can play all other members with inputs of its choice, and subtract those from the sum.
  2. In the second, the slot decides a retry or a deferral, and the neighbor returns. The attacker has the same recording.

  The member cannot know which run it is in, because the manifest follows the entries.

| Option | What it breaks |
|---|---|
| Deal only with all 8 masks | One silent neighbor excludes the member. With 5% absent, a third of the members have one |
| Keep a secret until the manifest is final | Any counted member that stops, or cheats, blocks the batch for good |
| Fresh noise in each attempt | The attacker still reads a noisy input, and averages several. Exact sessions have no noise |
| Never use that neighbor's mask in later attempts | The promise's condition then fails, and the input is as exposed as before |
| Require a used mask from beyond the neighbors | Built; see below. It was called sound on paper, but is not enough by itself |

## A second path, with three keys

The opening of one session released masks that also covered a deferred one. That path is [fixed](partial-opening-reveals-input.md), by step 2 below without the others.

## Attempt

Each step includes the earlier ones. Together they add 80 lines, as [a patch](../prototypes/remote-masks.patch) of commit 5b901c8. The fault sweep has 100 seeds with 9 to 16 members, which all pass without the prototype.

| Step | Result |
|---|---|
| 1. Each member gets masks from up to 8 *remote issuers*: non-neighbors with at most 2 common neighbors. If it lacks the mask of a neighbor that the promise covers, it sends its difference and its entry only with a remote mask | The test passes. The second path still gives the input in 5 of 5 runs |
| 2. A manifest that defers a session opens none. The other sessions run again in the next slot | The second path gives it in 0 of 3. But seeds 3 and 97 of the sweep fail. In seed 3, six sessions never finish, as already after step 1. With 16 members, one invalid dealing costs an honest member its entry |
| 3. Members with fewer than 8 remote issuers deal as before | The sweep passes. The exempt members leak as before |

Small rosters lack remote issuers. Of the members that the promise covers, in 20 graphs per size:

| Members | 16 | 20 | 24 | 28 | 32, 40, 64 |
|---|---|---|---|---|---|
| No remote issuer | 95% | 4% | 0 | 0 | 0 |
| Fewer than 8 | 100% | 100% | 65% | 0.5% | 0 |

**From 32 members on, step 3 has not failed.** It stops both attacks at 64 members. With 25% of 40 absent, all 20 sessions finish and count every live member, and so do 2 with 30% of 200.
None of 385 tests of dealing, agreement and absence fails. It was not run with 1,000 members, on real processes or against the whole suite, and nobody else has attacked it.

Remote masks are not in the product, because they weaken a promise within the model of 2 cheating neighbors.
A cheater chooses among 8 more masks after its challenge. The computed union bound on soundness falls from 96 to 88 bits, and with ring masks from 80 to 72. A limit on the masks per entry might restore it, and was not built.

A member also issues about 17 masks instead of 9 in every first attempt.

- **Cost.** None, because the product is unchanged.
- **Test.** Open: `test_counted_member_with_one_uncompromised_neighbor_stays_private` in `tests/open_bugs/test_compromised_neighbors.py`, with 7, 6 and 5 keys. The cases with 4 and 3 were not run.
