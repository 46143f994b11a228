# The second period's cap was too low

- **Found by** a model that retested the contribution report.
- **Symptom.** With ten volumes of 10, the cap was 7.5 to 9.2 in the second period, instead of 12.5. 0.3.0 and 0.4.0 do the same.
- **Cause.** A grid interpolates between two tiers as if the fill fell evenly. If all volumes exceed the lower tier's cap, it stays at 1 until the cap reaches them.
- **Fix.** If the lower tier's fill is 0.9 to 1, the cap rises toward the upper tier's mean weight over the intended fill, by at most a factor of 2. An earlier attempt did that on every lane, and gave one liar 5.6% instead of 4.7% with lognormal volumes.

Ten carriers with volumes around 3 to 200, in percent, before and after. Pairs are catalogs of 500 and 1,000 lanes; the second has half as many tiers.

| Logarithmic deviation of the volumes | Lanes with a cap below every volume | Median error | One liar's median shift | In the fifth period |
|---|---|---|---|---|
| 0 | 49, 63 → 0.8, 4.3 | 1.3, 1.2 → the same | 3.9, 3.7 → **4.7, 4.8** | 4.4, 4.2 |
| 0.4 | 0, 8 → 0, 0 | 1.3, 1.5 → 1.4, 1.4 | 4.0, 3.7 → **4.6, 4.6** | 4.4, 4.2 |
| 1.2 | 0, 0.1 → 0, 0 | 2.8, 2.6 → 2.7, 2.4 | 4.2, 4.0 → 4.4, 4.4 | 4.4, 4.3 |

- **Cost.** The low cap had also limited a liar. In the second period one now gains up to 0.5 points more than in later ones, because it raises the upper tier's fill. A factor of at most 1.5 avoids that on the larger catalog, but leaves 29% of its caps too low.
- **What remains.** A weight has 3 steps on a grid, so the fill of ten members has a deviation of 12% or more. The lowest 1% of the larger catalog's caps are at least 8% too low; before, it was 48%.
- **Tried and rejected.** Adding a half or a whole standard error to the upper tier's fill leaves 2.1% or 1.2% of the larger catalog's caps too low instead of 4.0%, but gives one liar 5.0 or 5.1 instead of 4.8 on every lane. A cap below equal volumes changes no weight's share: those lanes have a median error of 1.15, and all lanes 1.21.
- **Test.** `tests/statistics/test_grid_caps.py`.
