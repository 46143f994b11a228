"""A holder's sums of the shares that it has stored, so that a manifest needs no pass over the disk.

A running sum has the sharings that a manifest will probably select. It is then corrected by the few that
differ. The running sums are only a cache in memory: none is ever sent, and a restart builds them again.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field

import numpy as np

from peermean.crypto.field import FieldVector
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.opening import accumulate_share, sum_shares
from peermean.protocol.entry.header import SharingId

Shares = dict[int, FieldVector]
"""By share index."""


@dataclass(slots=True)
class _RunningSum:
    sharing_ids: set[SharingId] = field(default_factory=set)
    shares: Shares = field(default_factory=dict)


class RunningSums:
    """Shares of the role `MASK` are subtracted, and all others are added."""

    def __init__(self, read_shares: Callable[[bytes, SharingId], Shares | None]) -> None:
        self._read_shares = read_shares
        self._sums: defaultdict[bytes, dict[tuple[int, bool], _RunningSum]] = defaultdict(dict)
        """By session, and then by shard index and whether the shares are unpacked."""

    def add_shares(self, shard_index: int, sharing_id: SharingId, parts: Mapping[bytes, Shares]) -> None:
        """`parts` are by session, and must equal what `read_shares` returns for `sharing_id`."""
        key = shard_index, sharing_id.role is Role.UNPACKED_LANE_MASK
        sign = -1 if sharing_id.role is Role.MASK else 1
        for session_id, shares in parts.items():
            if (running := self._sums[session_id].get(key)) is None:
                zeros = {index: np.zeros(len(share), np.uint32) for index, share in shares.items()}
                running = self._sums[session_id][key] = _RunningSum(shares=zeros)
            if running.shares.keys() == shares.keys() and sharing_id not in running.sharing_ids:
                for index, share in shares.items():
                    accumulate_share(running.shares[index], share, sign)
                running.sharing_ids.add(sharing_id)

    def remove_shares(self, session_id: bytes, shard_index: int, sharing_id: SharingId) -> None:
        """Undo `add_shares`, unless the shares have become unreadable."""
        running = self._sums[session_id].get((shard_index, sharing_id.role is Role.UNPACKED_LANE_MASK))
        if running is None or sharing_id not in running.sharing_ids:
            return
        if shares := self._read_shares(session_id, sharing_id):
            for index, share in shares.items():
                accumulate_share(running.shares[index], share, 1 if sharing_id.role is Role.MASK else -1)
            running.sharing_ids.remove(sharing_id)

    def delete_session(self, session_id: bytes) -> None:
        self._sums.pop(session_id, None)

    def compute_sum(self, session_id: bytes, sharing_ids: Collection[SharingId]) -> Shares | None:
        """Return the sum of the distinct `sharing_ids`, or None if it needs an unreadable share."""
        selected_ids = set(sharing_ids)
        for running in self._sums.get(session_id, {}).values():
            is_cheaper = len(running.sharing_ids ^ selected_ids) < len(selected_ids)
            if is_cheaper and (shares := self._correct_sum(session_id, running, selected_ids)):
                return shares
        return self._correct_sum(session_id, _RunningSum(), selected_ids)

    def _correct_sum(
        self, session_id: bytes, running: _RunningSum, selected_ids: set[SharingId]
    ) -> Shares | None:
        terms = []
        for sharing_id in sorted(running.sharing_ids ^ selected_ids):
            if (shares := self._read_shares(session_id, sharing_id)) is None:
                return None
            terms.append((shares, (sharing_id.role is Role.MASK) == (sharing_id in selected_ids)))
        return _add_terms(running.shares, terms)


def _add_terms(initial: Shares, terms: Iterable[tuple[Shares, bool]]) -> Shares:
    """Each of `terms` has shares, and whether they are subtracted. `initial` may be empty."""
    added = [initial] if initial else []
    subtracted: list[Shares] = []
    for shares, is_subtracted in terms:
        (subtracted if is_subtracted else added).append(shares)
    return {
        index: sum_shares([shares[index] for shares in added], [shares[index] for shares in subtracted])
        for index in (added or subtracted)[0]
    }
