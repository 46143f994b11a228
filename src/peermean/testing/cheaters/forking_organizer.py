"""Signs a second announcement under each sequence number, which half of its neighbors get first.

It closes both, a random time apart, and cancels some of the second ones while they run.

Defense: both become sessions. The checkpoint tells which are consumed, and a slot decides a
cancellation, so each has one opening or one refusal.
"""

import random
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from peermean.protocol.core.frames import AnnouncementReply, encode
from peermean.protocol.engine.lifecycle import SessionLifecycle
from peermean.protocol.engine.owner_api import OwnerApi
from peermean.protocol.sessions.announcement import sign_announcement
from peermean.protocol.sessions.registry import SessionRecord
from peermean.statistics.spec import SessionSpec, encode_spec
from peermean.testing.cheaters._engine import BaseCheater, record_attack

DELAYS_SECONDS = (0.0, 0.02, 0.25, 0.3, 0.5, 2.0)


class _Owner(OwnerApi):
    def announce_checked_session(
        self, encoded_spec: bytes, spec: SessionSpec, on_done: Callable[[str], None]
    ) -> None:
        services, counts = self._services, self._registry.announcement_counts
        sequence = counts.get(self._own_index, 0)
        super().announce_checked_session(encoded_spec, spec, on_done)
        if counts[self._own_index] > sequence:
            record_attack(services)
            fork_spec = replace(spec, period=f"{spec.period} fork")
            fork = sign_announcement(self._roster, services.identity, sequence, encode_spec(fork_spec))
            for neighbor in services.neighbors[::2]:
                services.host.send_frame(neighbor, encode(AnnouncementReply((encode(fork),))))
            self._lifecycle.add_announcement(fork, fork_spec)


class _Lifecycle(SessionLifecycle):
    def close_session(self, record: SessionRecord, is_cancellation: bool = False) -> None:
        super().close_session(record, is_cancellation)
        host = self._services.host
        generator = random.Random(host.generate_random_bytes(8))
        for fork in self.registry.list_other_forks(record):
            delay_seconds = generator.choice(DELAYS_SECONDS)
            host.call_later(delay_seconds, partial(super().close_session, fork))
            if generator.random() < 0.4:
                delay_seconds += generator.choice(DELAYS_SECONDS)
                host.call_later(delay_seconds, partial(super().close_session, fork, is_cancellation=True))


class CheatingEngine(BaseCheater):
    owner_class = _Owner
    lifecycle_class = _Lifecycle
