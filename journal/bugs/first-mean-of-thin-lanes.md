# A first mean of 8 carriers had 40% more error than in 0.5.0

**Found by** a model-made review of outcome format 6. A fifth is allowed.

**Cause.** The trim removed two members on each side even where the others proved a range that lets them count.

**Fix.** With 7 to 10 members on a grid, segments [lend their unused slack](../steering.md#thin-lanes). The excess is 14% with 8 carriers. With 7 it is 24%, which stays open.

**Test.** `tests/statistics/test_thin_means.py`, and `test_winsorizing.py` for the bound.

**Cost.** A liar on such a lane gains more, within the bound, and `influence` is wider there.
