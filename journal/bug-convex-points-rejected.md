# Convex points with many decimals were rejected

- **Found by** a model that tested the clients.
- **Symptom.** An exponential or softplus curve with 8 decimals or 15 digits was "not convex" where it decays to 0. 0.3.0 accepted it.
- **Cause.** The [local tolerance](bug-nonconvex-curve.md) recognized at most 6 decimals, and otherwise vanished with the cost.
- **Fix.** It recognizes 15 decimals, and includes 10⁻¹⁴ of the largest cost. A share of the steepest slope, as functions have, would again let one steep segment excuse the others.
- **Cost.** None.
- **Test.** `tests/statistics/test_flat_curves.py`.
