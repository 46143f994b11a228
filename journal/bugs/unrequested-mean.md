# An unrequested mean looked withheld

**Found by** a model that tested the statistics.

**Symptom.** An exact session without `mean` had `"mean": null` on published lanes, as on withheld ones.

**Cause.** `mean` and its three bounds defaulted to None, while every other figure defaults to UNSET.

**Fix.** Outcome format 4 omits them. Earlier formats keep their nulls.

**Cost.** A program that reads `lane["mean"]` of such a session must use `get`.

**Tests.** `tests/statistics/test_exact_results.py`.
