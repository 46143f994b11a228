"""Each topic's history: summaries of its results, from which later sessions derive their bands.

A slot's composition names the history of each session, and voters check that it is their newest
(`chain.eligibility`). A member that lacks it, such as a new one, takes the record whose digest F + 1
neighbors offer. The records are shared by all roster versions.
"""

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import msgspec

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.decoding import decode_peer_data
from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.protocol.core.frames import (
    HistoryOffer,
    HistoryRecordRequest,
    HistoryReply,
    HistoryRequest,
    encode,
)
from peermean.protocol.core.host import LOCK_PREFIX, Host
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.delivery.downloader import Downloader
from peermean.protocol.delivery.uploader import Uploader
from peermean.statistics.names import normalize_name

MAX_OPEN_REQUESTS = 1024
MAX_REPAIR_REQUESTS = 4
HISTORY_PREFIX = f"{LOCK_PREFIX}history/"
_DEFERRED_PREFIX = "deferred-history/"


class HistoryRank(msgspec.Struct, array_like=True, frozen=True, order=True):
    """Every member orders a topic's sessions alike, whenever it learns of them. The default is no history."""

    generation: int = 0
    """One more than that of the session's own history."""
    sequence: int = 0
    session_id: bytes = b""


class HistoryRecord(msgspec.Struct, array_like=True, frozen=True):
    rank: HistoryRank = HistoryRank()
    summary: bytes = b""


class _DeferredHistory(NamedTuple):
    topic: str
    topic_digest: bytes
    rank: HistoryRank
    summarize: Callable[[], bytes]


class _RecordFetch(NamedTuple):
    record_digest: bytes
    sources: deque[int]


class HistoryStore:
    """Calls `on_fetched` after it has stored a record from the neighbors."""

    def __init__(
        self,
        host: Host,
        neighbors: tuple[int, ...],
        uploader: Uploader,
        downloader: Downloader,
        on_fetched: Callable[[], None],
    ) -> None:
        self.listeners: list[Callable[[str], None]] = []
        """Each is called with the topic of a deferred record that has been written."""
        self._host = host
        self._neighbors = neighbors
        self._on_fetched = on_fetched
        self._uploader = uploader
        self._downloader = downloader
        self._offers: dict[HistoryRequest, dict[int, HistoryOffer]] = {}
        """Per open request, each neighbor's answer."""
        self._fetches: dict[HistoryRecordRequest, _RecordFetch] = {}
        self._deferred: dict[bytes, _DeferredHistory] = {}

    def get_latest_id(self, topic: str) -> bytes:
        return self._read_latest_rank(compute_topic_digest(topic)).session_id

    def read_history(self, topic: str, session_id: bytes) -> HistoryRecord:
        """Return the record of `session_id`, or an empty one."""
        stored = self._read_record(compute_topic_digest(topic), session_id)
        return msgspec.msgpack.decode(stored, type=HistoryRecord) if stored else HistoryRecord()

    def has_history(self, topic: str, session_id: bytes) -> bool:
        topic_digest, deferred = compute_topic_digest(topic), self._deferred.get(session_id)
        return (
            not session_id
            or (deferred is not None and deferred.topic_digest == topic_digest)
            or bool(self._host.list_keys(_get_key(topic_digest, session_id)))
        )

    def add_history(self, topic: str, record: HistoryRecord) -> None:
        self._write_record(compute_topic_digest(topic), record)

    def defer_history(self, topic: str, rank: HistoryRank, summarize: Callable[[], bytes]) -> None:
        """Add a record that is computed when it is first read, or by `write_deferred_history`.

        After a crash, the caller must add each record of `list_interrupted_ids` again.
        """
        self._deferred[rank.session_id] = _DeferredHistory(
            topic, compute_topic_digest(topic), rank, summarize
        )
        self._host.write(_DEFERRED_PREFIX + rank.session_id.hex(), b"1")

    def list_interrupted_ids(self) -> list[bytes]:
        keys = self._host.list_keys(_DEFERRED_PREFIX)
        session_ids = (bytes.fromhex(key.removeprefix(_DEFERRED_PREFIX)) for key in keys)
        return [session_id for session_id in session_ids if session_id not in self._deferred]

    def write_deferred_history(self, session_id: bytes) -> None:
        if item := self._deferred.pop(session_id, None):
            self._write_record(item.topic_digest, HistoryRecord(item.rank, item.summarize()))
            self._host.delete_prefix(_DEFERRED_PREFIX + session_id.hex())
            for listener in self.listeners:
                listener(item.topic)

    def request_history(self, topic: str, session_id: bytes) -> None:
        """Ask the neighbors for the record of `session_id`, or for their newest if that is empty."""
        self._send_request(HistoryRequest(compute_topic_digest(topic), session_id))

    def request_lost_histories(self, round_count: int) -> None:
        """Ask for a few damaged records. They rotate, because the neighbors may lack some."""
        keys = self._host.list_lost_keys(HISTORY_PREFIX)
        for index in range(min(len(keys), MAX_REPAIR_REQUESTS)):
            key = keys[(round_count * MAX_REPAIR_REQUESTS + index) % len(keys)]
            topic_name, session_name = key.removesuffix("latest").split("/")[2:4]
            self._send_request(HistoryRequest(bytes.fromhex(topic_name), bytes.fromhex(session_name)))

    def retry_fetches(self) -> None:
        for request in self._fetches:
            self._request_record(request)

    def _send_request(self, request: HistoryRequest) -> None:
        self._offers.setdefault(request, {})
        if len(self._offers) > MAX_OPEN_REQUESTS:
            del self._offers[next(iter(self._offers))]
        for neighbor in self._neighbors:
            self._host.send_frame(neighbor, encode(request))

    def handle_request(self, peer: int, request: HistoryRequest | HistoryRecordRequest) -> None:
        if (
            peer not in self._neighbors
            or max(len(request.topic_digest), len(request.session_id)) > DIGEST_SIZE
        ):
            raise ProtocolViolationError("history request from a non-neighbor or with an oversized field")
        self._uploader.queue_reply(peer, request, partial(self._build_reply, peer, request))

    def handle_offer(self, peer: int, offer: HistoryOffer) -> None:
        offers, topic_digest = self._offers.get(offer.request), offer.request.topic_digest
        if offers is None or peer not in self._neighbors:
            return
        if max(len(offer.session_id), len(offer.record_digest)) > DIGEST_SIZE:
            raise ProtocolViolationError("history offer with an oversized field")
        offers[peer] = offer
        if len(sources := [source for source in offers if offers[source] == offer]) <= FAULT_BOUND:
            return
        del self._offers[offer.request]
        request = HistoryRecordRequest(topic_digest, offer.session_id)
        if stored := self._read_record(topic_digest, offer.session_id):
            self._update_latest_rank(topic_digest, msgspec.msgpack.decode(stored, type=HistoryRecord).rank)
            self._on_fetched()
        elif request not in self._fetches:
            others = (neighbor for neighbor in self._neighbors if neighbor not in sources)
            self._fetches[request] = _RecordFetch(offer.record_digest, deque((*sources, *others)))
            self._request_record(request)

    def handle_reply(self, peer: int, reply: HistoryReply) -> None:
        fetch = self._fetches.get(reply.request)
        if fetch is None:
            return
        if _compute_record_digest(reply.record) != fetch.record_digest:
            raise ProtocolViolationError("the history does not match the offered digest")
        del self._fetches[reply.request]
        self._downloader.cancel_request(reply.request)
        self._write_record(
            reply.request.topic_digest,
            decode_peer_data(reply.record, msgspec.msgpack.Decoder(HistoryRecord), "history"),
        )
        self._on_fetched()

    def _request_record(self, request: HistoryRecordRequest) -> None:
        sources = self._fetches[request].sources
        self._downloader.send_request(sources[0], request)
        sources.rotate(-1)

    def _build_reply(
        self, peer: int, request: HistoryRequest | HistoryRecordRequest
    ) -> HistoryOffer | HistoryReply | None:
        session_id = request.session_id or self._read_latest_rank(request.topic_digest).session_id
        record = self._read_record(request.topic_digest, session_id)
        if record is None:
            return None
        if isinstance(request, HistoryRecordRequest):
            return HistoryReply(request, record)
        self._uploader.charge_peer(peer, len(record))
        return HistoryOffer(request, session_id, _compute_record_digest(record))

    def _write_record(self, topic_digest: bytes, record: HistoryRecord) -> None:
        self._host.write(_get_key(topic_digest, record.rank.session_id), encode(record))
        self._update_latest_rank(topic_digest, record.rank)

    def _update_latest_rank(self, topic_digest: bytes, rank: HistoryRank) -> None:
        if rank > self._read_stored_rank(topic_digest):
            self._host.write(_get_latest_key(topic_digest), encode(rank))

    def _read_record(self, topic_digest: bytes, session_id: bytes) -> bytes | None:
        self.write_deferred_history(session_id)
        return self._host.read(_get_key(topic_digest, session_id)) if session_id else None

    def _read_latest_rank(self, topic_digest: bytes) -> HistoryRank:
        ranks = [item.rank for item in self._deferred.values() if item.topic_digest == topic_digest]
        return max([self._read_stored_rank(topic_digest), *ranks])

    def _read_stored_rank(self, topic_digest: bytes) -> HistoryRank:
        stored = self._host.read(_get_latest_key(topic_digest))
        return msgspec.msgpack.decode(stored, type=HistoryRank) if stored else HistoryRank()


def compute_topic_digest(topic: str) -> bytes:
    return compute_digest("topic", normalize_name(topic))


def _compute_record_digest(record: bytes) -> bytes:
    return compute_digest("history record", record)


def _get_key(topic_digest: bytes, session_id: bytes) -> str:
    return f"{HISTORY_PREFIX}{topic_digest.hex()}/{session_id.hex()}/record"


def _get_latest_key(topic_digest: bytes) -> str:
    return f"{HISTORY_PREFIX}{topic_digest.hex()}/latest"


def is_usable_history(roster: Roster, input_count: int) -> bool:
    return input_count / roster.member_count >= roster.policy.session_policy.min_history_share
