"""The services and the entry component of a light member: those of a node, without the roles of a holder."""

from collections.abc import Callable, Iterable
from typing import Any

from peermean.crypto.sharing.prekeys import PrekeyBundle
from peermean.membership.identity import Identity
from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.membership.shards import Shard
from peermean.protocol.components.component import FrameHandlers
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.core.frames import BaseFrame, encode
from peermean.protocol.core.host import Host
from peermean.protocol.entry import frames
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.prekey_directory import PrekeyDirectory, PrekeyNotice, PrekeyQuery
from peermean.protocol.lineage.lineage import Lineage
from peermean.protocol.services import Services


class LightServices(Services):
    """Its neighbors are its issuers, of which at most `FAULT_BOUND` cheat. Every peer is behind a tunnel."""

    @property
    def neighbors(self) -> tuple[int, ...]:
        return self.roster.placements[self.own_index].issuers

    def can_reach(self, peer: int) -> bool:
        """No peer is slower than the others."""
        return True

    def multicast_frame(self, peers: Iterable[int], frame: BaseFrame) -> None:
        data = encode(frame)
        for peer in peers:
            if peer == self.own_index:
                self.queue_own_frame(frame)
            else:
                self.tunnel.send_frame(peer, data)


class TunneledHost:
    """`host` for the failure detector, whose probes then use `send_frame`."""

    def __init__(self, host: Host, send_frame: Callable[[int, bytes], None]) -> None:
        self._host = host
        self.send_frame = send_frame

    def __getattr__(self, name: str) -> Any:
        return getattr(self._host, name)


class NoWitnesses:
    """Replaces the rollback detector. A light member learns of an old disk only from its register."""

    is_ready = True
    loss_cause = None

    def __init__(self) -> None:
        self.check_listeners: list[Callable[[], None]] = []
        self.joint_restore_listeners: list[Callable[[], None]] = []

    def call_when_witnessed(self, slot_number: int, callback: Callable[[], None]) -> None:
        callback()

    def record_action(self, on_witnessed: None) -> None:
        return


class ListedKeyLineage(Lineage):
    """A light member writes only with the key that the session's roster version lists."""

    def select_writer(self, roster: Roster, identity: Identity) -> tuple[Identity, int]:
        return identity, 0


class MergedPrekeys(PrekeyDirectory):
    """The greatest bundles among the answers of more issuers than can cheat. Each process asks again.

    Unlike a node, it does not trust a complete set from one peer, because that could be an outdated one.
    """

    def __init__(self, services: Services) -> None:
        super().__init__(services)
        self._answering_issuers: set[int] = set()

    @property
    def is_merged(self) -> bool:
        return len(self._answering_issuers) > FAULT_BOUND

    def is_ready(self, shard: Shard) -> bool:
        return self.is_merged and super().is_ready(shard)

    def add_bundle(self, bundle: PrekeyBundle) -> None:
        self.bundles[bundle.holder] = bundle

    def synchronize_neighbors(self) -> None:
        issuers, self._unsynchronized_neighbors = self._unsynchronized_neighbors, set()
        self._services.multicast_frame(sorted(issuers - self._answering_issuers), PrekeyQuery())

    def _record_answer(self, neighbor: int) -> None:
        self._answering_issuers.add(neighbor)
        self._is_synchronized = self.is_merged

    def _schedule_forwarding(self) -> None:
        return


class LightEntry(EntryComponent):
    """The owner's roles, and the issuer for a mask of its own."""

    def __init__(self, services: Services) -> None:
        super().__init__(services)
        self.prekeys = self.context.prekey_directory = MergedPrekeys(services)

    def get_frame_handlers(self) -> FrameHandlers:
        handlers = super().get_frame_handlers()
        return {frame_type: handlers[frame_type] for frame_type in _OWNER_FRAME_TYPES}

    def open_session(self, session: AdmittedSession) -> None:
        self.context.sessions[session.session_id] = session
        self.prekeys.synchronize_neighbors()

    def start(self) -> None:
        self.submitter.start()

    def handle_round(self) -> None:
        if self.context.sessions:
            self.prekeys.synchronize_neighbors()
        for role in (self.channel, self.submitter, self.reader, self.issuer):
            role.handle_round()


_OWNER_FRAME_TYPES = (
    frames.KeyOffer,
    frames.Encrypted,
    PrekeyNotice,
    frames.MaskRequest,
    frames.Challenge,
    frames.MaskRelease,
    frames.Receipt,
    frames.EvidenceRequest,
    frames.RegisterReply,
    frames.RegisterAnswer,
    frames.RowAnswer,
    frames.FloorReceipt,
    frames.Rejection,
)
