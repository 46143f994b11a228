# A substitute was not the last published price

- **Found by** a model that tested the statistics, and one that compared the documents with the promises.
- **Symptom.** After a change of `max`, a constraint went unapplied. A lane that 12 catalogs omitted lost its price. After the first fix, a substitute could be a price that no result had published.
- **Cause.** The history held a price under the lane's name and range, and forgot it with the band. The first fix undid the effect of other constraints, and preferred an older price to one near the end of another range.
- **Fix.** Each price has its lane's name and its age, and the newest applies. A lane that left the catalog keeps its price, among the 50,000 most recent ones.
- **Later.** That price could still be stale, or set by another organizer. [The current rule](../withheld-constraints.md#which-price-substitutes) corrects it for both.
- **Cost and limits.** 9 bytes per lane in a price topic's history. A price of 0.3.0 gets its name in the topic's next session, so it is lost if the range changes in that one. Prices of 0.1.0 and 0.2.0 have [their own entry](released-prices-no-substitutes.md).
- **Test.** `tests/statistics/test_substitute_prices.py` and `test_withheld_constraints.py`.
