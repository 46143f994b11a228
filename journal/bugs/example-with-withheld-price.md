# An example crashed on a withheld price

- **Found by** `tests/statistics/test_examples.py`.
- **Cause.** The example formatted `price` without a check for None. Since outcome format 6, noise alone withholds one of its two prices as `unstable_price` in about 0.4% of the runs (24 in about 6,200 seeds).
- **Fix.** The examples print the reason. The test repeats such a run at most twice, and still requires the price.
- **Cost.** None for users. The test runs the example again in about 0.4% of its runs.
