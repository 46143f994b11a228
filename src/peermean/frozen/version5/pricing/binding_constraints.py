"""Finds the constraints that the prices of format 5 meet at a limit."""

import math

import numpy as np

from peermean.frozen.statistics.pricing.constraints import MAX_VIOLATION
from peermean.statistics.spec import FloatArray, SessionSpec

# An interior-point solver stops a little before a limit.
_MAX_BINDING_SLACK = 10 * MAX_VIOLATION


def list_binding_constraints(spec: SessionSpec, prices: FloatArray) -> list[str]:
    """Return the labels of the constraints that are at a limit under `prices`, which may have NaN."""
    labels = []
    magnitudes = np.abs(spec.bounds).max(axis=0) + 1
    for index, constraint in enumerate(spec.objective.constraints if spec.objective else ()):
        lanes = [spec.lane_indexes[name] for name in constraint.terms]
        coefficients = np.array(list(constraint.terms.values()), np.float64)
        value = math.fsum(coefficients * prices[lanes])
        max_slack = _MAX_BINDING_SLACK * math.fsum(np.abs(coefficients) * magnitudes[lanes])
        limits = (limit * spec.scale for limit in (constraint.min, constraint.max) if limit is not None)
        if any(abs(value - limit) <= max_slack for limit in limits):
            labels.append(f"constraints[{index}]")
    return labels
