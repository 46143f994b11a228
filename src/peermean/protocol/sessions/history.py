"""Each topic's history: summaries of its results, from which later sessions derive their bands.

A slot's composition names the history of each session, and voters check that it is their newest
(`chain.eligibility`). A member that lacks it, such as a new one, takes it from F + 1 neighbors that agree.
The records are shared by all roster versions.
"""

from collections import Counter
from collections.abc import Callable

import msgspec

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.decoding import decode_peer_data
from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.protocol.core.frames import HistoryReply, HistoryRequest, encode
from peermean.protocol.core.host import LOCK_PREFIX, Host
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.instance.session_part import SessionPart
from peermean.statistics.names import normalize_name

MAX_OPEN_REQUESTS = 1024


class HistoryRank(msgspec.Struct, array_like=True, frozen=True, order=True):
    """Every member orders a topic's sessions alike, whenever it learns of them. The default is no history."""

    generation: int = 0
    """One more than that of the session's own history."""
    sequence: int = 0
    session_id: bytes = b""


class HistoryRecord(msgspec.Struct, array_like=True, frozen=True):
    rank: HistoryRank = HistoryRank()
    summary: bytes = b""


class HistoryStore:
    """Calls `on_fetched` after it has stored a record from the neighbors."""

    def __init__(self, host: Host, neighbors: tuple[int, ...], on_fetched: Callable[[], None]) -> None:
        self._host = host
        self._neighbors = neighbors
        self._on_fetched = on_fetched
        self._replies: dict[HistoryRequest, dict[int, bytes]] = {}
        """Per open request, the digest of each neighbor's record."""

    def get_latest_id(self, topic: str) -> bytes:
        return self._read_latest_rank(_compute_topic_digest(topic)).session_id

    def read_history(self, topic: str, session_id: bytes) -> HistoryRecord:
        """Return the record of `session_id`, or an empty one."""
        stored = self._host.read(_get_key(_compute_topic_digest(topic), session_id))
        return msgspec.msgpack.decode(stored, type=HistoryRecord) if stored else HistoryRecord()

    def has_history(self, topic: str, session_id: bytes) -> bool:
        return not session_id or bool(
            self._host.list_keys(_get_key(_compute_topic_digest(topic), session_id))
        )

    def add_history(self, topic: str, record: HistoryRecord) -> None:
        self._write_record(_compute_topic_digest(topic), record)

    def request_history(self, topic: str, session_id: bytes) -> None:
        """Ask the neighbors for the record of `session_id`, or for their newest if that is empty."""
        request = HistoryRequest(_compute_topic_digest(topic), session_id)
        self._replies[request] = {}
        if len(self._replies) > MAX_OPEN_REQUESTS:
            del self._replies[next(iter(self._replies))]
        for neighbor in self._neighbors:
            self._host.send_frame(neighbor, encode(request))

    def handle_request(self, peer: int, request: HistoryRequest) -> None:
        if (
            peer not in self._neighbors
            or max(len(request.topic_digest), len(request.session_id)) > DIGEST_SIZE
        ):
            raise ProtocolViolationError("history request from a non-neighbor or with an oversized field")
        session_id = request.session_id or self._read_latest_rank(request.topic_digest).session_id
        record = self._host.read(_get_key(request.topic_digest, session_id)) if session_id else None
        if record is not None:
            self._host.send_frame(peer, encode(HistoryReply(request, record)))

    def handle_reply(self, peer: int, reply: HistoryReply) -> None:
        digests = self._replies.get(reply.request)
        if digests is None or peer not in self._neighbors:
            return
        digests[peer] = compute_digest("history record", reply.record)
        if Counter(digests.values())[digests[peer]] > FAULT_BOUND:
            del self._replies[reply.request]
            self._write_record(
                reply.request.topic_digest,
                decode_peer_data(reply.record, msgspec.msgpack.Decoder(HistoryRecord), "history"),
            )
            self._on_fetched()

    def _write_record(self, topic_digest: bytes, record: HistoryRecord) -> None:
        self._host.write(_get_key(topic_digest, record.rank.session_id), encode(record))
        if record.rank > self._read_latest_rank(topic_digest):
            self._host.write(_get_latest_key(topic_digest), encode(record.rank))

    def _read_latest_rank(self, topic_digest: bytes) -> HistoryRank:
        stored = self._host.read(_get_latest_key(topic_digest))
        return msgspec.msgpack.decode(stored, type=HistoryRank) if stored else HistoryRank()


def _compute_topic_digest(topic: str) -> bytes:
    return compute_digest("topic", normalize_name(topic))


def _get_key(topic_digest: bytes, session_id: bytes) -> str:
    return f"{LOCK_PREFIX}history/{topic_digest.hex()}/{session_id.hex()}/record"


def _get_latest_key(topic_digest: bytes) -> str:
    return f"{LOCK_PREFIX}history/{topic_digest.hex()}/latest"


def is_usable_history(roster: Roster, input_count: int) -> bool:
    return input_count / roster.member_count >= roster.policy.session_policy.min_history_share


def summarize_session(roster: Roster, sequence: int, part: SessionPart) -> HistoryRecord | None:
    """Return the history that the finished session of `part` leaves, if it is usable."""
    progress, opening = part.progress, part.progress.opening
    if opening is None or not is_usable_history(roster, opening.input_count):
        return None
    rank = HistoryRank(progress.history_generation + 1, sequence, progress.session_id)
    return HistoryRecord(rank, part.plan.summarize_history(part.totals, opening.input_count, opening.prices))
