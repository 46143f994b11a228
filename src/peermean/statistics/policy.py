"""Checks a valid specification against the roster's policy. No check reads a member's data."""

import numpy as np

from peermean.errors import InvalidInputError
from peermean.membership.policy import SessionPolicy
from peermean.statistics.data_age import check_closing_time
from peermean.statistics.spec import Objective, SessionSpec
from peermean.statistics.vector.channels import compute_capacity

MAX_PENALTY_GRID_SIZE = 16
"""The summed slope bends at each member's cost, and a finer grid isolates single bends."""
_NEGLIGIBLE_STEP_SHARE = 0.01


def check_policy(spec: SessionSpec, policy: SessionPolicy, member_count: int) -> None:
    """Raise InvalidInputError if `spec` asks for more than `policy` allows."""
    # A later pass takes no costs, but only the capped and noisy answers that a node computes itself.
    if spec.mode == "exact" and not policy.allow_exact and spec.later_pass is None:
        raise InvalidInputError('the roster\'s policy does not allow "mode": "exact" (allow_exact is false)')
    _check_ranges(spec, policy, member_count)
    check_closing_time(spec.period, spec.closes_at, policy.min_data_age_days)
    _check_maximum("max_volume", spec.max_volume or 0, "max_volume", policy.max_volume)
    _check_maximum("grace_seconds", spec.grace_seconds, "max_grace_seconds", policy.max_grace_seconds)
    if spec.needs_buckets:
        _check_maximum("bucket_count", spec.bucket_count, "max_bucket_count", policy.max_bucket_count)
    if spec.objective is not None and spec.objective.is_tabulated:
        _check_grid(spec.objective, policy)


def _check_maximum(field: str, value: float, setting: str, maximum: float) -> None:
    if value > maximum:
        raise InvalidInputError(f"{field} is {value}, but the roster's policy sets {setting} to {maximum}")


def _check_grid(objective: Objective, policy: SessionPolicy) -> None:
    _check_maximum("grid_size", objective.grid_size, "max_grid_size", policy.max_grid_size)
    if objective.couplings or any(len(constraint.terms) > 1 for constraint in objective.constraints):
        _check_maximum(
            "grid_size on linked lanes",
            objective.grid_size,
            "max_linked_grid_size",
            policy.max_linked_grid_size,
        )
    if objective.type == "quadratic" and objective.grid_size > MAX_PENALTY_GRID_SIZE:
        raise InvalidInputError(
            f"grid_size {objective.grid_size} with a below_cost_penalty would expose single costs; "
            f"use at most {MAX_PENALTY_GRID_SIZE}"
        )


def _check_ranges(spec: SessionSpec, policy: SessionPolicy, member_count: int) -> None:
    """A narrow range, and the high part of a split sum, each count the members above a chosen price."""
    minimums, maximums = spec.minimums, spec.maximums
    widths = maximums - minimums
    for index in np.flatnonzero(widths < policy.min_range_share * np.abs(spec.bounds).max(axis=0))[:1]:
        raise InvalidInputError(
            f"{_describe_range(spec, int(index))} is too narrow for the roster's policy, "
            f"which sets min_range_share to {policy.min_range_share}"
        )
    # The step is the power of two above this quotient, so it is at most twice as large.
    steps = 2 * ((widths + 2 * spec.noise_amplitudes) // (compute_capacity(member_count) + 1))
    smallest_magnitudes = np.maximum(np.maximum(minimums, -maximums), 0)
    max_steps = np.maximum(policy.max_split_step * spec.scale, _NEGLIGIBLE_STEP_SHARE * smallest_magnitudes)
    # A protected session sums positions in a band, which grows with the range only if `min` is negative.
    for index in np.flatnonzero((steps > max_steps) & ((minimums < 0) | (spec.mode == "exact")))[:1]:
        raise InvalidInputError(
            f"{_describe_range(spec, int(index))} is too wide for the roster's policy: its sum has "
            f"steps of up to {steps[index] / spec.scale:g}, and max_split_step is {policy.max_split_step}"
        )


def _describe_range(spec: SessionSpec, index: int) -> str:
    lane = spec.lanes[index]
    return f"lane {lane.lane!r}: the range from min {lane.min} to max {lane.max}"
