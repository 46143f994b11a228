"""Finds which revision of each member a session has counted, from its opened totals alone.

A request that is pending at the close may or may not count. The totals are the sum of the counted vectors,
and a correction changes few positions of a vector. So most members have a position that no other one
changes, and a depth-first search rarely has to backtrack.
"""

import numpy as np

from peermean.crypto.field import FieldVector, subtract_vectors


def find_revisions(
    residual: FieldVector, vectors: dict[int, dict[int, FieldVector]]
) -> dict[int, int] | None:
    """Return one revision per member such that their `vectors` sum to `residual`, or None if none do.

    Of a member's revisions with equal vectors, it returns the first.
    """
    differences = {}
    for member, candidates in vectors.items():
        first = next(iter(candidates.values()))
        residual, distinct = subtract_vectors(residual, first), {}
        for revision, vector in candidates.items():
            distinct.setdefault(vector.tobytes(), (revision, subtract_vectors(vector, first)))
        differences[member] = dict(distinct.values())
    return _search_differences(residual, differences)


def _search_differences(
    residual: FieldVector, differences: dict[int, dict[int, FieldVector]]
) -> dict[int, int] | None:
    """Branch on the member with the fewest revisions that match `residual` where no other member can."""
    is_changed = {member: np.any(list(items.values()), axis=0) for member, items in differences.items()}
    member_counts = sum(is_changed.values(), np.zeros(len(residual), np.int64))
    if residual[member_counts == 0].any():
        return None
    if not differences:
        return {}

    def list_matching_revisions(member: int) -> list[int]:
        is_exclusive = is_changed[member] & (member_counts == 1)
        return [key for key, item in differences[member].items() if (item == residual)[is_exclusive].all()]

    member = min(differences, key=lambda item: len(list_matching_revisions(item)))
    others = {other: items for other, items in differences.items() if other != member}
    for revision in list_matching_revisions(member):
        remainder = subtract_vectors(residual, differences[member][revision])
        if (revisions := _search_differences(remainder, others)) is not None:
            return revisions | {member: revision}
    return None
