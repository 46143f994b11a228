"""A transport that also reaches the members that install this member's key rotation at another time.

Those refuse the current certificate. A second transport, which never listens, dials them with the other key:
the retired one if they are late, and the pending one if this member is.
"""

import asyncio
from collections.abc import Callable, Collection, Sequence

from peermean.membership.identity import Identity
from peermean.membership.member import LightMember
from peermean.network.framing import Payload
from peermean.network.guests import GuestHandler
from peermean.network.peer import FrameCallback
from peermean.network.transport import Transport


class RotatingTransport(Transport):
    def __init__(
        self,
        identity: Identity,
        listen_address: str | None,
        on_frame: FrameCallback,
        on_link_loss: Callable[[str], None],
        on_progress: Callable[[str], None],
    ) -> None:
        super().__init__(identity, listen_address, on_frame, on_link_loss, on_progress=on_progress)
        self.light_links = self._listener.guests.light_links
        self._light_members = frozenset[LightMember]()
        self._other_transport: Transport | None = None
        self._other_key = b""
        self._closing_tasks: list[asyncio.Task[None]] = []
        self._rerouted_names: set[str] = set()
        """The members whose latest frames went over a link of the other key."""

    def set_light_members(self, members: tuple[LightMember, ...]) -> None:
        """Replace the admitted light members, and disconnect the others."""
        previous, self._light_members = self._light_members, frozenset(members)
        for member in (removed := previous - self._light_members):
            if connection := self.light_links.connections.get(member.name):
                connection.link.abort("the light member is no longer admitted")
        self._authenticator.update_light_members(removed, self._light_members - previous)

    def set_member_request_handler(self, handler: GuestHandler) -> None:
        """Pass it the requests that admitted members send with `send_guest_request`."""
        self._listener.guests.member_handler = handler

    def dial_with_other_key(self, other_identity: Identity, names: Collection[str]) -> None:
        """Keep a link to each admitted member of `names` that has none with the current key."""
        members = [
            self._members[name] for name in names if name in self._members and not self.is_connected(name)
        ]
        if self._other_transport is None or self._other_key != other_identity.signing_key:
            if self._other_transport is not None:
                self._closing_tasks.append(asyncio.create_task(self._other_transport.close()))
            self._other_key = other_identity.signing_key
            environment = self._environment
            self._other_transport = Transport(
                other_identity,
                None,
                environment.on_frame,
                environment.on_link_loss,
                on_progress=environment.on_progress,
            )
            self._other_transport.start_dialing()
        self._other_transport.set_members(members, self._pinned_names)

    def send_frames(self, name: str, frames: Sequence[Payload]) -> None:
        other = self._other_transport
        is_rerouted = other is not None and other.is_connected(name) and not self.is_connected(name)
        if is_rerouted != (name in self._rerouted_names):
            self._rerouted_names ^= {name}  # Frames may remain in the other transport's queue.
            asyncio.get_running_loop().call_soon(self._environment.on_link_loss, name)
        if other is not None and is_rerouted:
            other.send_frames(name, frames)
        else:
            super().send_frames(name, frames)

    def charge_bytes(self, name: str, byte_count: int) -> None:
        if self._other_transport is not None and not self.is_connected(name):
            self._other_transport.charge_bytes(name, byte_count)
        else:
            super().charge_bytes(name, byte_count)

    async def close(self) -> None:
        if self._other_transport is not None:
            await self._other_transport.close()
        await asyncio.gather(*self._closing_tasks)
        await super().close()
