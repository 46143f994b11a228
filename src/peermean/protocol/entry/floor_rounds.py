"""The owner's proof of its floor, which frees the budget that its earlier versions have used.

    hop  frame         from, to
    1    RowQuery      owner, home shard
    2    RowAnswer     home shard, owner                  A write quorum of them proves the floor.
    3    FloorNotice   owner, both shards and its issuers
    4    FloorReceipt  those, owner                       The round ends with a quorum of each shard.

An attempt needs a round of its own once `MAX_VERSIONS_ABOVE_FLOOR` precede it. Only a committed version
raises the floor, so that holds for each retry in an outage. The round then shows that the quorums are back,
and the retries before that deal nothing.
"""

from collections.abc import Callable, Set
from dataclasses import dataclass, field

from peermean.crypto.sharing.parameters import READ_QUORUM, WRITE_QUORUM
from peermean.protocol.core.timeouts import REQUEST_ROUND_TRIPS
from peermean.protocol.entry.backoff import Backoff
from peermean.protocol.entry.context import EntryContext
from peermean.protocol.entry.frames import FloorNotice, FloorReceipt, RowAnswer, RowQuery
from peermean.protocol.entry.store import apply_writes
from peermean.protocol.entry.version_floors import list_sharing_holders
from peermean.protocol.register.budget import MAX_VERSIONS_ABOVE_FLOOR
from peermean.protocol.register.floors import FloorProof, SignedRow, build_floor_proof, verify_row
from peermean.protocol.register.writer import Writer


@dataclass
class _Round:
    nonce: bytes
    backoff: Backoff
    rows: dict[int, SignedRow] = field(default_factory=dict)
    """By holder."""
    proof: FloorProof | None = None
    """The one that was sent."""
    confirming_members: set[int] = field(default_factory=set)
    is_complete: bool = False


class FloorRounds:
    """`on_complete` is called when `request_attempt` becomes true for a session."""

    def __init__(self, context: EntryContext, writer: Writer, on_complete: Callable[[], None]) -> None:
        self._context = context
        self._services = context.services
        self._writer = writer
        self._on_complete = on_complete
        self._rounds: dict[bytes, _Round] = {}

    def list_backoffs(self) -> list[Backoff]:
        return [item.backoff for item in self._rounds.values() if not item.is_complete]

    def request_attempt(self, session_id: bytes) -> bool:
        """Return whether the session's next input may be dealt. Begin the round that it lacks."""
        if session_id in self._rounds:
            return self._rounds[session_id].is_complete
        if self._writer.get_input(session_id).count_versions_above_floor() < MAX_VERSIONS_ABOVE_FLOOR:
            return True
        backoff = Backoff(self._services.clock, REQUEST_ROUND_TRIPS)
        self._rounds[session_id] = _Round(self._context.generate_seed(), backoff)
        self._services.clock.set_active(True)
        self._send_requests(session_id)
        return False

    def end_round(self, session_id: bytes) -> None:
        self._rounds.pop(session_id, None)

    def handle_round(self, awaited_ids: Set[bytes]) -> None:
        """Repeat the requests for `awaited_ids`, whose calls wait, and end all other rounds."""
        self._rounds = {key: item for key, item in self._rounds.items() if key in awaited_ids}
        for session_id, item in self._rounds.items():
            if not item.is_complete and item.backoff.consume_expiry():
                item.proof = item.proof or self._build_proof(session_id)
                self._send_requests(session_id)

    def handle_answer(self, holder: int, answer: RowAnswer) -> None:
        """Cheaters can sign low versions, so a low floor waits for further answers until the timeout."""
        session_id, item = answer.session_id, self._rounds.get(answer.session_id)
        if item is None or item.nonce != answer.nonce or item.proof or holder in item.rows:
            return
        verify_row(self._writer.shard, session_id, self._writer.member, holder, answer.row)
        item.rows[holder] = answer.row
        proof, record = self._build_proof(session_id), self._writer.get_input(session_id)
        if proof and proof.floor >= max(record.certified, record.shown):
            item.proof = proof
            self._send_requests(session_id)

    def handle_receipt(self, member: int, receipt: FloorReceipt) -> None:
        item = self._rounds.get(receipt.session_id)
        if item is None or item.nonce != receipt.nonce or item.proof is None or item.is_complete:
            return
        item.confirming_members.add(member)
        roster = self._context.roster
        mask_shard = roster.shard_assignment.shards[roster.placements[self._writer.member].mask_shard_index]
        mask_weight = mask_shard.count_share_indexes(
            item.confirming_members & mask_shard.share_indexes.keys()
        )
        home_weight = self._writer.shard.count_share_indexes(item.confirming_members)
        if home_weight >= WRITE_QUORUM and mask_weight >= READ_QUORUM:
            item.is_complete = True
            effects = self._writer.record_floor(receipt.session_id, item.proof.floor)
            apply_writes(self._services.host, effects.writes)
            self._on_complete()

    def _build_proof(self, session_id: bytes) -> FloorProof | None:
        rows = self._rounds[session_id].rows
        return build_floor_proof(self._writer.shard, session_id, self._writer.member, rows)

    def _send_requests(self, session_id: bytes) -> None:
        item, owner = self._rounds[session_id], self._writer.member
        if item.proof is None:
            holders = sorted(self._writer.shard.holder_weights.keys() - item.rows.keys())
            self._services.multicast_frame(holders, RowQuery(item.nonce, session_id))
            return
        members = {
            *list_sharing_holders(self._context, owner),
            *self._context.roster.placements[owner].issuers,
        }
        notice = FloorNotice(item.nonce, item.proof)
        self._services.multicast_frame(sorted(members - item.confirming_members), notice)
