# Subtraction revealed the minimizer of a curve

**Found by** a model that tested the dealing.

**Symptom.** On a grid, two sessions gave the costs of a member that missed one to 3%.

**Cause.** The slopes at the knots located the minimizer without the rounding of the level, which is most of a grid's fresh noise.

**Fix.** A [shape](liar-steers-curve-price.md) has no location. Only the level has one, with all of its noise.

**Cost.** That of the shapes.

**Tests.** `tests/statistics/test_fresh_noise.py`. The first reproduction read the fields of format 3, which no longer exist.
