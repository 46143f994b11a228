# A rate was multiplied by the wrong distance, or added to an amount

**Found by** a model that tested files.

**Symptom.** 2.50 per mile was multiplied by `Empty Miles`, `Total Miles` or kilometers. Fuel of 0.45 per mile was added to a linehaul of 1500.

**Cause.** Any word could precede `Miles`, a unit cell was ignored, and cost columns were added before their size was judged.

**Fix.** Only a plainly named column that is the file's only distance is used without `distance_column`. A distance in the other unit is never used.
In a row that states a unit, terms that differ by a factor of 20 are an error.

**Cost.** A column such as `Trip Miles` needs `distance_column`.

**Tests.** `tests/files/test_units_and_totals.py`.
