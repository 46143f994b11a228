"""A holder's part in another holder's recovery of a lost share. `lost_shares` has the protocol."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

import msgspec

from peermean.crypto.field import add_vectors, encode_vector
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.sharing.blinding import Blinding, BlindingContext, deal_blinding, verify_blinding
from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.protocol.core.timeouts import MAX_LAG_SECONDS
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.header import SharingId
from peermean.protocol.entry.running_sums import Shares
from peermean.protocol.repair.exchange import MAX_SERVED_BYTES_PER_ROUND, Exchange, FetchKey, Kind, Provider

MAX_REQUESTS_PER_ROUND = 16
"""Per peer."""
REQUEST_COST_BYTES = MAX_SERVED_BYTES_PER_ROUND // MAX_REQUESTS_PER_ROUND


class RecoverySubject(msgspec.Struct, array_like=True, frozen=True, forbid_unknown_fields=True):
    """One attempt of `target` to recover its shares of one sharing in one session."""

    session_id: bytes
    shard_index: int
    sharing_id: SharingId
    target: int
    dealers: tuple[int, ...]
    nonce: bytes

    @property
    def basis_size(self) -> int:
        return PRIVACY_THRESHOLD + self.sharing_id.role.row_count

    def compute_digest(self) -> bytes:
        return compute_digest("share recovery", msgspec.msgpack.encode(self))

    def create_keys(self, kind: Kind, sources: Iterable[int]) -> list[FetchKey]:
        """Each source has its own key, so only the unanswered requests are repeated."""
        digest = self.compute_digest()
        return [FetchKey(kind, self.session_id, self.shard_index, digest, source) for source in sources]


class BlindedShares(msgspec.Struct, array_like=True, frozen=True, forbid_unknown_fields=True):
    commitment_digest: bytes
    shares: dict[int, bytes]
    """By share index."""


_subject_decoder = msgspec.msgpack.Decoder(RecoverySubject)


@dataclass
class _Request:
    subject: RecoverySubject
    shares: Shares
    """The own shares plus the blindings so far."""
    commitment_digests: dict[int, bytes] = field(default_factory=dict)
    """By dealer."""

    def create_answer(self) -> BlindedShares:
        digest = compute_digest("share recovery commitments", sorted(self.commitment_digests.items()))
        return BlindedShares(digest, {key: encode_vector(share) for key, share in self.shares.items()})


class RecoveryHelper:
    """It deals blindings, and sends a target the own shares under the blindings of the target's dealers."""

    def __init__(self, entry: EntryComponent, exchange: Exchange) -> None:
        self._entry = entry
        self._services = entry.services
        self._shards = entry.services.roster.shard_assignment.shards
        self._exchange = exchange
        self._secret = b""
        self._manifest_times: dict[bytes, float] = {}
        """By session, the clock's seconds at which this process has resolved its manifest."""
        self._request_digests: dict[int, bytes] = {}
        """By target, that of its latest subject."""
        self._requests: dict[bytes, _Request] = {}
        """By the digest of the subject."""
        self._dealt_digests: dict[tuple[int, int], bytes] = {}
        """By helper and target, the latest subject for which the helper has been sent a blinding."""
        provider = Provider(
            Blinding,
            self._serve_blinding,
            self._consume_blinding,
            lambda key: msgspec.msgpack.encode(self._requests[key.digest].subject),
            is_secret=True,
            cost_bytes=REQUEST_COST_BYTES,
        )
        exchange.add_provider(Kind.BLINDING, provider)

    def record_manifest(self, session_id: bytes) -> None:
        self._manifest_times.setdefault(session_id, self._services.clock.get_seconds())

    def is_opening_overdue(self, session_id: bytes) -> bool:
        """Until then no recovery is needed, and a returning holder has not had time to fetch the outcome."""
        manifest_seconds = self._manifest_times.get(session_id, math.inf)
        return self._services.clock.get_seconds() - manifest_seconds >= MAX_LAG_SECONDS

    def finish_session(self, session_id: bytes) -> None:
        self._manifest_times.pop(session_id, None)
        for request in list(self._requests.values()):
            if request.subject.session_id == session_id:
                self._remove_request(request.subject.target)

    def create_context(self, subject: RecoverySubject) -> BlindingContext:
        return BlindingContext(
            subject.compute_digest(),
            self._shards[subject.shard_index].share_indexes[subject.target],
            subject.basis_size,
            self._entry.context.get_aligned_length(subject.session_id) // subject.sharing_id.role.row_count,
        )

    def serve_blinded_shares(self, peer: int, key: FetchKey, argument: bytes) -> None:
        """The answer follows once the blindings have arrived."""
        subject = self._decode_subject(peer, key, argument)
        if subject.target != peer:
            raise ProtocolViolationError(f"member {peer} requests the share of member {subject.target}")
        if key.digest in self._requests or not self.is_opening_overdue(key.session_id):
            return
        self._remove_request(peer)
        shares = self._entry.shares.read_held_shares(key.session_id, key.shard_index, subject.sharing_id)
        if shares is not None:
            self._request_digests[peer] = key.digest
            self._requests[key.digest] = _Request(subject, dict(shares))
            for item in subject.create_keys(Kind.BLINDING, subject.dealers):
                self._exchange.fetcher.fetch_key(item, [item.member], is_required=True)

    def serve_missing_dealers(self, peer: int, key: FetchKey, argument: bytes) -> list[int]:
        """Return the dealers from which this helper has no valid blinding yet."""
        if (request := self._requests.get(key.digest)) is None:
            return []
        return [dealer for dealer in request.subject.dealers if dealer not in request.commitment_digests]

    def _remove_request(self, target: int) -> None:
        if request := self._requests.pop(self._request_digests.pop(target, b""), None):
            for key in request.subject.create_keys(Kind.BLINDING, request.subject.dealers):
                self._exchange.fetcher.cancel_key(key)

    def _decode_subject(self, peer: int, key: FetchKey, argument: bytes) -> RecoverySubject:
        subject = decode_peer_data(argument, _subject_decoder, "recovery subject")
        if subject.create_keys(key.kind, [self._services.own_index]) != [key]:
            raise ProtocolViolationError("the recovery subject does not match its fetch key")
        if max(len(subject.nonce), len(subject.sharing_id.version_digest)) > DIGEST_SIZE:
            raise ProtocolViolationError(f"a nonce or sharing digest has more than {DIGEST_SIZE} bytes")
        shard, dealers = self._shards[key.shard_index], set(subject.dealers)
        if not shard.share_indexes.keys() >= {peer, self._services.own_index, subject.target, *dealers}:
            raise ProtocolViolationError(f"a member of the recovery does not hold shard {key.shard_index}")
        if len(dealers) < len(subject.dealers) or shard.count_share_indexes(dealers) < subject.basis_size:
            raise ProtocolViolationError(f"dealers must be distinct, and hold {subject.basis_size} indexes")
        return subject

    def _serve_blinding(self, peer: int, key: FetchKey, argument: bytes) -> Blinding | None:
        subject = self._decode_subject(peer, key, argument)
        if not self.is_opening_overdue(key.session_id):
            return None
        if self._dealt_digests.get((peer, subject.target)) == key.digest:
            return None  # The first copy may still be in the uplink's queue.
        self._dealt_digests[peer, subject.target] = key.digest
        self._secret = self._secret or self._services.host.generate_random_bytes(DIGEST_SIZE)
        share_indexes = self._shards[key.shard_index].share_indexes[peer]
        return deal_blinding(self.create_context(subject), self._secret, share_indexes)

    def _consume_blinding(self, dealer: int, key: FetchKey, blinding: Blinding) -> bool:
        request = self._requests[key.digest]
        subject, own_index = request.subject, self._services.own_index
        share_indexes = self._shards[key.shard_index].share_indexes[own_index]
        for index, vector in verify_blinding(self.create_context(subject), blinding, share_indexes).items():
            request.shares[index] = add_vectors(request.shares[index], vector)
        request.commitment_digests[dealer] = blinding.compute_commitment_digest()
        if len(request.commitment_digests) == len(subject.dealers):
            (answer_key,) = subject.create_keys(Kind.BLINDED_SHARES, [own_index])
            self._exchange.send_value(subject.target, answer_key, request.create_answer())
        return True
