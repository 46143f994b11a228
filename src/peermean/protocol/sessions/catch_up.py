"""Spreads announcements and closes, also to a member that was away or lost its disk.

Neighbors exchange inventories; see `inventory_publisher`. A member requests the announcements that it lacks,
in order, and reports the decisions and outcomes that the neighbor lacks; see `outcome_exchange`.
Everything fetched is verified, and a request that goes unanswered moves to another peer. A member that is
far behind skips the old announcements at first; see `backfill`.

A signed announcement with an invalid specification is no session. It spreads like any other and takes its
sequence number, so that the organizer's later ones follow.

Two announcements with one sequence number, a fork, are two sessions. A member notices a fork when a neighbor
that is not ahead lists an unknown session. From then on its inventory lists both, so that everyone gets both.
Members can disagree for good on an organizer at its limit of forks, so no proposer names its sessions.
"""

from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial
from itertools import filterfalse

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.frames import (
    AnnouncementReply,
    AnnouncementRequest,
    Close,
    Finished,
    ForkRequest,
    Inventory,
    encode,
)
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.delivery.downloader import Downloader
from peermean.protocol.delivery.request_timers import RequestTimers
from peermean.protocol.delivery.uploader import Uploader
from peermean.protocol.services import Services
from peermean.protocol.sessions.announcement import (
    Announcement,
    InvalidSpecError,
    verify_announcement,
)
from peermean.protocol.sessions.announcement_deltas import AnnouncementDeltas
from peermean.protocol.sessions.chain_view import ChainView
from peermean.protocol.sessions.inventory_publisher import InventoryPublisher
from peermean.protocol.sessions.registry import (
    MAX_FORKED_SESSIONS,
    MAX_UNFINISHED_SESSIONS,
    Registry,
    SessionRecord,
)
from peermean.statistics.spec import SessionSpec

ANNOUNCEMENT_BATCH_BYTES = 262_144
UNCOUNTED_BATCH_BYTES = 2 * 2**20
"""For a request without `max_count`. Each reply starts with small chunks, which cost several round trips."""
MAX_LISTED_SESSIONS = 3 * (MAX_UNFINISHED_SESSIONS + MAX_FORKED_SESSIONS)
"""Per organizer, in an inventory."""


class CatchUp:
    def __init__(
        self,
        services: Services,
        registry: Registry,
        uploader: Uploader,
        downloader: Downloader,
        on_announcement: Callable[[Announcement, SessionSpec], SessionRecord],
        chain: ChainView,
        publisher: InventoryPublisher,
        on_deadline_report: Callable[[], None],
    ) -> None:
        self._roster = services.roster
        self._neighbors = services.neighbors
        self._host = services.host
        self._lineage = services.lineage
        self._failure_detector = services.failure_detector
        self._uploader = uploader
        self._downloader = downloader
        self._registry = registry
        self._deltas = AnnouncementDeltas(registry, services.roster.organizers)
        self._on_announcement = on_announcement
        self._chain = chain
        self._publisher = publisher
        self._on_deadline_report = on_deadline_report
        self.peer_inventories: dict[int, Inventory] = {}
        """The latest inventory of each neighbor that has sent one since this process started."""
        self._timers: RequestTimers[int] = RequestTimers(services.clock, self.fetch_announcements)
        """By organizer."""
        self._source_counts: Counter[int] = Counter()
        self._rejected_ids: set[bytes] = set()
        """The sessions that neighbors list, and whose organizer's limit of forks has kept them out."""
        self._unsent_closes: set[tuple[int, Close]] = set()
        """Those that await a commit, each with its receiver."""

    @property
    def is_fetching(self) -> bool:
        return bool(self._timers or self._registry.skipped)

    def has_all_announcements(self, organizer: int) -> bool:
        """Return whether most neighbors have reported, and at most F of them have more announcements.

        Those that a cheating organizer has signed past its limit are needed only once a slot consumes them.
        """
        if len(self.peer_inventories) <= 2 * FAULT_BOUND:
            return False
        return len(self._list_peers_ahead(organizer)) <= FAULT_BOUND or (
            not self._lacks_consumed_sequence(organizer)
            and self._registry.is_filled_by_pending(organizer, self._chain.list_consumed_sequences(organizer))
        )

    def lacks_reported_announcement(self, organizer: int) -> bool:
        """Return whether any neighbor has reported more announcements of `organizer`."""
        return bool(self._list_peers_ahead(organizer))

    def predates_upgrade(self, session_id: bytes) -> bool:
        """Return whether F + 1 neighbors, of which one is honest, take inputs for the outdated session."""
        inventories = self.peer_inventories.values()
        count = sum(
            session_id in item.open_ids and session_id not in item.outdated_ids for item in inventories
        )
        return count > FAULT_BOUND

    def has_all_decisions(self, head_number: int) -> bool:
        """Return whether at most F neighbors have reported a later head than `head_number`."""
        numbers = (max(item.slot_numbers, default=0) for item in self.peer_inventories.values())
        return sum(number > head_number for number in numbers) <= FAULT_BOUND

    def has_peer_caught_up(self, peer: int) -> bool:
        """Return whether the latest inventory of `peer` lacks no announcement and no outcome."""
        inventory = self.peer_inventories.get(peer)
        return (
            inventory is not None
            and Counter(inventory.announcement_counts) >= Counter(self._registry.announcement_counts)
            and not any(map(self._registry.is_finished, inventory.open_ids + inventory.closed_ids))
        )

    def handle_round(self) -> None:
        if self._rejected_ids:
            id_lists = (
                item.open_ids + item.closed_ids + item.forked_ids for item in self.peer_inventories.values()
            )
            self._rejected_ids &= set[bytes]().union(*id_lists)

    def handle_inventory(self, peer: int, frame: Inventory) -> None:
        organizers, session_ids = self._roster.organizers, frame.open_ids + frame.closed_ids
        lists = (session_ids, frame.slot_numbers, frame.due_ids, frame.half_opened_ids, frame.set_back_ids)
        if (
            peer not in self._neighbors
            or not organizers.issuperset(frame.announcement_counts)
            or max(map(len, lists)) > MAX_LISTED_SESSIONS * len(organizers)
            or len(frame.forked_ids) > MAX_FORKED_SESSIONS * len(organizers)
        ):
            raise ProtocolViolationError("inventory from a non-neighbor or past the limits")
        earlier_frame, self.peer_inventories[peer] = self.peer_inventories.get(peer, frame), frame
        if frame.due_ids or earlier_frame.due_ids:
            self._on_deadline_report()
        if frame.half_opened_ids or frame.forked_ids:
            self._adopt_attested_flags()
        other_ids = list(filterfalse(self._registry.unfinished.__contains__, session_ids))
        consensus_ids = self._chain.list_offered_decisions(frame.slot_numbers, set(session_ids))
        for result_id in (*consensus_ids, *filter(self._registry.is_finished, other_ids)):
            self._host.send_frame(peer, encode(Finished(result_id)))
        self._send_closes(peer, frame)
        if not all(map(self._registry.get_record, set(other_ids).intersection(frame.closed_ids))):
            self._publisher.interrupt_grouping()
        for organizer, count in frame.announcement_counts.items():
            if count > self._registry.announcement_counts.get(organizer, 0):
                self.fetch_announcements(organizer)
        self._fetch_forks(peer, [*(() if self._is_peer_ahead(peer) else other_ids), *frame.forked_ids])

    def handle_announcement_request(self, peer: int, frame: AnnouncementRequest) -> None:
        count = self._registry.announcement_counts.get(frame.organizer, 0)
        build_reply = partial(self._build_announcement_reply, peer, frame, count)
        self._uploader.queue_reply(peer, frame, build_reply, awaits_commit=True)

    def handle_fork_request(self, peer: int, frame: ForkRequest) -> None:
        record = self._registry.get_record(frame.session_id)
        build_reply = partial(self._build_fork_reply, record)
        self._uploader.queue_reply(peer, frame, build_reply, awaits_commit=record is not None)

    def handle_announcement_reply(self, peer: int, frame: AnnouncementReply) -> None:
        advanced_organizers, missing_ids, violation = set(), self._chain.list_missing_sessions(), None
        for announcement in self._deltas.decode_announcements(frame.announcements):
            if (organizer := announcement.organizer) not in self._roster.organizers:
                raise ProtocolViolationError(
                    f"an announcement names member {organizer}, which is no organizer"
                )
            if self._is_barred(organizer):
                continue
            if self._registry.can_add(announcement, missing_ids, self._lacks_consumed_sequence(organizer)):
                violation = self._add_announcement(announcement) or violation
                for max_count in (None, MAX_UNFINISHED_SESSIONS):
                    request = AnnouncementRequest(organizer, announcement.sequence, max_count)
                    self._downloader.cancel_request(request)
                advanced_organizers.add(organizer)
            elif not self._registry.is_below_fork_limit(organizer):
                self._rejected_ids.add(announcement.compute_session_id(self._roster))
        for organizer in advanced_organizers:
            self._timers.cancel_timer(organizer)
            self.fetch_announcements(organizer)
        if violation is not None:
            raise violation

    def fetch_announcements(self, organizer: int) -> None:
        """Ask the next live neighbor that is ahead."""
        states = self._failure_detector.peers
        sources = [peer for peer in self._list_peers_ahead(organizer) if not states[peer].is_down]
        if (
            sources
            and organizer not in self._timers
            and not self._is_barred(organizer)
            and self._registry.is_below_session_limit(
                organizer,
                self._lacks_consumed_sequence(organizer) or bool(self._chain.list_missing_sessions()),
            )
        ):
            self._source_counts[organizer] += 1
            # Near the organizer's limit, most of a large reply would be discarded and fetched again.
            is_near_limit = self._registry.count_free_sessions(organizer) < MAX_UNFINISHED_SESSIONS // 4
            sequence = self._registry.announcement_counts.get(organizer, 0)
            is_counted = is_near_limit or organizer in self._deltas.organizers_without_base
            request = AnnouncementRequest(
                organizer, sequence, MAX_UNFINISHED_SESSIONS if is_counted else None
            )
            self._downloader.send_request(sources[self._source_counts[organizer] % len(sources)], request)
            self._timers.start_timer(organizer)

    def _build_announcement_reply(
        self, peer: int, request: AnnouncementRequest, durable_count: int
    ) -> AnnouncementReply:
        announcements: list[bytes] = []
        max_bytes = UNCOUNTED_BATCH_BYTES if request.max_count is None else ANNOUNCEMENT_BATCH_BYTES
        max_count = MAX_UNFINISHED_SESSIONS if request.max_count is None else request.max_count
        sequences = range(max(request.first_sequence, 0), durable_count)[:max_count]
        for sequence in sequences:
            if self._registry.skipped.find_range(request.organizer, sequence):
                break
            announcements.append(self._registry.read_encoded_announcement(request.organizer, sequence))
            if sum(map(len, announcements)) >= max_bytes:
                break
        if request.max_count is not None:
            return AnnouncementReply(tuple(announcements))
        charge_bytes = partial(self._uploader.charge_peer, peer)
        compress = partial(self._deltas.compress_announcement, charge_bytes, request.organizer)
        return AnnouncementReply(tuple(map(compress, sequences, announcements)))

    def _build_fork_reply(self, record: SessionRecord | None) -> AnnouncementReply | None:
        return AnnouncementReply((encode(self._registry.read_announcement(record)),)) if record else None

    def _add_announcement(self, announcement: Announcement) -> InvalidSpecError | None:
        """Return the error if `announcement` has only taken its sequence number."""
        organizer, sequence = announcement.organizer, announcement.sequence
        try:
            spec = verify_announcement(self._roster, announcement)
        except InvalidSpecError as error:
            if sequence != self._registry.announcement_counts.get(organizer, 0):
                raise
            self._registry.add_invalid_announcement(announcement)
            self._publisher.publish_inventory()
            return error
        self._downloader.cancel_request(ForkRequest(self._on_announcement(announcement, spec).session_id))
        return None

    def _adopt_attested_flags(self) -> None:
        """Believe F + 1 neighbors, of which one is honest, despite a lost disk."""
        inventories = self.peer_inventories.values()
        for session_id in _list_attested(item.half_opened_ids for item in inventories):
            self._registry.mark_half_opened(session_id)
        # A majority lists at most twice MAX_FORKED_SESSIONS, so the inventory stays within its limit.
        fork_lists = (item.forked_ids for item in inventories)
        self._registry.attested_ids.update(_list_attested(fork_lists, len(self._neighbors) // 2 + 1))

    def _send_closes(self, peer: int, inventory: Inventory) -> None:
        """Send the closes that `peer` lacks, and its sessions' cancellations, once they are durable."""
        unfinished = self._registry.unfinished
        closes = (unfinished[key].signed_close for key in inventory.open_ids if key in unfinished)
        session_ids = inventory.open_ids + inventory.closed_ids
        cancellations = (unfinished[key].signed_cancellation for key in session_ids if key in unfinished)
        for frame in filter(None, (*closes, *cancellations)):
            if (peer, frame) not in self._unsent_closes:
                self._unsent_closes.add((peer, frame))
                self._host.call_when_durable(partial(self._send_close, peer, frame))

    def _send_close(self, peer: int, close: Close) -> None:
        self._unsent_closes.remove((peer, close))
        self._host.send_frame(peer, encode(close))

    def _is_barred(self, organizer: int) -> bool:
        """Return whether the chain has retired, and only expelled members have the organizer's sessions.

        A member that returns can take one before it learns of the expulsion, and only a slot ends it there.
        After a gap, a single member may return with a session that the others have forgotten.
        """
        lineage, version = self._lineage, self._roster.version
        if not lineage.is_retired(version) or lineage.chains[version].has_gap:
            return False
        names = {item.name for item in lineage.latest.members + lineage.latest.draft.suspended}
        sources = self._list_peers_ahead(organizer)
        return (
            names.isdisjoint(self._roster.members[member].name for member in (organizer, *sources))
            and len(sources) <= FAULT_BOUND
            and not (self._lacks_consumed_sequence(organizer) or self._chain.list_missing_sessions())
        )

    def _lacks_consumed_sequence(self, organizer: int) -> bool:
        count = self._registry.announcement_counts.get(organizer, 0)
        return any(item.stop > count for item in self._chain.list_consumed_sequences(organizer))

    def _list_peers_ahead(self, organizer: int) -> list[int]:
        own_count = self._registry.announcement_counts.get(organizer, 0)
        inventories = self.peer_inventories.items()
        return [peer for peer, item in inventories if item.announcement_counts.get(organizer, 0) > own_count]

    def _is_peer_ahead(self, peer: int) -> bool:
        """A member may never catch up on an organizer at its limit of forks, so that one does not count."""
        registry = self._registry
        return any(
            count > registry.announcement_counts.get(key, 0) and registry.is_below_fork_limit(key)
            for key, count in self.peer_inventories[peer].announcement_counts.items()
        )

    def _fetch_forks(self, peer: int, session_ids: list[bytes]) -> None:
        """Request each unknown session that may be admitted. The next inventory is the retry."""
        registry = self._registry
        rejected_ids = self._rejected_ids and self._rejected_ids.difference(
            registry.attested_ids, self._chain.list_missing_sessions()
        )
        ignored_ids = rejected_ids | registry.collect_invalid_ids() if session_ids else set()
        for session_id in filterfalse(ignored_ids.__contains__, session_ids):
            if registry.get_record(session_id) is None:
                self._downloader.send_request(peer, ForkRequest(session_id))


def _list_attested(id_lists: Iterable[tuple[bytes, ...]], min_count: int = FAULT_BOUND + 1) -> list[bytes]:
    counts = Counter(session_id for session_ids in id_lists for session_id in dict.fromkeys(session_ids))
    return [session_id for session_id, count in counts.items() if count >= min_count]
