"""Contributes its submitted input, and is silent in a session once that session's manifest is final.

It keeps answering probes, so only timeouts reveal it. Once a neighbor has finished, it requests the outcome,
which frees its session slot for the next attack.

Defense: its neighbors reconstruct its value from their shares and recompute its mixing states.
"""

from peermean.protocol.chain.slot import Slot
from peermean.protocol.core.frames import (
    Finished,
    InstanceFrame,
    OutcomeReply,
    Relayed,
    decode_frame,
)
from peermean.protocol.core.slots import CONSENSUS_ID_SIZE
from peermean.testing.cheaters._frames import InterceptingEngine


class CheatingEngine(InterceptingEngine):
    def send_frame(self, peer: int, frame: bytes) -> None:
        decoded = decode_frame(frame)
        if isinstance(decoded, InstanceFrame | Relayed):
            slot = self.router.endpoints.get(decoded.instance_id[:CONSENSUS_ID_SIZE])
            if isinstance(slot, Slot) and slot.decided is not None:
                return
        if not isinstance(decoded, Finished | OutcomeReply):
            super().send_frame(peer, frame)
