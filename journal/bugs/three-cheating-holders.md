# A cheater with three cheating neighbors shifts a sum

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

- **Found by** a model that reviewed the dealing. It is beyond the threat model's limit of 2 cheating neighbors.
- **Symptom.** A dealer gives the three roles of one block to its accomplices, and misstates that block's fingerprint. The certified sum is wrong, and nobody notices.
- **Cause.** A block is checked only by those that hold it.
- **No fix while holders check by expanding seeds.** A dealing must be certified by 5 holders, or a quarter absent would stop it. If 3 of them cheat, 2 honest ones remain. Any 2 holders must miss a block, because they could be the 2 cheaters
  of the threat model. So the honest signers see the same in a run in which that block matches its fingerprint, and in one in which it does not.
  The other 3 neighbors may be absent, so this also holds if spare holders check, and however the roles are assigned. It does not cover checks by others than the neighbors, or commitments.

| Option | Measured or computed | Verdict |
|---|---|---|
| 6 roles, with 4 holders per block | With a quarter absent, 68% of the live members have 6 holders instead of 89%. Those are 51% of all, and a manifest needs 62.6%. A guest has 6 of 7 in 45% of its neighborhoods instead of 76% | It gives up the tolerated absence, two silent neighbors leave no spare, and 4 cheaters shift the sum |
| Homomorphic commitments, which anybody can check | One multi-exponentiation of 160,000 elements of 31 bits takes 0.7 s of CPU in BLS12-381. A member has 10 such secrets per batch, and a whole burst now takes 1.4 s | The sums would also have to be integers instead of field elements, with a new range proof |
| Verifiers from several neighborhoods | About 1e-5 instead of 0.21, with 5% of 900 cheating; see [absence-design.md](../absence-design.md#integrity) | A new protocol round and a new proof. It lowers the chance, but does not remove it |

None of these three was built.

## Attempt: fixed roles, and spare holders that check

[A patch](../prototypes/fixed-roles.patch) of commit 5b901c8 adds 60 lines, for degree 8 only. Each of the 8 neighbors has its own role, by its index, so there are 28 blocks with 6 holders each. Any 5 certify a dealing, and the spare ones check their fingerprints too.
Each report names the dealings that its sender has checked. The coordinator omits an entry for which 3 reporting neighbors lack a valid role.

The test passes. But the attack returns with one paused neighbor. These are the shifted sums in 10 simulated sessions of 24 members:

| Paused honest neighbors | 0 | 1 | 3 |
|---|---|---|---|
| The dealer sends the spare holders their roles | 0 | 10 | 10 |
| It withholds them | 0 | 10 | 10 |

Only 3 honest neighbors hold the forged block. If one is silent, 2 object, and so could the 2 cheating neighbors of an honest dealer. With 5% paused, a dealer has such a neighbor in a computed 23% of the batches.
Proofs of a false fingerprint would not help against a dealer that withholds the roles. The prototype also trusts the coordinator to omit the entry.

- **Unchanged.** With 25% of 40 absent, all 20 sessions finish and count every live member. 100 seeds of the fault sweep pass. Of 403 tests of dealing, agreement and absence, 3 fail, on the old roles and header.
- **Cost.** A dealer expands 28 blocks instead of 10, and its neighbors together 168 instead of 30. A third neighbor that merely lacks its role lets 2 cheaters exclude an honest member; that was not run.

- **Test.** Open: `test_cheating_dealer_cannot_shift_a_sum` in `tests/open_bugs/test_compromised_neighbors.py`.
