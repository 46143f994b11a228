"""Keeps a share briefly if it overtakes its session's admission, instead of refusing it.

A refused share is sent again, or its offset goes to 6 verifiers. Nothing is checked or promised meanwhile.
"""

from functools import partial

from peermean.crypto.sharing.commitment import Role
from peermean.decoding import ProtocolViolationError, UnknownKeyError
from peermean.protocol.components.component import FrameHandler
from peermean.protocol.core.frames import encode
from peermean.protocol.core.timeouts import DOWN_ROUND_TRIPS
from peermean.protocol.entry.context import EntryContext
from peermean.protocol.entry.frames import Share
from peermean.protocol.entry.registers import Registers

MAX_HELD_BYTES = 8 * 2**20
MAX_HELD_FRAME_BYTES = MAX_HELD_BYTES // 16


class EarlyShares:
    """Holds at most one frame per dealer and role. `handle_share` gets every frame exactly once."""

    def __init__(self, context: EntryContext, registers: Registers, handle_share: FrameHandler) -> None:
        self._context = context
        self._registers = registers
        self._handle_share = handle_share
        self._frames: dict[tuple[int, Role], tuple[Share, int]] = {}
        """Each with its size in bytes."""
        self._byte_count = 0
        self._is_timer_set = False

    def receive_share(self, dealer: int, frame: Share) -> None:
        if self._is_early(frame) and (dealer, frame.role) not in self._frames:
            size = len(encode(frame))
            if size <= min(MAX_HELD_FRAME_BYTES, MAX_HELD_BYTES - self._byte_count):
                self._frames[dealer, frame.role] = frame, size
                self._byte_count += size
                self._set_timer()
                return
        self._handle_share(dealer, frame)

    def release_ready_shares(self) -> None:
        """Call it after a session has opened, and after the witnesses have learned of it."""
        if self._frames:
            self._context.services.host.call_later(0.0, partial(self._release_shares, is_timeout=False))

    def _set_timer(self) -> None:
        if not self._is_timer_set:
            self._is_timer_set = True
            release_shares = partial(self._release_shares, is_timeout=True)
            clock = self._context.services.clock
            clock.call_later(DOWN_ROUND_TRIPS * clock.round_trip_seconds, release_shares)

    def _release_shares(self, is_timeout: bool) -> None:
        self._is_timer_set &= not is_timeout
        for (dealer, role), (frame, size) in list(self._frames.items()):
            if is_timeout or not self._is_early(frame):
                del self._frames[dealer, role]
                self._byte_count -= size
                try:
                    self._handle_share(dealer, frame)
                except ProtocolViolationError as error:
                    self._record_violation(dealer, error)

    def _record_violation(self, dealer: int, error: ProtocolViolationError) -> None:
        """Each observation costs a write per session, and thousands of light members may collude."""
        services = self._context.services
        if services.roster.is_light(dealer):
            services.counters["light_protocol_violations"] += 1
        elif not isinstance(error, UnknownKeyError):
            services.counters["protocol_violations"] += 1
            services.record_observation(dealer, str(error))

    def _is_early(self, frame: Share) -> bool:
        session_ids = frame.header.scope.session_ids
        if not all(map(self._context.sessions.__contains__, session_ids)):
            return True
        return frame.role is Role.INPUT and self._registers.awaits_witnesses(session_ids)
