"""Carries a submission over to a session whose catalog has gained, lost or changed lanes."""

from collections.abc import Container

import msgspec
import numpy as np

from peermean.statistics.pricing.constraints import PriceConstraints
from peermean.statistics.spec import IntegerArray, SessionSpec
from peermean.statistics.submission import Submission


def are_parameters_approved(approved: SessionSpec, spec: SessionSpec) -> bool:
    """Compare everything but the names, the time and the lanes. Constraints count on the shared lanes.

    A new lane must not link an approved one, because that can open its whole slope table.
    """
    newly_linked_lanes = _list_linked_lanes(spec) - _list_linked_lanes(approved)
    return newly_linked_lanes.isdisjoint(approved.lane_indexes) and (
        _extract_parameters(approved, spec.lane_indexes) == _extract_parameters(spec, approved.lane_indexes)
    )


def find_unchanged_lanes(source: SessionSpec, target: SessionSpec) -> IntegerArray:
    """Return for each lane of `target` its index in `source`, or -1 if it is new or has another range."""
    indexes = np.array([source.lane_indexes.get(name, -1) for name in target.lane_names], np.int64)
    return np.where((source.bounds[:, indexes] == target.bounds).all(axis=0), indexes, -1)


def project_submission(submission: Submission, indexes: IntegerArray) -> Submission:
    """Return `submission` on the `indexes` from `find_unchanged_lanes`. It may serve none of them."""
    return Submission(
        submission.present[indexes] & (indexes >= 0),
        submission.costs[indexes],
        None if submission.volumes is None else submission.volumes[indexes],
        None if submission.slopes is None else submission.slopes[indexes],
        None if submission.remainders is None else submission.remainders[indexes],
        submission.fleet,
    )


def _list_linked_lanes(spec: SessionSpec) -> set[str]:
    return {spec.lane_names[index] for index in PriceConstraints(spec).lanes}


def _extract_parameters(spec: SessionSpec, other_lanes: Container[str]) -> SessionSpec:
    objective = spec.objective
    if objective is not None:
        constraints = tuple(
            msgspec.structs.replace(constraint, terms=terms)
            for constraint in objective.constraints
            if (terms := {lane: factor for lane, factor in constraint.terms.items() if lane in other_lanes})
        )
        couplings = tuple(coupling for coupling in objective.couplings if coupling.lane in other_lanes)
        objective = msgspec.structs.replace(objective, constraints=constraints, couplings=couplings)
    return msgspec.structs.replace(spec, topic="", period="", closes_at=None, lanes=(), objective=objective)
