# One liar in an exact period got the next period withheld

**Found by** a model that tested the statistics.

**Symptom.** After an exact session with one `max-input` liar, a protected session of the topic withheld all 600 lanes.

**Cause.** The exact mean, which a liar moves without limit, centered the next band. All honest costs were then below its lowest knot. More liars did the same to a trimmed mean or a median.

**Fix.** In outcome format 4, an exact figure locates a band only if its proven interval for ten liars is within a factor of 1.5. Other lanes get a grid.

**Cost.** After an exact session, most lanes have the longer vector and the accuracy of a first period.

**Tests.** `tests/statistics/test_exact_results.py`.
