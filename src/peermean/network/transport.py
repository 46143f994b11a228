"""Authenticated, ordered frames between members, addressed by name.

Frames to one peer arrive at most once, and in order, except that a `BackgroundPayload` may be overtaken.
Whenever one may have been lost, `on_link_loss` follows; order is not guaranteed across such a loss.
`on_progress` reports a peer that is active while a long transfer delays its frames.
No callback is called from within a method of `Transport`.

Links to pinned peers (the neighbors) and to standby peers (those of an entry, a summation or a failover) are
permanent. Both ends dial a standby link once at their start, and one end again at each sweep, so a stopped
peer costs little. Other links are dialed on demand and closed when idle.
A member without an address cannot be dialed, so it keeps a link to every member that has one.
"""

import asyncio
import math
import secrets
import time
from collections.abc import Callable, Iterable, Sequence

import msgspec

from peermean.crypto.tls_certificates import compute_subject_name
from peermean.membership.identity import Identity
from peermean.membership.member import Member
from peermean.membership.protocol_reports import ProtocolReport
from peermean.membership.roster import Roster
from peermean.network.framing import INCARNATION_SIZE, Payload
from peermean.network.guests import GuestHandler
from peermean.network.key_conflicts import KeyConflicts
from peermean.network.limits import TransportLimits, reserve_descriptors
from peermean.network.link import Link
from peermean.network.listener import Listener
from peermean.network.peer import FrameCallback, Peer, PeerEnvironment
from peermean.network.probe import ProbeResponse, RosterSummary
from peermean.network.rate_limiter import RateLimiter
from peermean.network.tls import Authenticator, create_client_context

SHUTDOWN_TIMEOUT_SECONDS = 0.5
LATE_DIAL_BACKOFF_FACTOR = 3
"""The end with the greater name dials a standby link this many of the longest backoffs after its start."""
SWEEP_INTERVAL_SHARE = 0.2
"""Of the keepalive or the idle timeout. Only that often does the maintenance visit the settled peers."""


class Transport:
    def __init__(
        self,
        identity: Identity,
        listen_address: str | None,
        on_frame: FrameCallback,
        on_link_loss: Callable[[str], None],
        limits: TransportLimits | None = None,
        on_progress: Callable[[str], None] = lambda _: None,
    ) -> None:
        self.listen_port: int | None = None
        self.release = ""
        self.is_node_ready: Callable[[], bool] = lambda: True
        self.create_protocol_report: Callable[[], ProtocolReport] = ProtocolReport
        """Probes report it, `is_node_ready` and `release`."""
        self._roster_summary: RosterSummary | None = None
        self._name = identity.name
        self._listen_address = listen_address
        self._limits = limits or TransportLimits()
        self.key_conflicts = KeyConflicts(identity.name)
        self._environment = PeerEnvironment(
            self._limits,
            create_client_context(identity),
            compute_subject_name(identity.signing_key),
            secrets.token_bytes(INCARNATION_SIZE),
            self.key_conflicts,
            on_frame,
            on_link_loss,
            on_progress,
            asyncio.Semaphore(self._limits.max_dials),
            RateLimiter(self._limits),
        )
        self._environment.max_connections = reserve_descriptors(self._limits.max_connections)
        self.counters = self._environment.counters
        self._authenticator = Authenticator(identity)
        self._listener = Listener(
            self._authenticator, self._environment, self._adopt_inbound_link, self.encode_probe_response
        )
        self._members: dict[str, Member] = {}
        self._pinned_names: frozenset[str] = frozenset()
        self._standby_names: frozenset[str] = frozenset()
        self._peers: dict[str, Peer] = {}
        self._is_running = False
        self._checked_replacement_count = 0
        self._all_pinged_at_seconds = self._swept_at_seconds = -math.inf
        self._maintenance_timer: asyncio.TimerHandle | None = None

    @property
    def bytes_sent(self) -> int:
        return self.counters.bytes_sent

    @property
    def bytes_received(self) -> int:
        return self.counters.bytes_received

    @property
    def connection_count(self) -> int:
        return len(self._environment.links)

    def is_connected(self, name: str) -> bool:
        return name in self._peers and bool(self._peers[name].links)

    def is_throttled(self, name: str) -> bool:
        return name in self._peers and self._peers[name].is_throttled

    def list_silent_members(self) -> list[str]:
        """Return the members whose links are open but have not answered for `silence_timeout_seconds`."""
        return sorted(name for name, peer in self._peers.items() if peer.is_silent)

    def list_incompatible_members(self) -> list[str]:
        """Return the admitted members whose latest handshake showed another protocol version."""
        return sorted(self._environment.incompatible_names & self._members.keys())

    def encode_probe_response(self) -> bytes:
        response = ProbeResponse(
            self._roster_summary,
            self.release,
            time.time(),
            self.is_node_ready(),
            self.create_protocol_report(),
        )
        return msgspec.msgpack.encode(response)

    def set_members(
        self,
        members: Iterable[Member],
        pinned_names: Iterable[str],
        latest_roster: Roster | None = None,
        standby_names: Iterable[str] = (),
    ) -> None:
        """Replace the admitted members. The last record of a name wins. Probes report `latest_roster`."""
        self._members = {member.name: member for member in members}
        self._pinned_names = self.key_conflicts.neighbor_names = frozenset(pinned_names)
        self._standby_names = frozenset(standby_names)
        self._authenticator.set_members(self._members.values())
        if latest_roster is not None:
            self._roster_summary = RosterSummary(latest_roster.version, latest_roster.roster_id)
        for name, peer in list(self._peers.items()):
            member = self._members.get(name)
            if member is None:
                self._peers.pop(name).close()
            elif member != peer.member:
                peer.member = member
                peer.abort_links("the member's key or address changed")
        if self._is_running:
            self._update_persistent_peers()

    def set_guests(self, guests: Iterable[Member], handler: GuestHandler) -> None:
        """Replace the holders of the keys that may send requests to `handler`, and nothing else."""
        self._authenticator.set_guests(guests)
        self._listener.guests.handler = handler

    async def start(self) -> None:
        """Listen, and dial the pinned peers. Raise OSError if `listen_address` cannot be bound."""
        if self._listen_address is not None:
            self.listen_port = await self._listener.start(self._listen_address)
        self.start_dialing()

    def start_dialing(self) -> None:
        """Start without listening."""
        self._is_running = True
        self._swept_at_seconds = time.monotonic()
        self._update_persistent_peers()
        self._run_maintenance()

    async def close(self) -> None:
        """Send what the links accept at once, then close them. Peers see a link loss, as after a crash."""
        self._is_running = False
        if self._maintenance_timer is not None:
            self._maintenance_timer.cancel()
        await asyncio.sleep(0)
        self._listener.close()
        for peer in self._peers.values():
            peer.close()
        self._members, self._peers = {}, {}
        deadline_seconds = time.monotonic() + SHUTDOWN_TIMEOUT_SECONDS
        while self._environment.links and time.monotonic() < deadline_seconds:
            await asyncio.sleep(0.001)

    def send_frames(self, name: str, frames: Sequence[Payload]) -> None:
        """Write `frames` together as soon as a link accepts them. Drop them if `name` is not admitted."""
        peer = self._peers.get(name) or self._create_peer(name)
        if peer is None:
            self.counters.frames_dropped += len(frames)
            return
        if not peer.send_frames(frames) and self._is_running:
            peer.flush()

    def charge_bytes(self, name: str, byte_count: int) -> None:
        """Add to the rate of `name` the replies that the current call of `on_frame` has caused."""
        if peer := self._peers.get(name):
            peer.uncharged_byte_count += byte_count

    def _create_peer(self, name: str) -> Peer | None:
        if name not in self._members or name == self._name:
            return None
        peer = self._peers[name] = Peer(self._members[name], self._environment)
        return peer

    def _adopt_inbound_link(self, member: Member, link: Link) -> None:
        if peer := self._peers.get(member.name) or self._create_peer(member.name):
            peer.adopt_inbound_link(link)
        else:
            link.abort("the peer is this member, or is no longer admitted")

    def _update_persistent_peers(self) -> None:
        own_record = self._members.get(self._name)
        is_outbound_only = self._listen_address is None or (own_record is not None and not own_record.address)
        self._environment.is_outbound_only = is_outbound_only
        short_delay_seconds = 2 * self._limits.min_backoff_seconds
        for name, member in self._members.items():
            is_pinned = name in self._pinned_names
            is_required = is_pinned or is_outbound_only or member.address is None
            is_persistent = is_required or name in self._standby_names
            peer = self._peers.get(name) or (self._create_peer(name) if is_persistent else None)
            if peer is not None:
                peer.is_pinned, peer.is_persistent = is_pinned, is_persistent
                peer.is_redialed = is_required
                # The end with the greater name waits, which usually saves the second connection.
                peer.start_dial(0.0 if is_outbound_only or self._name < name else short_delay_seconds)
        loop = asyncio.get_running_loop()
        loop.call_later(short_delay_seconds, self._dial_standby_peers, False)
        loop.call_later(
            LATE_DIAL_BACKOFF_FACTOR * self._limits.max_backoff_seconds, self._dial_standby_peers, True
        )

    def _dial_standby_peers(self, includes_smaller_names: bool) -> None:
        for name in self._standby_names & self._peers.keys():
            if includes_smaller_names or self._name < name:
                self._peers[name].dial_standby_link()

    def _run_maintenance(self) -> None:
        now_seconds = time.monotonic()
        self._maintenance_timer = asyncio.get_running_loop().call_later(
            self._limits.maintenance_interval_seconds, self._run_maintenance
        )
        self._listener.expire_handshakes(now_seconds)
        limits, active_peers = self._limits, self._environment.active_peers
        sweep_seconds = SWEEP_INTERVAL_SHARE * min(limits.keepalive_seconds, limits.idle_timeout_seconds)
        if now_seconds - self._swept_at_seconds >= sweep_seconds or self._count_excess_links() > 0:
            self._swept_at_seconds = now_seconds
            active_peers.update(self._peers.values())
            self._evict_idle_links(now_seconds)
            self._dial_standby_peers(includes_smaller_names=False)
        for peer in list(active_peers):
            self._check_peer(peer, now_seconds)
        self._limit_partial_frames(active_peers)
        self._ping_after_replacement(now_seconds)

    def _check_peer(self, peer: Peer, now_seconds: float) -> None:
        peer.expire_queue(now_seconds)
        peer.check_links(self._limits.maintenance_interval_seconds)
        for link in peer.links:
            idle_seconds = now_seconds - link.last_activity_seconds
            if link.is_closing and idle_seconds > self._limits.handshake_timeout_seconds:
                link.abort("close handshake timeout")
        is_admitted = self._peers.get(peer.member.name) is peer
        if peer.is_settled or not is_admitted:
            self._environment.active_peers.discard(peer)
        if peer.is_unused and is_admitted:
            del self._peers[peer.member.name]

    def _count_excess_links(self) -> int:
        return self.connection_count - self._environment.max_connections * 3 // 4

    def _ping_after_replacement(self, now_seconds: float) -> None:
        """Ping every link, because whatever has silenced one may have silenced the unused ones too."""
        is_due = now_seconds - self._all_pinged_at_seconds > self._limits.silence_timeout_seconds
        if is_due and self.counters.replaced_links > self._checked_replacement_count:
            self._checked_replacement_count = self.counters.replaced_links
            self._all_pinged_at_seconds = now_seconds
            for peer in self._peers.values():
                peer.ping_links()

    def _evict_idle_links(self, now_seconds: float) -> None:
        links = [link for peer in self._peers.values() if peer.is_evictable for link in peer.links]
        links.sort(key=lambda link: link.last_activity_seconds)
        excess_count = self._count_excess_links()
        for index, link in enumerate(links):
            is_idle = now_seconds - link.last_activity_seconds > self._limits.idle_timeout_seconds
            if not is_idle and index >= excess_count:
                return
            link.start_close()

    def _limit_partial_frames(self, peers: Iterable[Peer]) -> None:
        links = [link for peer in peers if not peer.is_pinned for link in peer.links]
        excess_bytes = (
            sum(link.decoder.buffered_size for link in links) - self._limits.max_partial_frame_bytes
        )
        while excess_bytes > 0:
            link = max(links, key=lambda link: link.decoder.buffered_size)
            links.remove(link)
            excess_bytes -= link.decoder.buffered_size
            link.abort("max_partial_frame_bytes is exceeded")
