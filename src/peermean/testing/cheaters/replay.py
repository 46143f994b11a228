"""Replays the frames of the previous session under each new session's ID, and registers replaced versions.

It resends its own frames and the certificates and outcomes that it has forwarded. Whenever a member registers
a correction or a withdrawal, it sends that member's previous entry to all holders.
Defense: every signature, stream and digest binds the session ID, and a register only rises.
"""

from collections import deque
from collections.abc import Callable
from typing import Any

from msgspec import Raw

from peermean.protocol.core.frames import BaseFrame, InstanceFrame, encode
from peermean.protocol.entry.frames import Register
from peermean.protocol.register.versions import Entry
from peermean.testing.cheaters._engine import InterceptingCheater, record_attack

MAX_RECORDED_FRAMES = 256


class CheatingEngine(InterceptingCheater):
    def start(self) -> None:
        self._recorded: deque[tuple[bytes, bytes, Callable[[Any], None]]] = deque(maxlen=MAX_RECORDED_FRAMES)
        """Each frame with the ID of its session or slot."""
        self._latest_ids = b"", b""
        self._entries: dict[int, Entry] = {}
        self.entry.registers.entry_listeners.append(self._register_previous_entry)
        super().start()

    def send_frame(self, peer: int, frame: BaseFrame, send: Callable[[Any], None]) -> None:
        send(frame)
        session_id = next(reversed(self.entry.context.sessions), b"")
        slot_id = self.chain.head.context.consensus_id
        # A replayed secret can cause a key offer, which passes through here and must start no replay.
        old_ids, self._latest_ids = self._latest_ids, (session_id or self._latest_ids[0], slot_id)
        for old_id, new_id in zip(old_ids, self._latest_ids, strict=True):
            if old_id and old_id != new_id:
                self._replay_frames(old_id, new_id)
        subject_id, data = self._latest_ids[isinstance(frame, InstanceFrame)], encode(frame)
        if subject_id and subject_id in data:
            self._recorded.append((subject_id, data, send))

    def _replay_frames(self, old_id: bytes, new_id: bytes) -> None:
        for subject_id, data, send in list(self._recorded):
            if subject_id == old_id:
                record_attack(self.services)
                send(Raw(data.replace(old_id, new_id)))

    def _register_previous_entry(self, shard_index: int, entry: Entry) -> None:
        previous = self._entries.setdefault(entry.signed.member, entry)
        if previous.signed.session_ids != entry.signed.session_ids:
            self._entries[entry.signed.member] = entry
        elif previous.signed.version < entry.signed.version:
            self._entries[entry.signed.member] = entry
            record_attack(self.services)
            holders = self.chain.pipeline.repair.exchange.list_other_holders(shard_index)
            self.services.multicast_frame(holders, Register(previous))
