"""What a holder has of each session, and its comparison with a few other holders after an absence.

An inventory has the registered version of each member of the shard, the highest mask of each member whose
mask shard it is, and the lane masks. A peer's inventory is only a hint: each item needs a certificate.
A frozen session is not compared. That would compete with its close, and its snapshots name the needed shares.
"""

from collections import defaultdict
from collections.abc import Iterable
from itertools import filterfalse

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.parameters import GROUP_SIZE, GROUP_THRESHOLD, SHARE_COUNT
from peermean.decoding import ProtocolViolationError
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.header import SharingId
from peermean.protocol.register.versions import NO_VERSION, Version
from peermean.protocol.repair.exchange import LOOKUP_COST_BYTES, Exchange, FetchKey, Kind, Provider
from peermean.protocol.repair.shares import ShareRepair, SharingReference

COMPARED_HOLDER_COUNT = GROUP_SIZE - GROUP_THRESHOLD + 1
BUCKET_COUNT = 16
BUCKET_DIGEST_SIZE = 8

_Versions = dict[tuple[Role, int, int], Version]
"""The highest stored version, by role, certifying shard and owner."""


class Inventory:
    def __init__(self, entry: EntryComponent, exchange: Exchange, shares: ShareRepair) -> None:
        self._entry = entry
        self._roster = entry.services.roster
        self._exchange = exchange
        self._shares = shares
        self._masks: dict[bytes, defaultdict[int, _Versions]] = {}
        """The masks and lane masks, by session and held shard."""
        self._compared_holders: dict[FetchKey, set[int]] = {}
        self._served_digests: defaultdict[int, set[tuple[Role, bytes]]] = defaultdict(set)
        """Per peer, the items that it gets in the current job. A fetched entry serves all its sessions."""
        provider = Provider(
            list[SharingReference],
            self._serve_differences,
            self._consume_differences,
            lambda key: b"".join(_compute_bucket_digests(self._list_versions(key))),
            cost_bytes=BUCKET_COUNT * LOOKUP_COST_BYTES,
        )
        exchange.add_provider(Kind.INVENTORY, provider)
        entry.holder.share_listeners.append(self._index_sharing)

    def open_session(self, session_id: bytes) -> None:
        self._masks.setdefault(session_id, defaultdict(dict))
        for sharing_id in self._entry.shares.list_sharings(session_id):
            self._index_sharing(sharing_id, (session_id,))

    def finish_session(self, session_id: bytes) -> None:
        self._masks.pop(session_id, None)
        for shard_index in self._entry.registers.holders:
            self._compared_holders.pop(FetchKey(Kind.INVENTORY, session_id, shard_index), None)

    def list_mask_versions(
        self, session_id: bytes, home_shard_index: int, mask_shard_index: int, owners: Iterable[int]
    ) -> list[Version]:
        """Return the highest version of each of `owners` of which this holder has a mask share."""
        versions, role = self._masks[session_id][mask_shard_index], Role.MASK
        return [versions.get((role, home_shard_index, owner), NO_VERSION) for owner in owners]

    def compare_sessions(self) -> None:
        for shard_index in self._entry.registers.holders:
            holders = self._exchange.list_other_holders(shard_index)
            for session_id in filterfalse(self._entry.registers.is_frozen, self._masks):
                key = FetchKey(Kind.INVENTORY, session_id, shard_index)
                self._compared_holders[key] = set()
                self._exchange.fetcher.cancel_key(key)
                self._exchange.fetcher.fetch_key(key, holders, fanout=COMPARED_HOLDER_COUNT)

    def _index_sharing(self, sharing_id: SharingId, session_ids: Iterable[bytes]) -> None:
        if sharing_id.role is Role.INPUT:
            return
        version, owner, shard_index, verifier_shard_index = self._entry.shares.origins[sharing_id]
        key = sharing_id.role, verifier_shard_index, owner
        for session_id in session_ids:
            if (masks := self._masks.get(session_id)) is not None:
                versions = masks[shard_index]
                if versions.setdefault(key, version) is not version:
                    versions[key] = max(version, versions[key])

    def _list_versions(self, key: FetchKey) -> _Versions:
        registers = self._entry.registers.holders[key.shard_index].get_registers(key.session_id)
        role, shard_index = Role.INPUT, key.shard_index
        return self._masks[key.session_id][shard_index] | {
            (role, shard_index, member): version for member, version in registers.list_registered()
        }

    def _serve_differences(self, peer: int, key: FetchKey, digests: bytes) -> list[SharingReference] | None:
        is_held = key.shard_index in self._entry.registers.holders
        if not is_held or not self._exchange.is_holder(peer, key.shard_index):
            return None
        if self._entry.registers.is_frozen(key.session_id):
            return []
        if not self._served_digests:
            self._entry.services.host.call_later(0.0, self._served_digests.clear)
        versions, served, references = self._list_versions(key), self._served_digests[peer], []
        is_equal = [
            digests.startswith(digest, index * BUCKET_DIGEST_SIZE)
            for index, digest in enumerate(_compute_bucket_digests(versions))
        ]
        for (role, shard_index, dealer), version in versions.items():
            if not is_equal[dealer % BUCKET_COUNT] and (role, version.digest) not in served:
                served.add((role, version.digest))
                owner = dealer if role in (Role.INPUT, Role.MASK) else 0
                references.append(SharingReference(SharingId(version.digest, role), shard_index, owner))
        return references

    def _consume_differences(self, peer: int, key: FetchKey, references: list[SharingReference]) -> bool:
        shard_count = len(self._roster.shard_assignment.shards)
        if len(references) > self._roster.total_member_count + (shard_count + 1) * SHARE_COUNT:
            raise ProtocolViolationError(f"an inventory has {len(references)} items, more than a shard holds")
        versions = self._list_versions(key) if references else {}
        known_ids = {(version.digest, role) for (role, _, _), version in versions.items()}
        for reference in references:
            digest = reference.sharing_id.version_digest
            if reference.shard_index not in range(shard_count) or len(digest) != DIGEST_SIZE:
                raise ProtocolViolationError("an inventory item has an invalid shard_index or digest")
            if reference.sharing_id not in known_ids:
                sources = [peer] if self._exchange.is_holder(peer, reference.shard_index) else []
                self._shares.fetch_share(key.session_id, reference, sources)
        self._compared_holders[key].add(peer)
        return len(self._compared_holders[key]) >= COMPARED_HOLDER_COUNT


def _compute_bucket_digests(versions: _Versions) -> list[bytes]:
    buckets: list[list[bytes]] = [[] for _ in range(BUCKET_COUNT)]
    for (_, _, dealer), version in versions.items():
        buckets[dealer % BUCKET_COUNT].append(version.digest)
    return [compute_digest("repair inventory", sorted(bucket))[:BUCKET_DIGEST_SIZE] for bucket in buckets]
