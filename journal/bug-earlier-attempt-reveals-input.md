# An attempt without one neighbor reveals the input to the other seven

- **Found by** a model that reviewed the dealing.
- **Symptom.** A neighbor is absent in one attempt, and its mask is used in the deciding one. The keys of the other 7 neighbors recover the member's input from the first attempt's traffic.
  An eavesdropper without those keys learns nothing, and neither do 2 cheating neighbors.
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
| Require a used mask from beyond the neighbors | Sound, and not built. Ring masks exist only in retries and for half of the members. Every member would need a second neighborhood of issuers, with its own conditions on absence |

- **Test.** Open: `test_counted_member_with_one_uncompromised_neighbor_stays_private` in `tests/open_bugs/test_compromised_neighbors.py`.
