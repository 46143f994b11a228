# Ordinary curves near an end of the range lost their price

- **Found by** a model that retested [conflicting curves](distant-corner.md) on node processes. No release had it.
- **Symptom.** With V-shaped curves, 14 at 5,300 and 6 at 2,200 in a range up to 6,000, 70% of the prices were withheld. So were all if 14 members had a cost of 0 in a range from 0. Beside one cheap member, two liars withheld over half. One liar alone raised `price_tolerance` from 600 to 4,900.
- **Cause.** Any majority within 20% of an end counted as having no minimizer.
- **Fix.** Over 40% of the shapes must also be flat toward that end, as those of curves without a minimizer are. No further sum is opened.
- **Open.** A floor near the maximum sends the same shape, so such a majority still conflicts with a distant minority. Two distant halves are withheld even if their curves are equal, where 0.3.0 was 0.5% off. Publishing them gave errors of 20% for slopes of 3 to 1, and the caps hide which half is steeper.
- **Cost.** None in traffic or privacy, because the rule uses sums that are opened anyway.
- **Tests.** `tests/statistics/test_conflicting_curves.py`; `tests/open_bugs/test_statistics.py` has the halves.
