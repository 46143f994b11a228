"""Which stored sharings a session's manifest will probably select, so that the running sums follow early.

A wrong guess costs only a read after the manifest.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple, TypeVar

from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.parameters import GROUP_SIZE, GROUP_THRESHOLD
from peermean.membership.roster import Roster
from peermean.membership.shards import Group
from peermean.protocol.entry.header import SharingId
from peermean.protocol.register.versions import Version

LANE_MASK_COUNT = GROUP_SIZE - GROUP_THRESHOLD + 1

Changes = dict[SharingId, list[bytes]]
"""Each sharing with the IDs of the affected sessions."""

_Mask = TypeVar("_Mask")


class SharingOrigin(NamedTuple):
    """What the sums and the repair need of a stored sharing's header."""

    version: Version
    owner: int
    shard_index: int
    verifier_shard_index: int


def select_lane_masks(groups: Iterable[Group], masks: Mapping[int, _Mask]) -> tuple[_Mask, ...] | None:
    """Return the first three of `masks`, which are by dealer, of the first group that has as many."""
    for group in groups:
        selection = tuple(masks[member] for member in group if member in masks)
        if len(selection) >= LANE_MASK_COUNT:
            return selection[:LANE_MASK_COUNT]
    return None


class ExpectedSummands:
    """Expects each owner's highest version, and the lane masks that a proposer with all of them selects."""

    def __init__(self, roster: Roster, origins: Mapping[SharingId, SharingOrigin]) -> None:
        self._shards = roster.shard_assignment.shards
        self._origins = origins
        self._sharings: defaultdict[bytes, defaultdict[tuple[Role, int], dict[int, SharingId]]]
        self._sharings = defaultdict(lambda: defaultdict(dict))
        """By session, then by role and certifying shard, and then by owner."""

    def add_sharing(self, sharing_id: SharingId, session_ids: Iterable[bytes]) -> tuple[Changes, Changes]:
        """Return the sharings that become expected, and those that cease to be."""
        version, owner, _, shard_index = self._origins[sharing_id]
        key, is_entry = (sharing_id.role, shard_index), sharing_id.role in (Role.INPUT, Role.MASK)
        added: Changes = defaultdict(list)
        removed: Changes = defaultdict(list)
        for session_id in session_ids:
            sharings = self._sharings[session_id][key]
            earlier_id = sharings.get(owner)
            if earlier_id and self._origins[earlier_id].version >= version:
                continue
            if is_entry:
                sharings[owner] = sharing_id
                added[sharing_id].append(session_id)
                if earlier_id:
                    removed[earlier_id].append(session_id)
                continue
            before = self._select_lane_masks(shard_index, sharings)
            sharings[owner] = sharing_id
            after = self._select_lane_masks(shard_index, sharings)
            for changes, changed_ids in ((added, after - before), (removed, before - after)):
                for changed_id in sorted(changed_ids):
                    changes[changed_id].append(session_id)
        return added, removed

    def remove_sharing(self, session_id: bytes, sharing_id: SharingId) -> None:
        """Call it before an input or a mask loses its origin."""
        _, owner, _, shard_index = self._origins[sharing_id]
        sharings = self._sharings[session_id][sharing_id.role, shard_index]
        if sharings.get(owner) == sharing_id:
            del sharings[owner]

    def delete_session(self, session_id: bytes) -> None:
        self._sharings.pop(session_id, None)

    def _select_lane_masks(self, shard_index: int, sharings: dict[int, SharingId]) -> set[SharingId]:
        return set(select_lane_masks(self._shards[shard_index].groups, sharings) or sharings.values())
