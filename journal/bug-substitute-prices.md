# A range lost a substitute price, and another organizer's constraint set it

- **Found by** a model that tested the statistics.
- **Symptom.** After a change of `max`, a constraint went unapplied. A price that an earlier constraint had forced entered a later budget.
- **Cause.** The history held only the published price, under the lane's name and range.
- **Fix.** Each price also has its lane's name, its age, a digest of its constraints and how far they moved it. Other constraints undo that shift. Another range's price applies if it is newer, but one within 10% of that range's end only if there is no other.
- **Cost and limits.** 26 bytes per lane in a price topic's history. A substitute still does not follow the market, because a withheld lane's current costs stay masked. Prices of 0.3.0 have no recorded shift, and get a name in the topic's next session.
- **Test.** `tests/statistics/test_substitute_prices.py` and `test_withheld_constraints.py`.
