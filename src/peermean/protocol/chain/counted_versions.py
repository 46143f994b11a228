"""Finds out which input a result counts, if a correction was still pending at the outcome.

An outcome names no version, so each holder retains the version digests that it has added. The member sends
the digests of its candidates to its home shard, and accepts the answer of 17 share indexes, of which one is
honest. Until then, and for good if no answer comes, it has no stored input and is charged for two.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Annotated

import msgspec

from peermean.crypto.sharing.commitment import Role
from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.core.frames import BaseFrame, encode
from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS
from peermean.protocol.entry.header import SharingId, create_register_shard
from peermean.protocol.services import Services
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.protocol.sessions.submissions import Savepoint, SubmissionStore

MAX_CANDIDATE_COUNT = 8
MAX_RETAINED_LIST_COUNT = 1024
"""Per holder. A list has `DIGEST_PREFIX_SIZE` bytes for each counted member of one shard and session."""
DIGEST_PREFIX_SIZE = 8
QUERY_ATTEMPT_COUNT = 10
"""Per process. The interval starts at `IDLE_ROUND_SECONDS`, and doubles."""
COUNTED_VERSIONS_PREFIX = "counted-versions/"
"""A lost key only costs a contribution report."""
_LIST_PREFIX = f"{COUNTED_VERSIONS_PREFIX}list/"
_QUERY_PREFIX = f"{COUNTED_VERSIONS_PREFIX}query/"

Candidates = dict[bytes, Savepoint]
"""The stored input of each version that can count, by `Version.digest`."""


class CountedVersionQuery(BaseFrame, tag=250, frozen=True):
    session_id: bytes
    version_digests: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=MAX_CANDIDATE_COUNT)]


class CountedVersionReply(BaseFrame, tag=251, frozen=True):
    session_id: bytes
    version_digest: bytes
    """Empty if the result counts none of the query's versions. A holder without the list sends no reply."""


@dataclass
class _Query:
    candidates: Candidates
    holders_by_answer: defaultdict[bytes, set[int]] = field(default_factory=lambda: defaultdict(set))


class CountedVersions(Component):
    """Both roles: the holder that retains the lists, and the member that asks."""

    def __init__(self, services: Services, registry: Registry, submissions: SubmissionStore) -> None:
        super().__init__(services)
        host = self._host = services.host
        self._registry = registry
        self._submissions = submissions
        self._placements = services.roster.placements
        home_shard_index = self._placements[services.own_index].home_shard_index
        self._home_shard = create_register_shard(services.roster, home_shard_index, services.lineage)
        for key in host.list_lost_keys(COUNTED_VERSIONS_PREFIX):
            host.delete_prefix(key)
        self._list_keys = {key.rpartition("/")[2]: key for key in sorted(host.list_keys(_LIST_PREFIX))}
        """By `_get_list_name`, oldest first."""
        self._queries: dict[bytes, _Query] = {}
        for key in host.list_keys(_QUERY_PREFIX):
            candidates = msgspec.msgpack.decode(host.read(key) or b"", type=Candidates)
            self._queries[bytes.fromhex(key.removeprefix(_QUERY_PREFIX))] = _Query(candidates)

    def get_frame_handlers(self) -> FrameHandlers:
        """The engine adds `handle_query` as a rate-limited request."""
        return {CountedVersionReply: self._handle_reply}

    def start(self) -> None:
        for session_id in self._queries:
            self._host.call_later(0.0, partial(self._send_query, session_id, 0))

    @property
    def has_queries(self) -> bool:
        return bool(self._queries)

    def is_resolving(self, session_id: bytes) -> bool:
        return session_id in self._queries

    def retain_list(self, session: AdmittedSession, shard_index: int, sharings: Sequence[SharingId]) -> None:
        """Store the input versions among the `sharings` that this holder adds for a decided manifest."""
        name = _get_list_name(session.session_id, shard_index)
        if name in self._list_keys:
            return
        key = self._list_keys[name] = f"{_LIST_PREFIX}{session.slot_number:020d}/{name}"
        digests = (item.version_digest for item in sharings if item.role is Role.INPUT)
        self._host.write(key, encode([digest[:DIGEST_PREFIX_SIZE] for digest in digests]))
        while len(self._list_keys) > MAX_RETAINED_LIST_COUNT:
            self._host.delete_prefix(self._list_keys.pop(next(iter(self._list_keys))))

    def handle_query(self, member: int, query: CountedVersionQuery) -> None:
        name = _get_list_name(query.session_id, self._placements[member].home_shard_index)
        if name in self._list_keys and (stored := self._host.read(self._list_keys[name])):
            prefixes = msgspec.msgpack.decode(stored, type=set[bytes])
            counted = (digest for digest in query.version_digests if digest[:DIGEST_PREFIX_SIZE] in prefixes)
            self.services.send_frame(member, CountedVersionReply(query.session_id, next(counted, b"")))

    def resolve_input(self, record: SessionRecord, candidates: Candidates) -> None:
        """Replace the stored input of the finished session, which counts this member, by the counted one."""
        self._submissions.discard_stale_submission(record, stays_readable=False)
        self._submissions.exposure.record_lost_contribution(record.topic, record.closes_at)
        record.has_input = True
        self._registry.save_record(record)
        if candidates:
            self._queries[record.session_id] = _Query(candidates)
            self._host.write(_QUERY_PREFIX + record.session_id.hex(), encode(candidates))
            self._send_query(record.session_id, 0)

    def _send_query(self, session_id: bytes, attempt_index: int) -> None:
        query = self._queries.get(session_id)
        if query is None:
            return
        if attempt_index == QUERY_ATTEMPT_COUNT:
            self._end_query(session_id)
            return
        frame = CountedVersionQuery(session_id, tuple(query.candidates))
        self.services.multicast_frame(self._home_shard.holder_weights, frame)
        repeat_query = partial(self._send_query, session_id, attempt_index + 1)
        self._host.call_later(IDLE_ROUND_SECONDS * 2**attempt_index, repeat_query)

    def _handle_reply(self, holder: int, reply: CountedVersionReply) -> None:
        self._home_shard.check_holder(holder)
        query = self._queries.get(reply.session_id)
        if query is None:
            return
        digest = reply.version_digest if reply.version_digest in query.candidates else b""
        holders = query.holders_by_answer[digest]
        holders.add(holder)
        if self._home_shard.count_share_indexes(holders) <= self._home_shard.fault_bound:
            return
        self._end_query(reply.session_id)
        if digest:
            record = self._registry.read_required_record(reply.session_id)
            self._submissions.restore_savepoint(record, query.candidates[digest])
            self._submissions.exposure.refund_lost_contribution(record.topic, record.closes_at)
            self._registry.save_record(record)

    def _end_query(self, session_id: bytes) -> None:
        del self._queries[session_id]
        self._host.delete_prefix(_QUERY_PREFIX + session_id.hex())


def _get_list_name(session_id: bytes, shard_index: int) -> str:
    return f"{shard_index}-{session_id.hex()}"
