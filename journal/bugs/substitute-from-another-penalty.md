# Another session's penalty set a substitute price

**Found by** the review of [withheld constraints](../withheld-constraints.md) (K24).

**Symptom.** After a session with a penalty of 10, a withheld lane entered another organizer's plain budget at that session's price.

**Cause.** The history had the key of each price's objective, but used it only to measure the market's move.

**Fix.** A price under another type of objective or another penalty gives way to the lane's last mean under the same range, or else to its `default_price`. Without either it still applies, since the budget would be dropped. Format 5 keeps its rule.

**Test.** `tests/statistics/test_substitute_prices.py`.

**Cost.** After a small change of a topic's penalty, the mean is a worse substitute than the last price was.
