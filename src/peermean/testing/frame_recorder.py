"""Reads the frames of a simulation, and records in a history what a member may send only once."""

import msgspec
from blake3 import blake3

from peermean.protocol.consensus.decision import compute_value_digest, compute_vote_statement
from peermean.protocol.consensus.messages import Phase, Proposal
from peermean.protocol.core.frames import Direct, Gossip, Relayed, decode_frame
from peermean.protocol.core.quorum import Vote
from peermean.protocol.core.slots import CONSENSUS_ID_SIZE
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.snapshot.frames import SnapshotReport
from peermean.protocol.summation.frames import SummationPayloads, SummationUpdate
from peermean.testing.engine_adapter import find_component_type
from peermean.testing.history import History


class FrameRecorder:
    """A vote carries only a digest. The proposals tell which view, phase and value each digest stands for."""

    def __init__(self, history: History) -> None:
        self.vote_count = 0
        self._history = history
        self._votes_by_digest: dict[bytes, tuple[str, bytes]] = {}

    def handle_frame(self, source: int, destination: int, data: bytes) -> None:
        try:
            if frame_type := find_component_type(data):
                self._record_component_frame(source, frame_type, data)
                return
            frame = decode_frame(data)
            if not isinstance(frame, Direct | Gossip | Relayed):
                return
            message = decode_message(frame.body)
        except (ProtocolViolationError, ValueError):
            return
        consensus_id = frame.instance_id[:CONSENSUS_ID_SIZE]
        if isinstance(message, Proposal):
            self._register_proposal(consensus_id, message)
        elif isinstance(message, Vote) and (not isinstance(frame, Relayed) or frame.source == source):
            self._record_vote(source, consensus_id.hex(), message)

    def _register_proposal(self, consensus_id: bytes, proposal: Proposal) -> None:
        value_digest = compute_value_digest(proposal.value)
        for phase in Phase:
            digest = compute_vote_statement(consensus_id, proposal.role, proposal.view, phase, value_digest)
            kind = "commit" if phase is Phase.COMMIT else "prepare"
            slot = f"{kind} vote on the {proposal.role} in view {proposal.view}"
            self._votes_by_digest[digest] = (slot, value_digest)

    def _record_vote(self, sender: int, consensus_id: str, vote: Vote) -> None:
        if vote.digest in self._votes_by_digest:
            self.vote_count += 1
            self._history.record_statement(sender, consensus_id, *self._votes_by_digest[vote.digest])

    def _record_component_frame(self, sender: int, frame_type: type, data: bytes) -> None:
        """A second report could omit an acknowledged input, and the shares of two sums reveal one."""
        record = self._history.record_statement
        if frame_type is SnapshotReport:
            frame = msgspec.msgpack.decode(data, type=SnapshotReport)
            for session_id, digest in frame.tagged.report.table_digests.items():
                record(sender, session_id.hex(), f"report of shard {frame.shard_index}", digest)
        elif frame_type is SummationPayloads:
            for payload in msgspec.msgpack.decode(data, type=SummationPayloads).payloads:
                kind, step, block = payload.key
                subject = f"{kind.name} of step {step}, block {block} and share index {payload.share_index}"
                record(sender, payload.session_id.hex(), subject, blake3(payload.data).digest())
        elif frame_type is SummationUpdate:
            for item in msgspec.msgpack.decode(data, type=SummationUpdate).digests:
                kind, step, block = item.key
                subject = f"digest of {kind.name} of step {step} and block {block}"
                record(sender, item.session_id.hex(), subject, item.digest)
