"""Who must approve a roster version that raises `protocol_version` (journal/protocol-versions.md).

A release cannot approve a protocol version that it lacks, so the approvals count the upgraded nodes. The
others are absent from the new chain. A quorum would leave too few holders for any submission, and without an
organizer nobody could announce a session.
"""

import math
from collections.abc import Collection
from fractions import Fraction

from peermean.errors import InvalidInputError
from peermean.membership.versions import Roster

ACTIVATION_SHARE = Fraction(9, 10)
"""Of the full members. It exceeds every quorum."""


def get_activation_threshold(previous: Roster) -> int:
    return math.ceil(ACTIVATION_SHARE * previous.member_count)


def can_activate(previous: Roster, approvers: Collection[int]) -> bool:
    """`approvers` are distinct member indexes in `previous`."""
    has_organizer = not previous.organizers.isdisjoint(approvers)
    return has_organizer and len(approvers) >= get_activation_threshold(previous)


def check_activation(previous: Roster, protocol_version: int, approvers: Collection[int]) -> None:
    """Raise InvalidInputError if `protocol_version` is new, and `approvers` cannot activate it."""
    if protocol_version != previous.policy.get_protocol_version() and not can_activate(previous, approvers):
        raise InvalidInputError(
            f"protocol version {protocol_version} has {len(approvers)} approvals, and needs "
            f"{get_activation_threshold(previous)} of {previous.member_count}, including an organizer's"
        )
