"""An engine whose outgoing frames pass through one overridable method."""

from collections.abc import Callable
from typing import Any, cast

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.core.host import Host
from peermean.protocol.engine.engine import Engine
from peermean.protocol.lineage.lineage import Lineage


class _InterceptedHost:
    def __init__(self, host: Host, send_frame: Callable[[int, bytes], None]) -> None:
        self._host = host
        self.send_frame = send_frame

    def __getattr__(self, name: str) -> Any:
        return getattr(self._host, name)


class InterceptingEngine(Engine):
    def __init__(
        self, roster: Roster, identity: Identity, host: Host, lineage: Lineage | None = None
    ) -> None:
        self.real_host = host
        super().__init__(roster, identity, cast(Host, _InterceptedHost(host, self.send_frame)), lineage)

    def send_frame(self, peer: int, frame: bytes) -> None:
        self.real_host.send_frame(peer, frame)
