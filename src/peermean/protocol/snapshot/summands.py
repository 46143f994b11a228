"""From certified snapshots to the sharings that a holder must add, and the repair of those that it lacks."""

from collections.abc import Callable, Collection, Sequence
from functools import cache, partial
from itertools import chain, repeat

import numpy as np

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.sharing.commitment import Role
from peermean.membership.shards import LANE_MASK_SHARD_INDEX
from peermean.protocol.entry.certificates import list_signers
from peermean.protocol.entry.header import SharingId
from peermean.protocol.repair.component import RepairComponent
from peermean.protocol.repair.shares import SharingReference
from peermean.protocol.snapshot.certificates import SnapshotCertificate
from peermean.protocol.snapshot.lists import VersionLists

SharingIds = tuple[SharingId, ...]
SharingsCallback = Callable[[SharingIds], None]
_DIGEST_TYPE = np.dtype((np.void, DIGEST_SIZE))


class SummandResolver:
    """Each `certificates` has one per shard, in order. A callback runs once all its shares are readable.

    A burst has sessions times entries sharings, so only a missing or dropped one reaches a loop in Python.
    """

    def __init__(self, repair: RepairComponent, lists: VersionLists) -> None:
        self._repair = repair
        self._lists = lists
        self._intern_id = cache(SharingId)
        self._decode_list = cache(self._create_ids)
        """Most entries and many lists serve several sessions."""
        self._readable_lists: set[tuple[bytes, bytes, Role]] = set()
        """The session, version list and role of each list that lacks no share."""

    def clear_caches(self) -> None:
        """Call it whenever a session finishes, which bounds them."""
        self._intern_id.cache_clear()
        self._decode_list.cache_clear()
        self._readable_lists.clear()

    def prefetch_shares(self, session_id: bytes, certificate: SnapshotCertificate, shard_index: int) -> None:
        """Use the time of the vote to repair a snapshot that the manifest will probably name."""

        def handle_list(version_list: bytes) -> None:
            _, missing = self._check_list(session_id, certificate, shard_index, version_list)
            lane_mask_ids = _list_packed_lane_masks(session_id, certificate, shard_index)
            if shard_index == LANE_MASK_SHARD_INDEX:
                lane_mask_ids += _list_lane_masks(session_id, certificate, Role.UNPACKED_LANE_MASK)
            for reference in missing + self._list_missing_lane_masks(session_id, certificate, lane_mask_ids):
                self._repair.shares.fetch_share(session_id, reference, self._list_sources(certificate))

        self._lists.resolve_list(session_id, certificate, shard_index, handle_list, is_required=False)

    def require_summands(
        self,
        session_id: bytes,
        certificates: Sequence[SnapshotCertificate],
        shard_index: int,
        dropped_members: Collection[int],
        callback: SharingsCallback,
    ) -> None:
        """Resolve the inputs, masks and packed lane masks of the held shard `shard_index`."""
        version_lists: dict[int, bytes] = {}

        def handle_list(home_index: int, version_list: bytes) -> None:
            version_lists[home_index] = version_list
            if len(version_lists) < len(certificates):
                return
            summands: list[SharingIds] = []
            missing: list[SharingReference] = []
            for item in certificates:
                sharing_ids, references = self._check_list(
                    session_id, item, shard_index, version_lists[item.shard_index]
                )
                missing += [reference for reference in references if reference.owner not in dropped_members]
                if dropped_members:
                    owners = item.list_owners(self._repair.services.roster, session_id, shard_index)
                    pairs = zip(owners, sharing_ids, strict=True)
                    sharing_ids = tuple(key for owner, key in pairs if owner not in dropped_members)
                lane_mask_ids = _list_packed_lane_masks(session_id, item, shard_index)
                missing += self._list_missing_lane_masks(session_id, item, lane_mask_ids)
                summands += sharing_ids, lane_mask_ids
            self._require_shares(
                session_id, certificates, missing, partial(callback, tuple(chain(*summands)))
            )

        for certificate in certificates:
            on_list = partial(handle_list, certificate.shard_index)
            self._lists.resolve_list(session_id, certificate, shard_index, on_list)

    def require_lane_masks(
        self, session_id: bytes, certificates: Sequence[SnapshotCertificate], callback: SharingsCallback
    ) -> None:
        """Resolve the unpacked lane masks of all shards."""
        sharing_ids: SharingIds = ()
        missing: list[SharingReference] = []
        for certificate in certificates:
            lane_mask_ids = _list_lane_masks(session_id, certificate, Role.UNPACKED_LANE_MASK)
            missing += self._list_missing_lane_masks(session_id, certificate, lane_mask_ids)
            sharing_ids += lane_mask_ids
        self._require_shares(session_id, certificates, missing, partial(callback, sharing_ids))

    def _require_shares(
        self,
        session_id: bytes,
        certificates: Sequence[SnapshotCertificate],
        missing: list[SharingReference],
        on_complete: Callable[[], None],
    ) -> None:
        self._repair.shares.require_shares(
            session_id, missing, lambda index: self._list_sources(certificates[index]), on_complete
        )

    def _list_sources(self, certificate: SnapshotCertificate) -> list[int]:
        return self._repair.exchange.rotate_sources(list_signers(certificate.signatures))

    def _create_ids(self, version_list: bytes, role: Role) -> SharingIds:
        return tuple(map(self._intern_id, np.frombuffer(version_list, _DIGEST_TYPE).tolist(), repeat(role)))

    def _check_list(
        self, session_id: bytes, certificate: SnapshotCertificate, shard_index: int, version_list: bytes
    ) -> tuple[SharingIds, list[SharingReference]]:
        """Return the sharings of `version_list`, and those of which this holder lacks its share."""
        role = Role.INPUT if shard_index == certificate.shard_index else Role.MASK
        sharing_ids, key = self._decode_list(version_list, role), (session_id, version_list, role)
        if key in self._readable_lists or not (
            missing_ids := self._repair.shares.find_missing_shares(session_id, sharing_ids)
        ):
            self._readable_lists.add(key)
            return sharing_ids, []
        owners = certificate.list_owners(self._repair.services.roster, session_id, shard_index)
        return sharing_ids, [
            SharingReference(sharing_id, certificate.shard_index, owner)
            for owner, sharing_id in zip(owners, sharing_ids, strict=True)
            if sharing_id in missing_ids
        ]

    def _list_missing_lane_masks(
        self, session_id: bytes, certificate: SnapshotCertificate, sharing_ids: SharingIds
    ) -> list[SharingReference]:
        return [
            SharingReference(sharing_id, certificate.shard_index)
            for sharing_id in sharing_ids
            if not self._repair.shares.has_share(session_id, sharing_id)
        ]


def _list_lane_masks(session_id: bytes, certificate: SnapshotCertificate, role: Role) -> SharingIds:
    return tuple(SharingId(digest, role) for digest in certificate.snapshots[session_id].lane_mask_digests)


def _list_packed_lane_masks(
    session_id: bytes, certificate: SnapshotCertificate, shard_index: int
) -> SharingIds:
    is_home = shard_index == certificate.shard_index
    return _list_lane_masks(session_id, certificate, Role.PACKED_LANE_MASK) if is_home else ()
