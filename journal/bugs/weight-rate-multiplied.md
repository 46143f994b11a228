# A rate per weight, pallet or hour was multiplied by miles

**Found by** a model that tested clients.

**Symptom.** With `distance_column`, 8.50 `Per skid` or `Per 100 lbs` was stored as 2550.

**Cause.** A unit outside a list of singular words counted as no unit.

**Fix.** Any `Per ...` other than a distance or a load is never multiplied. Once a row states a rate's unit, a rate without one is an error.

**Cost.** A remark such as `Per contract` on a rate without a unit cell is refused.

**Tests.** `tests/files/test_units_and_totals.py`.
