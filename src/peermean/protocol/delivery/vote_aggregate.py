"""Finds valid votes for one digest with few pairings.

One pairing verifies the sum of any number of votes. If that fails, the largest invalid sum is bisected. A
quorum needs only some of the valid votes, so it is complete long before each invalid one is isolated.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from peermean.crypto.multisignatures import aggregate_signatures
from peermean.membership.roster import Roster
from peermean.protocol.core.quorum import MemberMask


class SignedVoters(NamedTuple):
    """One vote, or a sum of the votes of distinct members. Only `sender` is authenticated."""

    sender: int
    voters: tuple[int, ...]
    signature: bytes


class VoteAggregate:
    def __init__(self, roster: Roster, digest: bytes) -> None:
        self.digest = digest
        self.voters: set[int] = set()
        """Those of the disjoint items that are not isolated as invalid."""
        self.valid_voters: list[int] = []
        self.invalid_groups: list[list[SignedVoters]] = []
        """Each has several items, and an invalid sum."""
        self.pairing_count = 0
        self._roster = roster
        self._unchecked_items: list[SignedVoters] = []
        self._overlapping_items: list[SignedVoters] = []
        """They replace an invalid item, so that its false claim suppresses no vote."""
        self._valid_sums: list[bytes] = []

    @property
    def is_verified(self) -> bool:
        return len(self.valid_voters) == len(self.voters)

    def add_item(self, item: SignedVoters) -> None:
        """The caller bounds the number of items per sender."""
        if len(item.voters) > 1 and not self.voters.isdisjoint(item.voters):
            self._displace_votes(item)
        if self.voters.isdisjoint(item.voters):
            self.voters.update(item.voters)
            self._unchecked_items.append(item)
        else:
            self._overlapping_items.append(item)

    def create_mask(self, voters: Iterable[int]) -> MemberMask:
        mask = np.zeros(self._roster.member_count, np.bool_)
        mask[list(voters)] = True
        return mask

    def compute_valid_sum(self) -> bytes:
        return aggregate_signatures(self._valid_sums)

    def verify_next_group(self) -> list[SignedVoters]:
        """Compute at most two pairings, and return the items that they have isolated as invalid."""
        unchecked, groups = self._unchecked_items, self.invalid_groups
        groups.sort(key=len)
        missing_count = self._roster.quorum - len(self.valid_voters)
        unchecked_count = sum(len(item.voters) for item in unchecked)
        if groups and not 0 < min(missing_count, len(groups[-1]) // 2) <= unchecked_count:
            group = groups.pop()
            left, right = group[: len(group) // 2], group[len(group) // 2 :]
            if self._verify_group(left):
                groups.append(right)
            else:
                self._verify_group(right)
        elif unchecked:
            self._unchecked_items = []
            # Relays have verified their sums, so the first bisection separates them from the single votes.
            self._verify_group(sorted(unchecked, key=lambda item: -len(item.voters)))
        self.invalid_groups = [group for group in groups if len(group) > 1]
        if invalid_items := [group[0] for group in groups if len(group) == 1]:
            self._remove_items(invalid_items)
        return invalid_items

    def _displace_votes(self, item: SignedVoters) -> None:
        """Otherwise a cheater could void the sum with its vote by sending that separately too."""
        voters = self.voters.intersection(item.voters)
        votes = [other for other in self._unchecked_items if voters.issuperset(other.voters)]
        if sum(len(other.voters) for other in votes) == len(voters) < len(item.voters):
            self._unchecked_items = [other for other in self._unchecked_items if other not in votes]
            self._overlapping_items += votes
            self.voters -= voters

    def _remove_items(self, invalid_items: list[SignedVoters]) -> None:
        self.voters.difference_update(*(item.voters for item in invalid_items))
        items, self._overlapping_items = self._overlapping_items, []
        for item in items:
            if item not in invalid_items:
                self.add_item(item)

    def _verify_group(self, items: list[SignedVoters]) -> bool:
        self.pairing_count += 1
        voters = [voter for item in items for voter in item.voters]
        try:
            signature = aggregate_signatures(item.signature for item in items)
        except ValueError:
            signature = b""
        if not self._roster.vote_keys.verify(self.digest, self.create_mask(voters), signature):
            self.invalid_groups.append(items)
            return False
        self.valid_voters += voters
        self._valid_sums.append(signature)
        return True
