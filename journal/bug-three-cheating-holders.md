# A cheater with three cheating neighbors shifts a sum

- **Found by** a model that reviewed the dealing. It is beyond the brief's limit of 2 cheating neighbors.
- **Symptom.** A dealer gives the three roles of one block to its accomplices, and misstates that block's fingerprint. The certified sum is wrong, and nobody notices.
- **Cause.** A block is checked only by those that hold it.
- **No fix while holders check by expanding seeds.** A dealing must be certified by 5 holders, or a quarter absent would stop it. If 3 of them cheat, 2 honest ones remain. Any 2 holders must miss a block, because they could be the 2 cheaters
  of the brief. So the honest signers see the same in a run in which that block matches its fingerprint, and in one in which it does not.

| Option | Measured or computed | Verdict |
|---|---|---|
| 6 roles, with 4 holders per block | With a quarter absent, 68% of the live members have 6 holders instead of 89%. Those are 51% of all, and a manifest needs 62.6%. A guest has 6 of 7 in 45% of its neighborhoods instead of 76% | It gives up the tolerated absence, two silent neighbors leave no spare, and 4 cheaters shift the sum |
| Homomorphic commitments, which anybody can check | One multi-exponentiation of 160,000 elements of 31 bits takes 0.7 s of CPU in BLS12-381. A member has 10 such secrets per batch, and a whole burst now takes 1.4 s | The sums would also have to be integers instead of field elements, with a new range proof |
| Verifiers from several neighborhoods | About 1e-5 instead of 0.21, with 5% of 900 cheating; see [absence-design.md](absence-design.md#integrity) | A new protocol round and a new proof. Not built |

- **Test.** Open: `test_cheating_dealer_cannot_shift_a_sum` in `tests/open_bugs/test_compromised_neighbors.py`.
