"""Contributes its submitted input, and is silent in a session once that session's manifest is final.

It keeps answering probes, so only timeouts reveal it. Once a neighbor has finished, it requests the outcome,
which frees its session slot for the next attack.

Defense: its neighbors reconstruct its value from their shares and recompute its mixing states.
"""

from peermean.protocol.core.frames import OutcomeRequest, decode_frame
from peermean.testing.cheaters._frames import InterceptingEngine


class CheatingEngine(InterceptingEngine):
    def send_frame(self, peer: int, frame: bytes) -> None:
        decoded = decode_frame(frame)
        session_id = getattr(decoded, "session_id", None)
        if session_id is None or isinstance(decoded, OutcomeRequest) or not self._is_final(session_id):
            super().send_frame(peer, frame)

    def _is_final(self, session_id: bytes) -> bool:
        session = self._pool.sessions.get(session_id)
        if session is not None and session.agreement.manifest is not None:
            return True
        record = self._registry.get_record(session_id)
        return record is not None and record.finished_at is not None
