# Security review

**Superseded in part:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [sharded-review.md](sharded-review.md).

A model review, by a model that wrote none of the code under review. It is not an independent audit.

## Scope and method

Read line by line: `crypto/` (the range proof before and after its three tests were merged, fingerprints, sharing, BLS), `protocol/contribution`,
`protocol/opening`, the manifest, the privacy rule, the voting rules, the audit, the disk check, the locks, and the circuits of `statistics/`.
The number-theoretic transforms and the hash kernels were left to their reference tests. The references were Ligero and the defects
that audits found in its implementations, hash-based verifiable sharing after Shoup and Smart, and Tendermint's locking rules, all from the
model's knowledge of them: the papers were not reopened, and each argument was derived again for the code as written.

No finding lets two cheaters per neighborhood change a sum, or learn an input at a practical cost.

## Findings that changed the product

Each has a test in `tests/privacy/test_regressions.py`.

| | Severity | Finding | Fix |
|---|---|---|---|
| 1 | Medium | The privacy rule's Lanczos start vector was the hash of the subgraph. Its error bound (2^-45 at degree 8, 2^-19 at degree 32) is per subgraph, and a coordinator can try subgraphs offline. One with a start vector nearly orthogonal to the Fiedler vector would pass on every verifier, although it isolates honest members. No such subgraph was searched for | Each verifier adds secret randomness. The schedule's check stays deterministic, because it affects only speed |
| 2 | Low | Mask offers left before the start of the dealing was durable. A member that restarted in between sent second offers, all its masks went unused, and its neighbors recorded it as a cheater. Reproduced in 3 of 3 seeds with a 300 ms disk. Nothing leaked, because no dealing had left | The offers wait for the commit, which the dealing had to wait for anyway |
| 3 | Hardening | One pairwise key served as the AES-GCM key of all sessions and as the relay's MAC key | A derived key per role, session and direction |

## Findings that are now stated limits

| | Finding | Why it stays |
|---|---|---|
| 4 | A cheating dealer with 3 cheating holders shifts the sum by any amount, although honest neighbors verify its proof and the audit passes. Two honest holders leave the fingerprint table one degree of freedom, and a used mask is never opened. `test_beyond_fault_bound.py` does it | It is outside the model. Requiring 6 receipts would let 2 silent cheaters and 1 paused neighbor exclude an honest member |
| 5 | The 100 bits are those of the proof. After its challenge a cheater still picks 3 of 8 holders in up to three dealings, and used or disclosed for 8 masks: 2^25.4 choices, so the union bound is 2^-85.8 at 2,765 elements. The choices add up linearly, so meeting in the middle takes about 2^111 steps at degree 8, 2^102 at 16 and 2^89 at 32. Planting roots in the errors gives about 2^104 | A second challenge would double all fingerprint work, and use up the blinding that hides the hashes |
| 6 | Without a dealt mask sum, the used masks of an issuer without an entry are opened. The hidden-link form of promise 4 therefore needs an issuer with an entry | The privacy rule already ignores those masks |
| 7 | The rotation seed omits the specification, but an organizer can still skip sequence numbers until a cheater coordinates, and can close early | Leaders affect only who is counted. Unpredictable ones need a beacon |
| 8 | A node answers disk checks before it has checked its own disk, so a rolled-back neighbor counts toward F | Otherwise a restart of all nodes would deadlock |
| 9 | The end-to-end keys have no forward secrecy | TLS has it; ephemeral keys would add a round |

## Checked without a finding

| Question | Answer |
|---|---|
| Known defects of Ligero implementations | The commitment binds the circuit and the parameters. A proof has no lengths. Padding slots of outputs are constrained. Tags differ. Merkle heights are domain-separated. Stratified queries cannot repeat |
| The merged response | The quotients join the correlated agreement as rational constraints. That is sound because the agreement bound is at least 2k - 2. The slot fingerprint precedes the output factor, and the mask has all k coefficients |
| An issuer colluding with its user | The user's challenge covers the issuer's share hashes, the excerpt ties the binding to the certified digest, and disclosed seeds are hashed before the challenge |
| Two certified dealings or entries | Users name a digest, only the entry's dealing opens its masked input, and only it gives edges of H. So receipts need no disk check |
| Shares that are hashed but inconsistent | They fail their fingerprint. The same holds at the secret's point, and per group of a lane mask |
| Excluded and pruned members | All their masks may be known, but the masked input stays shared, and its hash covers 12 unknown blinding elements |
| Guessing from fingerprints | Any change of inputs along a secret mask can be blinded under both of its challenges with 8 elements. A lane mask's blinding is never opened, and each group has its own |
| Share and value requests | Every reply goes through `list_opened_items` or the locally derived groups |
| Randomness after a restart | Nonces and seeds come from the operating system, a prover refuses a second challenge, and a dealing is witnessed first |
| Wrapping | Channels, packed counters, partial products and slope steps stay below the modulus at the limits of a specification |
| Locking | A vote needs the lock's value, a commit the lock's view, and an unverified justification implies a verified lock on the same value |
| BLS and key exchange | Proofs of possession, a subgroup check of each aggregate, and no identity, duplicate or small-order keys |

## The privacy tests

The tests recognize shares by hashing every byte string nested in any frame, so a new message that leaks one is found too.

- **Wrong guess.** The first search of node files found no cost anywhere, and only the positive control showed why: the store encrypts each
  record. The test now decrypts them.
- A rank test over all positions at once would have about 50,000 unknowns. It runs per position, and explicit alternative sharings cover
  the fingerprints. The groups' own fingerprints are covered by the argument only.

Each of these mutations of the product was run against the 20 simulated tests:

| Mutation | Failing tests |
|---|---|
| A holder also serves its share of an excluded member's masked input | 4 |
| A holder serves all its shares | 9 |
| Withheld lanes are opened, but not reported | 1 |
| Finding 1 reverted | 1 |
| Finding 2 reverted | 3 |

## Second review: the speed changes

Another model review, of the commits from a4cb90c to 5eb103b, by a model that wrote none of them. No change lets two cheaters per
neighborhood alter a sum or learn an input. The SIMD transforms were again left to their reference tests.

| | Severity | Finding | Fix | Test in `tests/protocol/` |
|---|---|---|---|---|
| 10 | Medium | Each start raises the disk's counter before it is witnessed. A node crashed in two starts, dealt from a restored backup, and returned to the first disk, which passed the check. It dealt twice in the simulator, and votes rest on the same check | The check also compares the counter of the last action | `test_rollback_detector.py` |
| 11 | Medium | Every gossip offer queued one request of a tick, also a repeated offer or one from a non-neighbor. A cheating parent could withhold a broadcast for as long as it liked | One queued offer per neighbor | `test_delivery.py` |
| 12 | Medium | Opening evidence could be padded, and an auditor copies volunteered evidence into its certificate. Uncovered cheaters could push that past the frame limit under every auditor. Only the acceptance of padding is tested | Evidence must equal its re-encoding | `test_opening.py` |
| 13 | Low | A header's proof commitment had no size limit, which allowed the same padding | It must be one digest | `test_contribution.py` |

| Change | Why it holds |
|---|---|
| Prepare votes without a witness round | See [rollback.md](rollback.md). A voter that crashes right after its vote and then gets a second proposal stays silent on a current, old or empty disk. Without the restart checks it votes twice on each |
| Attested certificates | An attestation hashes the receipts too, and each neighbor attests once. The largest valid certificate has about 1,300 of the allowed 1,408 bytes |
| Batched receipts | Nodes are keyed hashes and statements are not, so neither can pose as the other. A path has at most 4 siblings, and shows of other sessions only salted hashes and their rough number |
| Entry requests without a header, and stored shares | The holder compares the digest with that of the dealing that it verified, and opens from its store only if the manifest lists that digest |
| No leaf salts | Given a proof, each unopened column is uniform in at least 5 elements. The columns are correlated, which the union bound over n covers |
| Solved mask values | The solution is unique and is hashed into the leaf, so the same proofs pass |
| Unchecked kernels | Proofs, shares, tables, salts and codes are decoded to lengths from the layout. Query indexes come from the transcript |
| Two limbs | With 16,384 members, the largest roster, the state stays below 2^42 and sums of uniform, zero and maximal values are exact after 26 rounds |
| Failure reports, relay advice and early suspicion | They select only sources and routes. The audit checks the sum, and a MAC each relayed frame |

### Changes to tests

- `different-tables` now sends its second table as a second attempt. If votes omit the table's digest, it still gets a false sum certified
  and its test fails. It no longer sends two tables for one attempt.
- `test_clock.py` had lost its upper bound of three rounds on suspicion. That bound is back with its original stimulus, and holds. A peer
  that answers every probe late is suspected after up to 0.66 s in 12 repetitions, which now has a bound too.
- Three tests relied on the order of random events: the planted double vote, the opening with a false hash, and the fuzzer's
  coverage of phases. Each now constructs its precondition.

### Not fixed

Both come from reading the code, and cost only time.

- Gossip marks a message as seen before a step accepts it. A cheater within two hops that has filled its quota of early messages can
  make a lagging member drop one. That member then fetches the outcome from a neighbor.
- Relayed frames run before the other work of all sessions, and no peer is limited in rate.
