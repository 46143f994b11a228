"""An organizer that signs different closes and seals for different peers, and lies about history.

Its sessions take turns: two batch numbers, two histories, or no history and the claim to be the first.
Defense: a member keeps the first close that it sees and checks its claims, and after failed instances the
organizers of a batch take turns. Only this organizer's own sessions can stay unfinished.
"""

import msgspec
from msgspec.structs import replace

from peermean.protocol.core.frames import Close, Seal, encode
from peermean.protocol.sessions.announcement import sign_close, sign_seal
from peermean.testing.cheaters._frames import InterceptingEngine

_DECODER = msgspec.msgpack.Decoder(Close | Seal)


class CheatingEngine(InterceptingEngine):
    def send_frame(self, peer: int, frame: bytes) -> None:
        try:
            message = _DECODER.decode(frame)
        except msgspec.ValidationError:
            super().send_frame(peer, frame)
            return
        forged = (
            self._forge_close(peer, message)
            if isinstance(message, Close)
            else self._forge_seal(peer, message)
        )
        super().send_frame(peer, encode(forged))

    def _forge_close(self, peer: int, close: Close) -> Close:
        record = self.lifecycle.registry.get_record(close.session_id)
        if record is None or record.organizer != self.services.own_index:
            return close
        variants = (
            replace(close, batch_number=close.batch_number + peer % 2),
            replace(close, history_id=close.history_id * (peer % 2)),
            replace(close, history_id=b"", is_first_session=True),
        )
        return sign_close(self.services.identity, variants[record.sequence % len(variants)])

    def _forge_seal(self, peer: int, seal: Seal) -> Seal:
        """Replace any organizer's seal with an own one that lists half of the sessions."""
        session_ids = seal.session_ids[peer % 2 :: 2]
        return sign_seal(self.services.roster, self.services.identity, seal.batch_number, session_ids)
