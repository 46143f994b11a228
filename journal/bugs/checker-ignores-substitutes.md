# The fault checker reported a right price as wrong

**Found by** the test suite, in runs under load.

**Symptom.** `tests/benchmarks/test_fault_load.py` failed with an `exactness` violation on two linked lanes, but passed alone.

**Cause.** The reference for exact prices knew no earlier prices. If another price session of the topic ended first, a withheld lane entered a constraint at its last published price. The result was right: its prices and the substitute added up to the limit.

**Fix.** The checker derives each last price from the recorded results of the topic. The failing record passes.

**Cost.** None.

**Tests.** `tests/faults/test_previous_prices.py`, which also plants an invented, an outdated and an ignored substitute.
