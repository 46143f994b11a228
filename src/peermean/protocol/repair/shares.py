"""From a sharing's digest to the own share: first its certificate, then the offsets that its signers keep."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence, Set
from dataclasses import dataclass
from functools import cache, partial
from typing import NamedTuple

import msgspec

from peermean.crypto.sharing.commitment import Role
from peermean.decoding import ProtocolViolationError
from peermean.membership.shards import LANE_MASK_SHARD_INDEX
from peermean.protocol.core.timeouts import SOURCE_ROUND_TRIPS
from peermean.protocol.delivery.keyed_fetcher import KeyedFetcher
from peermean.protocol.entry.certificates import list_signers
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.header import (
    LaneMask,
    SharingId,
    create_register_shard,
    verify_lane_mask_certificate,
)
from peermean.protocol.entry.store import apply_writes
from peermean.protocol.register.versions import Entry, verify_entry
from peermean.protocol.repair.exchange import Exchange, FetchKey, Kind, Provider
from peermean.protocol.repair.fraud import FraudRecovery
from peermean.protocol.repair.lost_shares import LostShareRecovery

_LANE_MASK_PREFIX = "repair/lane-mask/"


class SharingReference(NamedTuple):
    """A sharing, with what it takes to find its certificate."""

    sharing_id: SharingId
    shard_index: int
    """The shard whose group has certified it."""
    owner: int = 0
    """0 for a lane mask, which its digest identifies."""


@dataclass
class _Requirement:
    missing_ids: set[SharingId]
    on_complete: Callable[[], None]


class ShareRepair:
    def __init__(self, entry: EntryComponent, exchange: Exchange) -> None:
        services = self._services = entry.services
        self.fetcher = KeyedFetcher(
            services.host,
            services.clock,
            services.delivery_tracker,
            services.can_reach,
            self._request_offsets,
        )
        self.fraud = FraudRecovery(entry, exchange, self._handle_valid_share)
        self.lost_shares = LostShareRecovery(entry, exchange, self._is_required, self._handle_recovered_share)
        self._entry = entry
        self._exchange = exchange
        self._requirements: defaultdict[bytes, list[_Requirement]] = defaultdict(list)
        self._lane_masks: dict[bytes, LaneMask] = {}
        """Those of the snapshots that this member has signed, by digest."""
        for data in filter(None, map(services.host.read, services.host.list_keys(_LANE_MASK_PREFIX))):
            lane_mask = msgspec.msgpack.decode(data, type=LaneMask)
            self._lane_masks[lane_mask.header.digest] = lane_mask
        self._get_register_shard = cache(
            partial(create_register_shard, services.roster, lineage=services.lineage)
        )
        exchange.add_provider(Kind.ENTRY, Provider(Entry, self._serve_entry, self._consume_entry))
        exchange.add_provider(
            Kind.LANE_MASK, Provider(LaneMask, self._serve_lane_mask, self._consume_lane_mask)
        )
        entry.holder.share_listeners.append(self._handle_stored_share)
        entry.registers.entry_listeners.append(self._handle_registered_entry)

    def open_session(self, session_id: bytes) -> None:
        for sharing_id in sorted(self._entry.shares.get_false_ids(session_id)):
            self._check_share(session_id, sharing_id)

    def finish_session(self, session_id: bytes) -> None:
        self._requirements.pop(session_id, None)
        self.fetcher.cancel_keys(lambda key: key[0] == session_id)
        self.fraud.finish_session(session_id)
        self.lost_shares.finish_session(session_id)

    def has_share(self, session_id: bytes, sharing_id: SharingId) -> bool:
        shares = self._entry.shares
        if shares.has_part(session_id, sharing_id) and sharing_id not in shares.get_false_ids(session_id):
            return True
        return sharing_id in shares.get_recovered_ids(session_id)

    def find_missing_shares(self, session_id: bytes, sharing_ids: Collection[SharingId]) -> set[SharingId]:
        """Return those of `sharing_ids` for which `has_share` is false."""
        shares = self._entry.shares
        missing_ids = shares.find_missing_parts(session_id, sharing_ids)
        missing_ids.update(filter(sharing_ids.__contains__, shares.get_false_ids(session_id)))
        return missing_ids.difference(shares.get_recovered_ids(session_id))

    def require_shares(
        self,
        session_id: bytes,
        missing: Sequence[SharingReference],
        list_sources: Callable[[int], Sequence[int]],
        on_complete: Callable[[], None],
    ) -> None:
        """Call `on_complete` once `missing`, of a final manifest, are readable.

        `list_sources(shard_index)` are asked first.
        """
        self.lost_shares.helper.record_manifest(session_id)
        if not missing:
            on_complete()
            return
        self._services.counters["repair_required_shares"] += len(missing)
        requirement = _Requirement({item.sharing_id for item in missing}, on_complete)
        self._requirements[session_id].append(requirement)
        for reference in missing:
            self.lost_shares.add_sharing(
                session_id, self._get_held_shard_index(reference), reference.sharing_id
            )
            self.fetch_share(session_id, reference, list_sources(reference.shard_index))

    def fetch_share(self, session_id: bytes, reference: SharingReference, sources: Sequence[int]) -> None:
        """Get the certificate from this disk, `sources` or the certifying shard, and then the share."""
        (digest, role), shard_index, owner = reference
        is_required = self._is_required(session_id, reference.sharing_id)
        if role in (Role.INPUT, Role.MASK):
            key = FetchKey(Kind.ENTRY, session_id, shard_index, digest, owner)
            if entry := self._find_entry(key):
                self._fetch_entry_offsets(entry)
                return
        else:
            key = FetchKey(Kind.LANE_MASK, session_id, shard_index, digest)
            if lane_mask := self._find_lane_mask(key):
                self._fetch_lane_mask_offsets(key, lane_mask)
                return
        holders = self._exchange.list_other_holders(shard_index)
        self._exchange.fetcher.fetch_key(key, [*sources, *holders], is_required, fanout=1 + is_required)

    def adopt_entry(self, shard_index: int, entry: Entry) -> None:
        """Verify a fetched `entry`, store it if this member holds its shard, and fetch the own shares."""
        if holder := self._entry.registers.holders.get(shard_index):
            apply_writes(self._services.host, holder.adopt_entry(entry))
        else:
            verify_entry(self._get_register_shard(shard_index), entry)
        self._fetch_entry_offsets(entry)

    def store_lane_masks(self, lane_masks: Iterable[LaneMask]) -> None:
        """Keep the verified lane masks of a snapshot, for the holders that need their certificates."""
        for lane_mask in lane_masks:
            if (digest := lane_mask.header.digest) not in self._lane_masks:
                self._lane_masks[digest] = lane_mask
                self._services.host.write(_LANE_MASK_PREFIX + digest.hex(), msgspec.msgpack.encode(lane_mask))

    def retain_lane_masks(self, session_ids: Set[bytes]) -> None:
        """Delete the stored lane masks that serve none of `session_ids`."""
        for digest, lane_mask in list(self._lane_masks.items()):
            if session_ids.isdisjoint(lane_mask.header.scope.session_ids):
                del self._lane_masks[digest]
                self._services.host.delete_prefix(_LANE_MASK_PREFIX + digest.hex())
        if not session_ids:
            self._services.host.delete_prefix(_LANE_MASK_PREFIX)  # It includes the damaged ones.

    def _get_held_shard_index(self, reference: SharingReference) -> int:
        if reference.sharing_id.role is Role.MASK:
            return self._services.roster.placements[reference.owner].mask_shard_index
        is_unpacked = reference.sharing_id.role is Role.UNPACKED_LANE_MASK
        return LANE_MASK_SHARD_INDEX if is_unpacked else reference.shard_index

    def _find_entry(self, key: FetchKey) -> Entry | None:
        if holder := self._entry.registers.holders.get(key.shard_index):
            for version in holder.get_registers(key.session_id).list_certified(key.member):
                if version.digest == key.digest:
                    return holder.find_entry(version)
        return None

    def _serve_entry(self, peer: int, key: FetchKey, argument: bytes) -> Entry | None:
        entry = self._find_entry(key)
        return entry if entry and self._list_held_roles(peer, key.member) else None

    def _consume_entry(self, peer: int, key: FetchKey, entry: Entry) -> bool:
        if entry.signed.version.digest != key.digest:
            raise ProtocolViolationError("the entry does not have the requested digest")
        self.adopt_entry(key.shard_index, entry)
        for session_id in entry.signed.session_ids:
            self._exchange.fetcher.cancel_key(key._replace(session_id=session_id))
        return True

    def _find_lane_mask(self, key: FetchKey) -> LaneMask | None:
        if stored := self._lane_masks.get(key.digest):
            return stored
        selection = self._entry.lane_masks.find_selection(key.session_id, key.shard_index) or ()
        return next((lane_mask for lane_mask in selection if lane_mask.header.digest == key.digest), None)

    def _serve_lane_mask(self, peer: int, key: FetchKey, argument: bytes) -> LaneMask | None:
        """The key can stem from a cheater's inventory, and `peer` blames the server for a mismatch."""
        lane_mask = self._find_lane_mask(key)
        return (
            lane_mask if lane_mask and lane_mask.header.scope.masked_shard_index == key.shard_index else None
        )

    def _consume_lane_mask(self, peer: int, key: FetchKey, lane_mask: LaneMask) -> bool:
        if (lane_mask.header.digest, lane_mask.header.scope.masked_shard_index) != (
            key.digest,
            key.shard_index,
        ):
            raise ProtocolViolationError("the lane mask does not have the requested digest and shard")
        verify_lane_mask_certificate(self._services.roster, lane_mask)
        self._fetch_lane_mask_offsets(key, lane_mask)
        return True

    def _list_held_roles(self, holder: int, owner: int) -> list[Role]:
        placement = self._services.roster.placements[owner]
        shard_indexes = {Role.INPUT: placement.home_shard_index, Role.MASK: placement.mask_shard_index}
        return [role for role, index in shard_indexes.items() if self._exchange.is_holder(holder, index)]

    def _handle_registered_entry(self, shard_index: int, entry: Entry) -> None:
        self._fetch_entry_offsets(entry, SOURCE_ROUND_TRIPS)  # The dealer's frame may await a channel key.

    def _fetch_entry_offsets(self, entry: Entry, delay_round_trips: float = 0) -> None:
        if entry.signed.is_withdrawal:
            return
        for role in self._list_held_roles(self._services.own_index, entry.signed.member):
            sharing_id = SharingId(entry.signed.version.digest, role)
            session_ids: Sequence[bytes] = entry.signed.session_ids
            if not self._entry.shares.has_false_shares():
                session_ids = self._entry.shares.list_missing_sessions(sharing_id, session_ids)
            for session_id in session_ids:
                self._fetch_offsets(session_id, sharing_id, entry.certificate, delay_round_trips)

    def _fetch_lane_mask_offsets(self, key: FetchKey, lane_mask: LaneMask) -> None:
        roles = {Role.PACKED_LANE_MASK: key.shard_index, Role.UNPACKED_LANE_MASK: LANE_MASK_SHARD_INDEX}
        for role, shard_index in roles.items():
            if self._exchange.is_holder(self._services.own_index, shard_index):
                self._fetch_offsets(key.session_id, SharingId(key.digest, role), lane_mask.certificate)

    def _fetch_offsets(
        self, session_id: bytes, sharing_id: SharingId, certificate: bytes, delay_round_trips: float = 0
    ) -> None:
        if self.has_share(session_id, sharing_id):
            return
        is_required = self._is_required(session_id, sharing_id)
        if sharing_id in self._entry.shares.get_false_ids(session_id):
            self.fraud.request_disclosures(session_id, sharing_id, is_required)
        elif session_id in self._entry.context.sessions:
            signers = self._exchange.rotate_sources(list_signers(certificate))
            key = session_id, sharing_id
            self.fetcher.fetch_key(key, signers, is_required, 1 + is_required, delay_round_trips)

    def _request_offsets(self, verifier: int, keys: list[tuple[bytes, SharingId]]) -> None:
        self._entry.holder.request_shares(verifier, sorted({sharing_id for _, sharing_id in keys}))

    def _is_required(self, session_id: bytes, sharing_id: SharingId) -> bool:
        return any(sharing_id in item.missing_ids for item in self._requirements.get(session_id, ()))

    def _handle_stored_share(self, sharing_id: SharingId, session_ids: Iterable[bytes]) -> None:
        is_awaited = bool(self._requirements) or self._entry.shares.has_false_shares()
        for session_id in session_ids:
            self.fetcher.cancel_key((session_id, sharing_id))
            if is_awaited:
                self._check_share(session_id, sharing_id)

    def _check_share(self, session_id: bytes, sharing_id: SharingId) -> None:
        """Look for a false share's certificate before its recovery, since any dealer can push one."""
        if sharing_id in self._entry.shares.get_false_ids(session_id):
            origin = self._entry.shares.origins[sharing_id]
            owner = origin.owner if sharing_id.role in (Role.INPUT, Role.MASK) else 0
            self.fetch_share(session_id, SharingReference(sharing_id, origin.verifier_shard_index, owner), ())
        else:
            self._handle_valid_share(session_id, sharing_id)

    def _handle_recovered_share(self, session_id: bytes, sharing_id: SharingId) -> None:
        self.fetcher.cancel_key((session_id, sharing_id))
        self._handle_valid_share(session_id, sharing_id)

    def _handle_valid_share(self, session_id: bytes, sharing_id: SharingId) -> None:
        for requirement in self._requirements.get(session_id, ()):
            if sharing_id in requirement.missing_ids:
                requirement.missing_ids.remove(sharing_id)
                if not requirement.missing_ids:
                    requirement.on_complete()
