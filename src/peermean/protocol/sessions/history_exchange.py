"""Serves history records, and fetches one whose digest F + 1 neighbors offer, as a new member must.

Callers may repeat a request as often as they like. Equal ones are merged, and leave at a bounded rate, oldest
first. A neighbor is not asked again before it has answered (journal/bugs/history-request-flood.md).
"""

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import msgspec

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.decoding import decode_peer_data
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.frames import (
    HistoryOffer,
    HistoryRecordRequest,
    HistoryReply,
    HistoryRequest,
    encode,
)
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.core.timeouts import PROPAGATION_SECONDS
from peermean.protocol.delivery.downloader import Downloader
from peermean.protocol.delivery.uploader import Uploader
from peermean.protocol.services import Services
from peermean.protocol.sessions.history import (
    HISTORY_PREFIX,
    HistoryRecord,
    HistoryStore,
    compute_topic_digest,
)

MAX_OPEN_REQUESTS = 1024
MAX_DEFERRED_REQUESTS = 4096
MAX_REPAIR_REQUESTS = 4
MAX_REQUESTS_PER_INTERVAL = 128
"""Per PROPAGATION_SECONDS. Two intervals and their fetches fit a neighbor's `MAX_REQUESTS_PER_ROUND`."""


class _RecordFetch(NamedTuple):
    record_digest: bytes
    sources: deque[int]


class HistoryExchange:
    """Calls `on_fetched` after it has stored a record from the neighbors."""

    def __init__(
        self,
        services: Services,
        store: HistoryStore,
        uploader: Uploader,
        downloader: Downloader,
        on_fetched: Callable[[], None],
    ) -> None:
        self._host = services.host
        self._neighbors = services.neighbors
        self._store = store
        self._uploader = uploader
        self._downloader = downloader
        self._on_fetched = on_fetched
        self._offers: dict[HistoryRequest, dict[int, HistoryOffer]] = {}
        """Per open request, each neighbor's answer."""
        self._fetches: dict[HistoryRecordRequest, _RecordFetch] = {}
        self._recent_requests: set[HistoryRequest] = set()
        """Those of the current interval."""
        self._deferred_requests: dict[HistoryRequest, None] = {}
        """Those that await a later interval, oldest first."""

    def request_history(self, topic: str, session_id: bytes, summary_digest: bytes = b"") -> None:
        """Ask the neighbors for the record of `session_id`, or for their newest if that is empty."""
        self._send_request(HistoryRequest(compute_topic_digest(topic), session_id, summary_digest))

    def request_lost_histories(self, round_count: int) -> None:
        """Ask for a few damaged records. They rotate, because the neighbors may lack some."""
        keys = self._host.list_lost_keys(HISTORY_PREFIX)
        for index in range(min(len(keys), MAX_REPAIR_REQUESTS)):
            key = keys[(round_count * MAX_REPAIR_REQUESTS + index) % len(keys)]
            names = key.removeprefix(HISTORY_PREFIX).partition("latest")[0].removesuffix("record").split("/")
            self._send_request(HistoryRequest(*map(bytes.fromhex, names)))

    def retry_fetches(self) -> None:
        for request in self._fetches:
            self._request_record(request)

    def handle_request(self, peer: int, request: HistoryRequest | HistoryRecordRequest) -> None:
        if peer not in self._neighbors or max(map(len, msgspec.structs.astuple(request))) > DIGEST_SIZE:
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
        self._deferred_requests.pop(offer.request, None)
        request = HistoryRecordRequest(topic_digest, offer.session_id, offer.request.summary_digest)
        if record := self._store.read_record(topic_digest, offer.session_id, request.summary_digest):
            self._store.update_latest_ranks(topic_digest, record.rank)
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
        record = decode_peer_data(reply.record, msgspec.msgpack.Decoder(HistoryRecord), "history")
        self._store.add_fetched_record(reply.request.topic_digest, record)
        self._on_fetched()

    def _send_request(self, request: HistoryRequest) -> None:
        if request in self._recent_requests or len(self._recent_requests) >= MAX_REQUESTS_PER_INTERVAL:
            if len(self._deferred_requests) < MAX_DEFERRED_REQUESTS:
                self._deferred_requests[request] = None
            return
        if not self._recent_requests:
            self._host.call_later(PROPAGATION_SECONDS, self._start_interval)
        self._recent_requests.add(request)
        self._offers.setdefault(request, {})
        if len(self._offers) > MAX_OPEN_REQUESTS:
            del self._offers[next(iter(self._offers))]
        for neighbor in self._neighbors:
            self._downloader.send_request(neighbor, request)

    def _start_interval(self) -> None:
        requests, self._deferred_requests = self._deferred_requests, {}
        self._recent_requests.clear()
        for request in requests:
            self._send_request(request)

    def _request_record(self, request: HistoryRecordRequest) -> None:
        sources = self._fetches[request].sources
        self._downloader.send_request(sources[0], request)
        sources.rotate(-1)

    def _build_reply(
        self, peer: int, request: HistoryRequest | HistoryRecordRequest
    ) -> HistoryOffer | HistoryReply | None:
        latest_ranks = () if request.session_id else self._store.list_latest_ranks(request.topic_digest)
        session_id = latest_ranks[0].session_id if latest_ranks else request.session_id
        if not (decoded := self._store.read_record(request.topic_digest, session_id, request.summary_digest)):
            return None
        record = encode(decoded)  # Release 0.3.0 stored fewer fields, and equal records need equal digests.
        if isinstance(request, HistoryRecordRequest):
            return HistoryReply(request, record)
        self._uploader.charge_peer(peer, len(record))
        return HistoryOffer(request, session_id, _compute_record_digest(record))


def _compute_record_digest(record: bytes) -> bytes:
    return compute_digest("history record", record)
