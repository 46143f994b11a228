"""The base classes of all cheaters: one replaces components, and the other also alters outgoing frames."""

from collections.abc import Callable, Iterable
from functools import partial
from random import Random
from typing import Any, cast

from msgspec import Raw
from msgspec.structs import replace

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.chain.chain import Chain
from peermean.protocol.chain.pipeline import Pipeline
from peermean.protocol.chain.request_waiters import ConfirmationCallback
from peermean.protocol.chain.slot import Slot
from peermean.protocol.core.frames import BaseFrame, encode
from peermean.protocol.core.host import Host
from peermean.protocol.engine.engine import Engine
from peermean.protocol.engine.lifecycle import SessionLifecycle
from peermean.protocol.engine.owner_api import OwnerApi
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.frames import Encrypted
from peermean.protocol.services import Services
from peermean.protocol.sessions.registry import SessionRecord
from peermean.protocol.status import SessionStatus
from peermean.testing.cheaters import ATTACK_COUNTER


def record_attack(services: Services) -> None:
    services.counters[ATTACK_COUNTER] += 1


def create_subclass(base: type, **attributes: object) -> Any:
    return type(f"Cheating{base.__name__}", (base,), attributes)


class OptimisticOwnerApi(OwnerApi):
    """Acknowledges at once, so that a cluster's driver does not wait for an input that never commits."""

    def call_when_input_confirmed(
        self, session_id: str, callback: ConfirmationCallback, timeout_seconds: float | None = None
    ) -> None:
        callback(None)

    def _describe_record(self, record: SessionRecord) -> SessionStatus:
        status = super()._describe_record(record)
        return replace(status, input_state="committed" if record.has_input else "none")


class BaseCheater(Engine):
    entry_class: type[EntryComponent] = EntryComponent
    slot_class: type[Slot] = Slot

    def __init__(self, roster: Roster, identity: Identity, host: Host, *arguments: Any) -> None:
        pipeline_class = create_subclass(Pipeline, entry_class=self.entry_class)
        chain_class = create_subclass(Chain, pipeline_class=pipeline_class, slot_class=self.slot_class)
        self.lifecycle_class: type[SessionLifecycle] = create_subclass(
            self.lifecycle_class, chain_class=chain_class
        )
        self.random = Random(host.generate_random_bytes(16))
        super().__init__(roster, identity, host, *arguments)
        self.entry = self.chain.pipeline.entry


class _InterceptedHost:
    def __init__(self, host: Host, send_frame: Callable[[int, bytes], None]) -> None:
        self._host = host
        self.send_frame = send_frame

    def __getattr__(self, name: str) -> Any:
        return getattr(self._host, name)


class InterceptingCheater(BaseCheater):
    """Each frame to another member passes through `send_frame`, an encrypted one before its encryption."""

    def __init__(self, roster: Roster, identity: Identity, host: Host, *arguments: Any) -> None:
        self._real_host = host
        self._is_intercepted = False
        """Whether the data that reaches the host has passed through `send_frame` already."""
        super().__init__(
            roster, identity, cast(Host, _InterceptedHost(host, self._intercept_data)), *arguments
        )
        self._multicast_frame = self.services.multicast_frame
        vars(self.services)["multicast_frame"] = self._intercept_multicast
        self._send_encrypted = self.entry.channel.send_encrypted
        self.entry.channel.send_encrypted = self._intercept_secret  # type: ignore[method-assign]

    def send_frame(self, peer: int, frame: BaseFrame, send: Callable[[Any], None]) -> None:
        """`send` transmits a frame, or any other MessagePack value, in the way in which `frame` travels."""
        altered = self.alter_frame(peer, frame)
        if altered != frame:
            record_attack(self.services)
        if altered is not None:
            send(altered)

    def alter_frame(self, peer: int, frame: BaseFrame) -> BaseFrame | None:
        """Return the frame that `peer` gets instead of `frame`, if any."""
        return frame

    def _intercept_data(self, peer: int, data: bytes) -> None:
        if self._is_intercepted:
            self._real_host.send_frame(peer, data)
        else:
            frame = self.decode_frame(bytes(data))
            self.send_frame(peer, frame, lambda item: self._real_host.send_frame(peer, encode(item)))

    def _intercept_multicast(self, peers: Iterable[int], frame: BaseFrame) -> None:
        """Take a component's frame before it is split or tunneled."""
        for peer in peers:
            if peer == self.services.own_index:
                self._multicast_frame((peer,), frame)
            elif isinstance(frame, Encrypted):
                self._send_plain(peer, frame)
            else:
                self.send_frame(peer, frame, partial(self._send_plain, peer))

    def _send_plain(self, peer: int, frame: Any) -> None:
        self._is_intercepted = True
        try:
            self._multicast_frame((peer,), frame)
        finally:
            self._is_intercepted = False

    def _intercept_secret(self, peer: int, frame: BaseFrame) -> None:
        if peer == self.services.own_index or isinstance(frame, Raw):  # A raw one has waited for a key.
            self._send_encrypted(peer, frame)
        else:
            self.send_frame(peer, frame, partial(self._send_secret, peer))

    def _send_secret(self, peer: int, frame: Any) -> None:
        self._send_encrypted(peer, cast(BaseFrame, Raw(encode(frame))))
