"""Reads the frames of a simulation, and records in a history what a member may send only once."""

import msgspec

from peermean.protocol.consensus.decision import compute_value_digest, compute_vote_statement
from peermean.protocol.consensus.messages import Phase, Proposal
from peermean.protocol.core.frames import Direct, Gossip, Relayed, decode_frame, encode
from peermean.protocol.core.quorum import Vote
from peermean.protocol.core.slots import CONSENSUS_ID_SIZE
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.phases.contribution.messages import Dealing
from peermean.testing.history import History

_RecordedMessage = Proposal | Vote | Dealing
_decoder: msgspec.msgpack.Decoder[_RecordedMessage] = msgspec.msgpack.Decoder(_RecordedMessage)


class FrameRecorder:
    """A vote carries only a digest. The proposals tell which view, phase and value each digest stands for."""

    def __init__(self, history: History) -> None:
        self.vote_count = 0
        self._history = history
        self._votes_by_digest: dict[bytes, tuple[str, bytes]] = {}

    def handle_frame(self, source: int, destination: int, data: bytes) -> None:
        try:
            frame = decode_frame(data)
            if not isinstance(frame, Direct | Gossip | Relayed):
                return
            message = _decoder.decode(frame.body)
        except (ProtocolViolationError, ValueError):
            return
        consensus_id = frame.instance_id[:CONSENSUS_ID_SIZE]
        if isinstance(message, Proposal):
            self._register_proposal(consensus_id, message)
        elif not isinstance(frame, Relayed) or frame.source == source:
            self._record_message(source, consensus_id.hex(), message)

    def _register_proposal(self, consensus_id: bytes, proposal: Proposal) -> None:
        value_digest = compute_value_digest(proposal.value)
        for phase in Phase:
            digest = compute_vote_statement(consensus_id, proposal.role, proposal.view, phase, value_digest)
            kind = "commit" if phase is Phase.COMMIT else "prepare"
            slot = f"{kind} vote on the {proposal.role} in view {proposal.view}"
            self._votes_by_digest[digest] = (slot, value_digest)

    def _record_message(self, sender: int, consensus_id: str, message: Vote | Dealing) -> None:
        if isinstance(message, Dealing):
            self._history.record_statement(sender, consensus_id, "dealing", encode(message.header))
        elif message.digest in self._votes_by_digest:
            self.vote_count += 1
            self._history.record_statement(sender, consensus_id, *self._votes_by_digest[message.digest])
