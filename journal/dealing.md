# Dealings and openings

**Superseded:** [seed-dealing.md](seed-dealing.md) replaced this design with Shamir shares.

## Problem

A mask must cancel even if its issuer crashes or lies, so masks and masked inputs are secret-shared to the
8 neighbors before use. Shares are whole vectors (11 KB for 2,000 freight lanes and 1,000 members), so the number
of vectors that a member sends decides the cost of this step.

## Which vectors are dealt

The counts are explicit vectors per member at degree 8, derived from the degrees of freedom. Only the last row was
built and measured.

| Option | Vectors | Remark |
|---|---|---|
| Plain Shamir of 8 masks and the masked input | 72 | |
| 2 shares of each polynomial from seeds | 54 | |
| Secret of each mask at its user's point, mask sum W dealt too | 52 | |
| The same without W | 46 | Chosen |

- **Wrong guess.** The plan was to put each mask's secret at its user's point and to get the shares of
  W = sum of masks for free, as sums of shares. The two do not combine: the secrets lie at different points, so the
  summed polynomial equals W nowhere.
- **W is unnecessary.** It was needed only for a dealing without an entry. The privacy rule counts no mask of such a
  dealing, so its used masks are opened one by one, as 32-byte seeds if the dealer is up. The cost: those masks no
  longer give their users any privacy, where W would have hidden them if two users were honest. The masks of a
  member that crashes after its entry is certified and counted stay secret.
- **Sharing seeds instead of vectors** would need almost no bytes, and was rejected. Holders cannot check that a
  shared seed expands to the fingerprinted mask. A colluding issuer and user could stall a session after its
  manifest is final.
- **Dealing to only 5 holders first** would need 22 vectors. It was not built: an honest member's shares would be
  unreachable with 2 cheaters and 1 paused holder, and each slow holder would add a round.
- **One mask per edge** instead of two would need 26 vectors. It was rejected: a member's other neighbors can open
  the masks that it issued, so one hidden link would protect it only where it is the user.

## Entries

- The proof (about 95 KB at the time) goes to the 5 neighbors whose dealing receipts came first, and to the others after 4 ticks
  or when one is suspected: 507 KB instead of 810 KB.
- An entry verifier checks each used mask against a 420-byte excerpt instead of a 4.5 KB header. The excerpt lists
  every user's binding, so it takes one hash and is the same for all neighbors.
- Only a holder of the dealing signs its entry. The request therefore needs neither the header nor the dealing's
  certificate. The cost: a neighbor that lost its disk during the session cannot verify the entry.
- A verifier does not check the used dealings' certificates, which would be 200 signatures per member, about 10 ms at the
  48 us that one takes. The manifest's voters check every dealing in it anyway.

## Opening

A holder already has one share of the masked input, so the dealer sends it the two seeded shares instead of the
vector. Only the 2 seeded holders need the vector: 23 KB per member instead of about 90 KB. If the dealer is down, a
neighbor asks those two holders and two spare ones first, and all 7 only after 3 ticks or a useless answer.

The dealer's own opening is treated as one more share, at the secret's point, with the same hash and fingerprint
checks. One code path therefore covers the dealer's opening, recovery and third-party evidence.

## Reactions to a pause

Virtual seconds from the pause to the end of the step, with 200 simulated members and three seeds. Each row is
one change.

| Paused | Change | 1 ms round trips | 80 ms round trips |
|---|---|---|---|
| A dealer and its first holder, at the opening | Ask two spare holders | 0.46 become 0.12 | 0.67 to 0.69 become 0.39 to 0.44 |
| A lane-mask issuer | Recover on suspicion | 0.44 become 0.30 | 0.74 to 0.77 become 0.44 to 0.50 |
| An entry verifier | Replace it on suspicion | 0.36 become 0.34 | 0.47 to 0.53 become 0.45 to 0.49 |

The last row gains little on an idle network. It is meant for load, which stretches the timeout fivefold; that
was not measured. A member also remembers whose opening timed out, and recovers that value at once in later
sessions. At 1,000 nodes a withheld opening had cost up to 4 s in every session. The simulator showed the delay
only in the first session, so this gain is unmeasured too.

- **Joining a recovery when asked for shares** was built and removed. One request caused 10 responses instead of 1,
  and false suspicions are common under load.
- **Ending a round on suspicion** was rejected. A slow member that all neighbors suspect would lose every mask and be
  excluded. A fresh pause thus still delays its neighbors until it counts as down. Without fresh pauses, contribution waits
  for no timeout: it ends after 0.01 s, or 0.67 s with 80 ms round trips.

## Lane masks

Opening some groups from any 3 shares needs a hash and a fingerprint per group. A fingerprint of the whole vector
cannot be checked on a part, and error correction needs 7 of the 8 shares where only 3 are guaranteed. Public
positions are left out of the dealt vector, so no holder has to check that they are zero.

The first version made one SHA-256 call per group and drew independent fingerprint weights for every element. It
was the largest item in a profile of 100 members. Times per share, three alternating runs on a busy shared host:

| Change | Groups | Before | After |
|---|---|---|---|
| Batched BLAKE2s over zero-padded rows | 2,000 | 1.13 to 1.15 ms | 0.10 ms |
| | 20,000 | 11.6 to 21.7 ms | 0.8 to 1.1 ms |
| The same 4 weight rows for all groups, as one matrix product | 2,000 | 0.48 to 0.49 ms | 0.07 ms |
| | 20,000 | 5.2 to 7.6 ms | 0.6 to 0.9 ms |

Sharing the weights costs no soundness, because each group is compared separately.

## Small changes

| Change | Before | After | Calls per member |
|---|---|---|---|
| Fingerprint table evaluated by one matrix product | 10.0 us | 5.1 us | 190 |
| Shares hashed without a MessagePack copy | 7.4 us | 6.8 us | about 250 |

The second is within the noise of a whole session. End-to-end timings on the shared host varied by 1.8x between
identical runs, so they could not separate any of these changes.

## Totals of the first version

1,000 members in one process on the tests' in-memory network, 2,000 freight lanes, no faults, three runs. The
members share one cache of signature verdicts there, which hides about 80 verifications (4 ms) per member. TLS and
disk are not included.

| Per member | CPU | Sent |
|---|---|---|
| Contribution, with one proof made and 5 verified | 17.5 to 19.7 ms | 569 KB of dealings, 507 KB of entries, 13 KB of the rest |
| Opening | 2.2 to 2.4 ms | 23 KB |
| Lane opening | 0.7 ms | 2 KB, and one copy of 3 flooded openings of about 9 KB each |

The median member stores 586 KB until the session ends.
