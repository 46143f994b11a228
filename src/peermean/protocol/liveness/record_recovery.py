"""A witness that has lost its disk gets the record of a stopped neighbor from that one's other witnesses.

A running neighbor resends its record. Without this recovery, the losses of a stopped one's witnesses would
add up over its whole absence. Substitute groups do not recover records, because they witness no inputs.
"""

from collections import defaultdict

from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.protocol.core.frames import RecordQuery, RecordReply, encode
from peermean.protocol.core.host import Host
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.core.timeouts import PROBE_INTERVAL_SECONDS
from peermean.protocol.liveness.progress_record import Answer, RecordSource, is_conclusive, verify_answer
from peermean.protocol.liveness.witness import MAX_RECORD_BYTES, Witness


class RecordRecovery:
    """`nonce` must be unique to this process, so that every reply is later than the loss."""

    def __init__(self, roster: Roster, own_index: int, host: Host, witness: Witness, nonce: bytes) -> None:
        self._roster = roster
        self._own_index = own_index
        self._host = host
        self._witness = witness
        self._nonce = nonce
        self._replies: defaultdict[int, dict[int, tuple[Answer, bytes]]] = defaultdict(dict)
        """Per neighbor whose record is lost and per other witness, the answer and its signed record."""
        self._query_at_seconds = host.get_monotonic_seconds()

    def handle_round(self) -> None:
        now_seconds, roster = self._host.get_monotonic_seconds(), self._roster
        if now_seconds < self._query_at_seconds or self._witness.is_complete:
            return
        self._query_at_seconds = now_seconds + PROBE_INTERVAL_SECONDS
        for member in filter(self._is_record_lost, roster.neighbors[self._own_index]):
            replies = self._replies[member]
            for peer in roster.neighbors[member]:
                is_awaited = peer not in replies or replies[peer][0].source is RecordSource.LOST
                if is_awaited and peer != self._own_index:
                    self._host.send_frame(peer, encode(RecordQuery(self._nonce, member)))

    def handle_query(self, peer: int, query: RecordQuery) -> None:
        self._check_common_neighbor(peer, query.member)
        record, is_copy = self._witness.read_record(query.member, group_index=0)
        reply = RecordReply(query.nonce[: len(self._nonce)], query.member, record, is_copy)
        self._host.send_frame(peer, encode(reply))

    def handle_reply(self, peer: int, reply: RecordReply) -> None:
        member, record = reply.member, reply.record or b""
        self._check_common_neighbor(peer, member)
        if reply.nonce != self._nonce or len(record) > MAX_RECORD_BYTES or not self._is_record_lost(member):
            return
        try:
            answer = verify_answer(self._roster, member, 0, reply)
        except ProtocolViolationError:
            return  # A witness does not verify what it stores, so the fault may be that of `member`.
        replies = self._replies[member]
        replies[peer] = answer, record
        sources = [RecordSource.LOST, *(item.source for item, _ in replies.values())]
        witness_count = len(self._roster.neighbors[member])
        if is_conclusive(sources, witness_count, witness_count - FAULT_BOUND):
            records = [(item.progress.epoch, item.progress.counter, data) for item, data in replies.values()]
            epoch, _, latest_record = max(records)
            self._witness.store_copy(member, latest_record, epoch)
            del self._replies[member]

    def _is_record_lost(self, member: int) -> bool:
        return self._witness.read_record(member, group_index=0)[0] is None

    def _check_common_neighbor(self, peer: int, member: int) -> None:
        neighbors = self._roster.neighbors
        if member not in neighbors[self._own_index] or member not in neighbors[peer]:
            raise ProtocolViolationError(f"member {member} is not a neighbor of both ends")
