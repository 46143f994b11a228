"""From certified snapshots to the sharings that a holder must add, and the repair of those that it lacks."""

from collections.abc import Callable, Collection, Sequence
from functools import partial

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.sharing.commitment import Role
from peermean.membership.shards import LANE_MASK_SHARD_INDEX
from peermean.protocol.entry.certificates import list_signers
from peermean.protocol.entry.header import SharingId
from peermean.protocol.repair.component import RepairComponent
from peermean.protocol.repair.shares import SharingReference
from peermean.protocol.snapshot.certificates import SnapshotCertificate
from peermean.protocol.snapshot.lists import VersionLists

SharingsCallback = Callable[[tuple[SharingId, ...]], None]


class SummandResolver:
    """Each `certificates` has one per shard, in order. A callback runs once all its shares are readable."""

    def __init__(self, repair: RepairComponent, lists: VersionLists) -> None:
        self._repair = repair
        self._lists = lists

    def prefetch_shares(self, session_id: bytes, certificate: SnapshotCertificate, shard_index: int) -> None:
        """Use the time of the vote to repair a snapshot that the manifest will probably name."""

        def handle_list(version_list: bytes) -> None:
            references = self._list_references(session_id, certificate, shard_index, version_list, ())
            if shard_index == LANE_MASK_SHARD_INDEX:
                references += _list_lane_masks(session_id, certificate, Role.UNPACKED_LANE_MASK)
            for reference in references:
                if not self._repair.shares.has_share(session_id, reference.sharing_id):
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
        resolved: dict[int, list[SharingReference]] = {}

        def handle_list(certificate: SnapshotCertificate, version_list: bytes) -> None:
            resolved[certificate.shard_index] = self._list_references(
                session_id, certificate, shard_index, version_list, dropped_members
            )
            if len(resolved) == len(certificates):
                references = [reference for index in sorted(resolved) for reference in resolved[index]]
                self._require_shares(session_id, certificates, references, callback)

        for certificate in certificates:
            self._lists.resolve_list(session_id, certificate, shard_index, partial(handle_list, certificate))

    def require_lane_masks(
        self, session_id: bytes, certificates: Sequence[SnapshotCertificate], callback: SharingsCallback
    ) -> None:
        """Resolve the unpacked lane masks of all shards."""
        references = [
            reference
            for certificate in certificates
            for reference in _list_lane_masks(session_id, certificate, Role.UNPACKED_LANE_MASK)
        ]
        self._require_shares(session_id, certificates, references, callback)

    def _require_shares(
        self,
        session_id: bytes,
        certificates: Sequence[SnapshotCertificate],
        references: list[SharingReference],
        callback: SharingsCallback,
    ) -> None:
        on_complete = partial(callback, tuple(reference.sharing_id for reference in references))
        sources = list(map(self._list_sources, certificates))
        self._repair.shares.require_shares(session_id, references, sources, on_complete)

    def _list_sources(self, certificate: SnapshotCertificate) -> list[int]:
        return self._repair.exchange.rotate_sources(list_signers(certificate.signatures))

    def _list_references(
        self,
        session_id: bytes,
        certificate: SnapshotCertificate,
        shard_index: int,
        version_list: bytes,
        dropped_members: Collection[int],
    ) -> list[SharingReference]:
        role = Role.INPUT if shard_index == certificate.shard_index else Role.MASK
        owners = certificate.list_owners(self._repair.services.roster, session_id, shard_index)
        digests = [
            version_list[start : start + DIGEST_SIZE] for start in range(0, len(version_list), DIGEST_SIZE)
        ]
        references = [
            SharingReference(SharingId(digest, role), certificate.shard_index, owner)
            for owner, digest in zip(owners, digests, strict=True)
            if owner not in dropped_members
        ]
        if role is Role.INPUT:
            references += _list_lane_masks(session_id, certificate, Role.PACKED_LANE_MASK)
        return references


def _list_lane_masks(
    session_id: bytes, certificate: SnapshotCertificate, role: Role
) -> list[SharingReference]:
    digests = certificate.snapshots[session_id].lane_mask_digests
    return [SharingReference(SharingId(digest, role), certificate.shard_index) for digest in digests]
