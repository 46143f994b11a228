"""Starts each session by replaying the previous one under the new session ID.

It resends its own messages, the flooded messages that it forwarded (proposals, certificates, audit tables,
lane openings) and the certified outcome.

Defense: every signature, ciphertext and challenge binds the session ID.
"""

from msgspec.structs import replace

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.chain.slot import Slot
from peermean.protocol.core.frames import (
    Close,
    Direct,
    Finished,
    Gossip,
    OutcomeReply,
    decode_frame,
    encode,
)
from peermean.protocol.core.host import Host
from peermean.protocol.core.slots import CONSENSUS_ID_SIZE
from peermean.protocol.core.step import Message
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.instance.ephemeral_keys import has_secrets
from peermean.protocol.lineage.lineage import Lineage
from peermean.testing.cheaters._frames import InterceptingEngine


class CheatingEngine(InterceptingEngine):
    def __init__(
        self, roster: Roster, identity: Identity, host: Host, lineage: Lineage | None = None
    ) -> None:
        self._recorded_id = b""
        self._recorded_frames: list[tuple[int, Direct | Gossip]] = []
        self._recorded_secrets: list[tuple[int, Message]] = []
        """Without the ephemeral layer, which the replay renews."""
        self._recorded_close: Close | None = None
        self._started_ids: set[bytes] = set()
        super().__init__(roster, identity, host, lineage)

    def send_frame(self, peer: int, frame: bytes) -> None:
        decoded = decode_frame(frame)
        if isinstance(decoded, Direct | Gossip):
            if len(decoded.instance_id) > CONSENSUS_ID_SIZE and decoded.instance_id not in self._started_ids:
                self._started_ids.add(decoded.instance_id)
                self._replay_instance(decoded.instance_id)
            if self._recorded_id.startswith(decoded.instance_id):
                self._record_frame(peer, decoded)
        super().send_frame(peer, frame)

    def _record_frame(self, peer: int, frame: Direct | Gossip) -> None:
        if not has_secrets(message := decode_message(frame.body)):
            self._recorded_frames.append((peer, frame))
            return
        keys = self.router.endpoints[frame.instance_id].context.ephemeral_keys
        if (decrypted := keys.decrypt_message(peer, message)) is not None:
            self._recorded_secrets.append((peer, decrypted))

    def _replay_instance(self, instance_id: bytes) -> None:
        """Replay the recorded instance. Once that has finished, record the one of `instance_id`."""
        send_frame, old_close = self.real_host.send_frame, self._recorded_close
        slot = self.router.endpoints[instance_id[:CONSENSUS_ID_SIZE]]
        assert isinstance(slot, Slot)
        session_id = slot.composition.session_ids[0]
        outcome = old_close and self.lifecycle.outcomes.read_outcome(old_close.session_id)
        for neighbor in self._neighbors if old_close else ():
            assert old_close is not None
            send_frame(neighbor, encode(replace(old_close, session_id=session_id)))
            if isinstance(outcome, bytes):
                send_frame(neighbor, encode(Finished(session_id)))
                send_frame(neighbor, encode(OutcomeReply(session_id, outcome)))
        for peer, frame in self._recorded_frames:
            send_frame(peer, encode(replace(frame, instance_id=instance_id[: len(frame.instance_id)])))
        for peer, message in self._recorded_secrets:
            self.router.endpoints[instance_id].context.send(peer, message)
        if outcome is not None or old_close is None:
            self._recorded_id, self._recorded_frames, self._recorded_secrets = instance_id, [], []
            self._recorded_close = self.lifecycle.registry.read_required_record(session_id).signed_close
