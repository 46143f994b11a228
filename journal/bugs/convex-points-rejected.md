# Convex points with many decimals were rejected

- **Found by** a model that tested the clients.
- **Symptom.** An exponential or softplus curve with 8 decimals or 15 digits was "not convex" where it decays to 0. 0.3.0 accepted it.
- **Cause.** The [local tolerance](nonconvex-curve.md) recognized at most 6 decimals, and otherwise vanished with the cost.
- **Fix.** It recognizes 15 decimals, and includes 10⁻¹⁴ of the largest cost, up to 10⁻⁹. Without that limit, a retest had a barrier of 10¹⁸ excuse any curve. A share of the steepest slope, as functions have, would again let one steep segment excuse the others.
- **Cost.** A deviation from convexity below 10⁻⁹ can pass.
- **Cents.** As in 0.3.0, rounding to cents exceeded the global tolerance of a gentle curve. That tolerance now covers rounding, up to 1% of the steepest slope, because small whole costs look coarsely rounded too.
- **Significant digits.** One precision applied to all points, so costs with 6 significant digits were still rejected. Each price and cost that fits 6 to 8 digits now has its own error, which excuses a fall of up to 10% of the steepest slope (`tests/statistics/test_rounded_curves.py`).
- **Test.** `tests/statistics/test_flat_curves.py`.
