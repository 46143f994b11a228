# A first period's trim was missing from `outside_count` and `limits`

**Found by** a load test's checker, which expected the mean of the contributions wherever none was reported as limited.

**Symptom.** With 8 carriers, 80% of such first means differed, by up to 9%.

**Cause.** Both reports used the band around the mean, as format 5 did. Format 6 also trims within that band.

**Fix.** Both derive from what the trim changed, on a grid as on a band. A grid's reported band is the pair of costs as which the range's ends count. Format 5 keeps its reports.

**Test.** `tests/statistics/test_applied_limits.py` recomputes the means from the members' limits. Its released test of a volume cap now also expects the cost limit of its one costlier member, whom the trim removes.

**Cost.** A first period lists many more limits, most of them small.
