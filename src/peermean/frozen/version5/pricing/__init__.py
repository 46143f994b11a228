"""The summed costs of format 5, their solver, and the bounds and margins of their prices."""
