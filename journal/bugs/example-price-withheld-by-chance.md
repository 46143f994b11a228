# An example's price was withheld by chance

**Found by** a model-made [second reading](../second-reading-after-0.5.0.md): the examples' test ran each example up to three times until no price was withheld.

**Symptom.** `examples/quadratic_prices.py` printed `price withheld as unstable_price` in 0.15% to 0.4% of its runs.

**Cause.** Its 12 costs are close together, and a penalty of 3 puts their optimum near the edge of the narrowest window. If rounding takes most costs to one knot, one member decides the window's width and moves the price by 6%.
That exceeds the bound, so the product is right to withhold it.

**Fix.** The example has a penalty of 2, and the test runs it once, as in 0.5.0. Its expected price is the new exact optimum, with the same tolerance.

| Data, in 196,000 simulated lanes | Withheld | A figure beyond the test's tolerance |
|---|---|---|
| Penalty of 3 (39,200 lanes) | 0.15% | Not measured |
| The same with twice the spread | 0.003% | 0.07% |
| **Penalty of 2** | 0.006% | 0.009% |
| `curve_prices.py`, unchanged | 0 | 0.008% |

The test's tolerances are four standard deviations, so it still depends on the noise, as it did in 0.5.0.

**Test.** `tests/statistics/test_examples.py`.
