"""Starts each session by replaying the previous one under the new session ID.

It resends its own messages, the flooded messages that it forwarded (proposals, certificates, audit tables,
lane openings) and the certified outcome.

Defense: every signature, ciphertext and challenge binds the session ID.
"""

from msgspec.structs import replace

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.core.frames import Close, Direct, Finished, Gossip, OutcomeReply, decode_frame, encode
from peermean.protocol.core.host import Host
from peermean.testing.cheaters._frames import InterceptingEngine

_RecordedFrame = Close | Direct | Gossip


class CheatingEngine(InterceptingEngine):
    def __init__(self, roster: Roster, identity: Identity, host: Host) -> None:
        super().__init__(roster, identity, host)
        self._recorded_id = b""
        self._recorded_frames: list[tuple[int, _RecordedFrame]] = []
        self._started_ids: set[bytes] = set()

    def send_frame(self, peer: int, frame: bytes) -> None:
        decoded = decode_frame(frame)
        if isinstance(decoded, Close) and decoded.session_id not in self._started_ids:
            self._started_ids.add(decoded.session_id)
            self._replay_session(decoded)
        if isinstance(decoded, _RecordedFrame) and decoded.session_id == self._recorded_id:
            self._recorded_frames.append((peer, decoded))
        super().send_frame(peer, frame)

    def _replay_session(self, close: Close) -> None:
        """Replay the recorded session. Once that has finished, record the one that `close` starts."""
        session_id, send_frame = close.session_id, self.real_host.send_frame
        outcome = self._registry.read_outcome(self._recorded_id)
        for neighbor in self._neighbors:
            send_frame(neighbor, encode(close))
            if outcome is not None:
                send_frame(neighbor, encode(Finished(session_id)))
                send_frame(neighbor, encode(OutcomeReply(session_id, outcome)))
        for peer, frame in self._recorded_frames:
            send_frame(peer, encode(replace(frame, session_id=session_id)))
        if outcome is not None or not self._recorded_id:
            self._recorded_id, self._recorded_frames = session_id, []
