"""What the roles of one member share: the open sessions with their circuits, and the encrypted channel."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import replace

from peermean.crypto.field import ELEMENT_SIZE
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.sharing.commitment import Role, SharingContext
from peermean.crypto.sharing.layout import BatchCircuit
from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD, ROW_COUNT, SHARE_COUNT
from peermean.decoding import ProtocolViolationError
from peermean.membership.shards import Shard
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.core import timeouts
from peermean.protocol.entry.channel import EncryptedChannel
from peermean.protocol.entry.frames import Cause
from peermean.protocol.entry.header import Scope
from peermean.protocol.entry.holder_probes import HolderProbes
from peermean.protocol.entry.prekey_directory import PrekeyDirectory
from peermean.protocol.entry.prekey_store import PrekeyStore
from peermean.protocol.register.versions import MAX_SESSIONS_PER_VERSION
from peermean.protocol.services import Services

MAX_BATCH_LENGTH = 2**18
"""The elements of a header with several sessions. A dealer then holds 13 MB of offsets."""
MAX_CACHED_LENGTH = 2 * MAX_BATCH_LENGTH
MAX_CACHED_BATCH_COUNT = 128
CONCURRENT_SHARING_COUNT = 5
"""Timeouts allow for a dealer that uploads this many sharings at once."""


def estimate_upload_seconds(byte_count: float) -> float:
    """Return the time for `byte_count` bytes on the slowest supported uplink."""
    return byte_count / timeouts.MIN_UPLINK_BYTES_PER_SECOND


def _estimate_sharing_seconds(length: int) -> float:
    return estimate_upload_seconds(SHARE_COUNT * ELEMENT_SIZE * length / ROW_COUNT)


class RefusalError(Exception):
    """This member declines a frame that an honest peer may have sent. The sender gets a `Rejection`."""

    def __init__(self, cause: Cause, reason: str) -> None:
        super().__init__(reason)
        self.cause = cause


class EntryContext:
    def __init__(self, services: Services) -> None:
        self.services = services
        self.roster = services.roster
        self.channel = EncryptedChannel(services)
        self.probes = HolderProbes(services, self.channel)
        self.prekey_directory = PrekeyDirectory(services)
        self.prekey_store = PrekeyStore(services, self.prekey_directory)
        self.sessions: dict[bytes, AdmittedSession] = {}
        self.fraudulent_dealers: set[int] = set()
        """Those with a verified fraud proof. They get no further receipts."""
        self.silent_holders: dict[int, float] = {}
        """For each holder that owes a receipt, the clock's round trip count at the first unanswered share."""
        self.upload_time_share = 1.0
        """The time of this member's latest sharing, relative to the slowest supported uplink. At most 1."""
        self._aligned_lengths: dict[bytes, int] = {}
        self._batches: dict[tuple[tuple[bytes, ...], bool], BatchCircuit] = {}
        """By the arguments of `get_batch`. The least recently used comes first."""
        self._mac_keys: dict[int, dict[int, bytes]] = {}

    def finish_session(self, session_id: bytes) -> None:
        self.sessions.pop(session_id, None)
        self._aligned_lengths.pop(session_id, None)
        self._batches = {key: batch for key, batch in self._batches.items() if session_id not in key[0]}

    def get_batch(self, session_ids: tuple[bytes, ...], is_light: bool = False) -> BatchCircuit:
        """Return the joint circuit of open sessions. `is_light` changes the proof, but no position."""
        batch = self._batches.pop((session_ids, is_light), None)
        if batch is None:
            layouts = [self.sessions[session_id].layout for session_id in session_ids]
            batch = BatchCircuit([item.light_circuit if is_light else item.circuit for item in layouts])
            self._aligned_lengths.update(zip(session_ids, batch.aligned_lengths, strict=True))
            while len(self._batches) >= MAX_CACHED_BATCH_COUNT or (
                sum(cached.output_length for cached in self._batches.values()) > MAX_CACHED_LENGTH
            ):
                del self._batches[next(iter(self._batches))]
        self._batches[session_ids, is_light] = batch
        return batch

    def get_proof_batch(self, scope: Scope) -> BatchCircuit:
        """Return the circuit that the owner of `scope` must prove, which depends on its kind."""
        return self.get_batch(scope.session_ids, self.roster.is_light(scope.owner))

    def get_aligned_length(self, session_id: bytes) -> int:
        return self._aligned_lengths.get(session_id) or self.get_batch((session_id,)).aligned_lengths[0]

    def get_max_aligned_length(self) -> int:
        """Return the length of the longest open session that has had a header."""
        return max(self._aligned_lengths.values(), default=0)

    def select_batch(self, session_ids: Iterable[bytes], max_length: int) -> tuple[bytes, ...]:
        """Return, sorted, the first session and as many of the following ones as fit `max_length`."""
        selected: list[bytes] = []
        total_length = 0
        for session_id in session_ids:
            total_length += self.get_aligned_length(session_id)
            if selected and (total_length > max_length or len(selected) == MAX_SESSIONS_PER_VERSION):
                break
            selected.append(session_id)
        return tuple(sorted(selected))

    def create_scope(
        self, session_ids: tuple[bytes, ...], issuer: int, number: int, masked_shard_index: int | None = None
    ) -> Scope:
        lengths = tuple(map(self.get_aligned_length, session_ids))
        terms_digest = self._compute_terms_digest(session_ids)
        owner = self.services.own_index
        return Scope(owner, issuer, number, session_ids, lengths, terms_digest, masked_shard_index)

    def verify_terms(self, scope: Scope) -> BatchCircuit:
        """Return the circuit of a well-formed `scope`, if all its sessions are open with the same terms."""
        if not all(map(self.sessions.__contains__, scope.session_ids)):
            raise RefusalError(Cause.UNAVAILABLE, "a session of the header is not open")
        if len(scope.session_ids) > 1 and sum(scope.aligned_lengths) > MAX_BATCH_LENGTH:
            raise ProtocolViolationError(f"a batch has more than {MAX_BATCH_LENGTH} elements")
        if scope.terms_digest != self._compute_terms_digest(scope.session_ids):
            raise ProtocolViolationError("terms_digest does not match the admitted sessions")
        if scope.aligned_lengths != tuple(map(self.get_aligned_length, scope.session_ids)):
            raise ProtocolViolationError("aligned_lengths do not match the admitted sessions")
        return self.get_batch(scope.session_ids)

    def get_shard(self, scope: Scope, role: Role) -> Shard:
        return self.roster.shard_assignment.shards[scope.get_shard_index(self.roster, role)]

    def get_slot_number(self, scope: Scope) -> int:
        """Return the latest admission of the open sessions of `scope`. Its prekeys must last until then."""
        return max(self.sessions[session_id].slot_number for session_id in scope.session_ids)

    def create_dealer_context(self, scope: Scope, role: Role) -> SharingContext:
        prekeys = self.prekey_directory.select_prekeys(
            self.get_shard(scope, role), self.get_slot_number(scope)
        )
        return replace(scope.create_context(self.roster, role), prekeys=prekeys)

    def has_prekeys(self, scope: Scope, role: Role) -> bool:
        """Return whether a dealing may begin. An earlier one would use the roster keys."""
        return self.prekey_directory.is_ready(self.get_shard(scope, role))

    def get_verifier_shard(self, scope: Scope) -> Shard:
        return self.get_shard(scope, scope.roles[0])

    def get_mac_keys(self, shard_index: int) -> dict[int, bytes]:
        """Return the receipts' key that this member shares with each share index of the shard."""
        if shard_index not in self._mac_keys:
            get_key, members = self.services.identity.get_shared_key, self.roster.members
            holders = self.roster.shard_assignment.shards[shard_index].holders
            self._mac_keys[shard_index] = {
                index: compute_digest("entry receipt key", get_key(members[holder].exchange_key))
                for index, holder in enumerate(holders)
            }
        return self._mac_keys[shard_index]

    def select_stream_indexes(self, shard: Shard) -> list[int]:
        """Return the share indexes that get no offset. Verifiers would have to store an absent holder's."""
        unanswered, times = self.probes.unanswered_holders, self.probes.answer_times
        # Under load, more answers are queued than there are stream indexes.
        ranks = [
            (not self.is_absent(holder), times[holder] if holder in unanswered else math.inf)
            for holder in shard.holders
        ]
        return sorted(range(SHARE_COUNT), key=ranks.__getitem__)[:PRIVACY_THRESHOLD]

    def is_down(self, peer: int) -> bool:
        """Return whether `peer` is behind a tunnel or known to be down. That sends no probe."""
        state = self.services.failure_detector.peers.get(peer)
        return not self.services.can_reach(peer) or (state is not None and state.is_down)

    def estimate_upload_round_trips(self, length: int) -> float:
        """Return the time for a packed sharing of `length` elements on the slowest supported uplink."""
        return _estimate_sharing_seconds(length) / self.services.clock.round_trip_seconds

    def generate_seed(self) -> bytes:
        return self.services.host.generate_random_bytes(DIGEST_SIZE)

    def is_absent(self, holder: int) -> bool:
        """Return whether a receipt of `holder` is unlikely."""
        now = self.services.clock.count_round_trips()
        return now - self.silent_holders.get(holder, now) > timeouts.DOWN_ROUND_TRIPS or self.is_down(holder)

    def _compute_terms_digest(self, session_ids: Sequence[bytes]) -> bytes:
        return compute_digest("entry terms", [self.sessions[key].terms_digest for key in session_ids])
