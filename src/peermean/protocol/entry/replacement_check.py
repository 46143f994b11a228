"""Finds a later request of another copy of the member, before an unattended request can count.

A queued request outlives its caller, its process and perhaps a restore of its disk, and failed attempts raise
its version without any holder showing the other one. So a read quorum of the holders *that have promised its
version* must show their entries first. One of them is honest and in the write quorum of each lower version
that ever commits, and it has registered that version before its promise (tests/model/engine/queue_model.py).
"""

from collections.abc import Iterable

from peermean.decoding import ProtocolViolationError
from peermean.protocol.entry.context import EntryContext
from peermean.protocol.entry.frames import RegisterAnswer, RegisterQuery
from peermean.protocol.entry.store import apply_writes
from peermean.protocol.register.versions import Version, verify_entry
from peermean.protocol.register.writer import Writer


class ReplacementCheck:
    """The entries that it finds become the `shown` versions of `writer`."""

    def __init__(self, context: EntryContext, writer: Writer, session_ids: tuple[bytes, ...]) -> None:
        self.nonce = context.generate_seed()
        self._services = context.services
        self._writer = writer
        self._session_ids = session_ids
        self._queried_holders: set[int] = set()
        self._answered_holders: set[int] = set()

    @property
    def is_complete(self) -> bool:
        shard = self._writer.shard
        return shard.count_share_indexes(self._answered_holders) >= shard.read_quorum

    def query_holders(self, promising_holders: Iterable[int]) -> None:
        holders = set(promising_holders) - self._answered_holders
        self._queried_holders |= holders
        query = RegisterQuery(self.nonce, {key: self._get_known_version(key) for key in self._session_ids})
        self._services.multicast_frame(sorted(holders), query)

    def handle_answer(self, holder: int, answer: RegisterAnswer) -> None:
        if holder not in self._queried_holders or not set(answer.session_ids).issuperset(self._session_ids):
            return
        for entry in answer.entries:
            version = entry.signed.version
            session_ids = [
                key
                for key in self._session_ids
                if key in entry.signed.session_ids and version > self._get_known_version(key)
            ]
            if session_ids:
                verify_entry(self._writer.shard, entry)
                if entry.signed.member != self._writer.member:
                    raise ProtocolViolationError(f"an answer has an entry of member {entry.signed.member}")
            for session_id in session_ids:
                apply_writes(self._services.host, self._writer.record_shown(session_id, version).writes)
        self._answered_holders.add(holder)

    def _get_known_version(self, session_id: bytes) -> Version:
        record = self._writer.get_input(session_id)
        return max(record.certified, record.shown)
