# A provisional band omitted too many costs, and still revealed too much

**Found by** a model that repeated the subtraction tests on 24 other seeds.

**Symptom.** `count` was 2.6 too low instead of about 2. For a member that joined in the period that added volumes, the attacker's cost error was 0.843 of guessing, and below the promised 0.85 on 15 seeds.

**Cause.** Divided segments round less. `5.5 / count` omissions were meant to replace that noise, but added under 0.01 there.

**Fix.** The rate is `3.2 / count`, as on a band. A divided grid has 5% fresh noise, and a session with weights keeps the undivided grid.

| With volumes and `3.2 / count` | Attacker's error | Seeds below 0.85 | Error of a mean |
|---|---|---|---|
| Divided, 4% noise | 0.835 | 21 | 1.61% |
| Divided, 5% | 0.847 | 13 | 1.73% |
| Divided, 7% | 0.874 | 1 | 1.98% |
| Undivided, 4% | 0.896 | 0 | 1.98% |

Without weights, a divided grid gives 0.866 with 4% and 0.880 with 5%, as before. `count` is 2.0 too low.

**What remains.** Up to 18 carriers, the rate is at most 9% for every cost. A band's rates [let liars get lanes withheld](exact-center.md).

**Cost.** For one period, the error of a mean is 1.74%, or 1.98% with weights, instead of 1.69%. That of a weighted mean is 4.9% instead of 4.7%.

**Tests.** `tests/statistics/test_provisional_bands.py`.
