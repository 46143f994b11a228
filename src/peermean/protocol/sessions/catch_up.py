"""Spreads announcements, closes, decisions and outcomes, also to a member that was away or lost its disk.

Neighbors exchange inventories when one changes, when a link returns, and periodically. A member requests the
announcements that it lacks, in order, and then the outcome of each session that a peer reports as finished.
Everything fetched is verified, and a request that goes unanswered moves to another peer. A member that is
far behind skips the old announcements at first; see `backfill`.

A signed announcement with an invalid specification is no session. It spreads like any other and takes its
sequence number, so that the organizer's later ones follow.

Two announcements with one sequence number, a fork, are two sessions. A member notices a fork when a neighbor
that is not ahead lists an unknown session. From then on its inventory lists both, so that everyone gets both.
Members can disagree for good on an organizer at its limit of forks, so no proposer names its sessions.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from functools import partial
from itertools import filterfalse, product
from typing import Protocol, TypeVar

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.frames import (
    AnnouncementReply,
    AnnouncementRequest,
    Close,
    Finished,
    ForkRequest,
    Inventory,
    OutcomeReply,
    OutcomeRequest,
    encode,
)
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.core.timeouts import (
    GROUPED_INVENTORY_INTERVAL_SECONDS,
    INVENTORY_INTERVAL_SECONDS,
    QUIET_INTERVAL_FACTOR,
    REQUEST_ROUND_TRIPS,
)
from peermean.protocol.delivery.downloader import Downloader
from peermean.protocol.delivery.uploader import Uploader
from peermean.protocol.services import Services
from peermean.protocol.sessions.announcement import (
    Announcement,
    InvalidSpecError,
    verify_announcement,
)
from peermean.protocol.sessions.announcement_deltas import AnnouncementDeltas
from peermean.protocol.sessions.deadlines import Deadlines
from peermean.protocol.sessions.outcome_store import OutcomeStore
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
MAX_OUTCOME_FETCHES = 8
INVENTORY_BURST_COUNT = 4
MAX_LISTED_SESSIONS = 3 * (MAX_UNFINISHED_SESSIONS + MAX_FORKED_SESSIONS)
"""Per organizer, in an inventory."""

_Key = TypeVar("_Key")


class ChainView(Protocol):
    """What catch-up needs of the chain; see `chain.chain`."""

    def list_slot_numbers(self) -> list[int]: ...

    def list_missing_sessions(self) -> list[bytes]: ...

    def list_consumed_sequences(self, organizer: int) -> list[range]: ...

    def has_unexplained_sequences(self) -> bool: ...

    def list_offered_decisions(
        self, slot_numbers: Collection[int], session_ids: set[bytes]
    ) -> list[bytes]: ...

    def needs_decision(self, consensus_id: bytes) -> bool: ...

    def read_decision(self, consensus_id: bytes) -> bytes | None: ...


class CatchUp:
    def __init__(
        self,
        services: Services,
        registry: Registry,
        outcomes: OutcomeStore,
        uploader: Uploader,
        downloader: Downloader,
        on_announcement: Callable[[Announcement, SessionSpec], SessionRecord],
        chain: ChainView,
        deadlines: Deadlines,
        on_deadline_report: Callable[[], None],
    ) -> None:
        self._roster = services.roster
        self._neighbors = services.neighbors
        host = self._host = services.host
        self._clock = services.clock
        self._failure_detector = services.failure_detector
        self._outcomes = outcomes
        self._uploader = uploader
        self._downloader = downloader
        self._registry = registry
        self._deltas = AnnouncementDeltas(registry, services.roster.organizers)
        self._on_announcement = on_announcement
        self._chain = chain
        self._deadlines = deadlines
        self._on_deadline_report = on_deadline_report
        self._peer_inventories: dict[int, Inventory] = {}
        self._announcement_fetches: dict[int, int] = {}
        self._outcome_fetches: dict[bytes, int] = {}
        """Per organizer and per result, the number of the request that awaits its reply."""
        self._fetch_count = 0
        self._source_counts: Counter[int] = Counter()
        self._outcome_sources: dict[bytes, list[int]] = {}
        self._damaged_ids: list[bytes] = []
        self._rejected_ids: set[bytes] = set()
        """The sessions that neighbors list, and whose organizer's limit of forks has kept them out."""
        self._unsent_closes: set[tuple[int, Close]] = set()
        """Those that await a commit, each with its receiver."""
        self._is_inventory_scheduled = False
        self._inventory_sent_at_seconds = host.get_monotonic_seconds()
        self._inventory_refill_time = -math.inf
        """The monotonic time from which INVENTORY_BURST_COUNT inventories may follow each other at once."""
        self._last_grouped_inventory: bytes | None = None
        """The sent inventory, while the next one waits for GROUPED_INVENTORY_INTERVAL_SECONDS."""

    @property
    def is_fetching(self) -> bool:
        return bool(self._announcement_fetches or self._outcome_fetches or self._registry.skipped)

    @property
    def peer_inventories(self) -> dict[int, Inventory]:
        """The latest inventory of each neighbor that has sent one since this process started."""
        return self._peer_inventories

    def has_all_announcements(self, organizer: int) -> bool:
        """Return whether most neighbors have reported, and at most F of them have more announcements.

        Those that a cheating organizer has signed past its limit are needed only once a slot consumes them.
        """
        if len(self._peer_inventories) <= 2 * FAULT_BOUND:
            return False
        return len(self._list_peers_ahead(organizer)) <= FAULT_BOUND or (
            not self._lacks_consumed_sequence(organizer)
            and self._registry.is_filled_by_pending(organizer, self._chain.list_consumed_sequences(organizer))
        )

    def predates_upgrade(self, session_id: bytes) -> bool:
        """Return whether F + 1 neighbors, of which one is honest, take inputs for the outdated session."""
        inventories = self._peer_inventories.values()
        count = sum(
            session_id in item.open_ids and session_id not in item.outdated_ids for item in inventories
        )
        return count > FAULT_BOUND

    def has_all_decisions(self, head_number: int) -> bool:
        """Return whether at most F neighbors have reported a later head than `head_number`."""
        numbers = (max(item.slot_numbers, default=0) for item in self._peer_inventories.values())
        return sum(number > head_number for number in numbers) <= FAULT_BOUND

    def has_peer_caught_up(self, peer: int) -> bool:
        """Return whether the latest inventory of `peer` lacks no announcement and no outcome."""
        inventory = self._peer_inventories.get(peer)
        return (
            inventory is not None
            and Counter(inventory.announcement_counts) >= Counter(self._registry.announcement_counts)
            and not any(map(self._registry.is_finished, inventory.open_ids + inventory.closed_ids))
        )

    def handle_round(self) -> None:
        self._uploader.handle_round()
        self._downloader.handle_round()
        self.cancel_obsolete_fetches()
        if self._rejected_ids:
            id_lists = (
                item.open_ids + item.closed_ids + item.forked_ids for item in self._peer_inventories.values()
            )
            self._rejected_ids &= set[bytes]().union(*id_lists)
        interval_seconds = INVENTORY_INTERVAL_SECONDS * (QUIET_INTERVAL_FACTOR if self._clock.is_quiet else 1)
        if self._host.get_monotonic_seconds() - self._inventory_sent_at_seconds > interval_seconds:
            self.publish_inventory()

    def handle_link_loss(self, peer: int) -> None:
        self._uploader.handle_link_loss(peer)
        self._downloader.handle_link_loss(peer)

    def cancel_obsolete_fetches(self) -> None:
        for result_id in list(filterfalse(self._registry.unfinished.__contains__, self._outcome_sources)):
            if not self._chain.needs_decision(result_id) and result_id not in self._damaged_ids:
                self._cancel_outcome_fetch(result_id)

    def fetch_damaged_outcomes(self) -> None:
        self._damaged_ids = self._outcomes.list_lost_ids()[:MAX_OUTCOME_FETCHES]
        for session_id, neighbor in product(self._damaged_ids, self._neighbors):
            self.add_source(neighbor, session_id, is_running=False)

    def publish_inventory(self) -> None:
        """Send the inventory to every neighbor, once what it lists is durable."""
        if not self._is_inventory_scheduled:
            self._is_inventory_scheduled = True
            self._host.call_when_durable(partial(self._send_inventories, self._encode_inventory()))

    def interrupt_grouping(self) -> None:
        """Let announcements spread at once, because a close is waiting for one."""
        self._inventory_refill_time = -math.inf
        self._end_inventory_delay(self._last_grouped_inventory)

    def send_inventory(self, peer: int) -> None:
        self._host.call_when_durable(partial(self._host.send_frame, peer, self._encode_inventory()))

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
        earlier_frame, self._peer_inventories[peer] = self._peer_inventories.get(peer, frame), frame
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
            self.interrupt_grouping()
        for organizer, count in frame.announcement_counts.items():
            if count > self._registry.announcement_counts.get(organizer, 0):
                self._fetch_announcements(organizer)
        self._fetch_forks(peer, [*(() if self._is_peer_ahead(peer) else other_ids), *frame.forked_ids])

    def handle_announcement_request(self, peer: int, frame: AnnouncementRequest) -> None:
        count = self._registry.announcement_counts.get(frame.organizer, 0)
        build_reply = partial(self._build_announcement_reply, frame, count)
        self._uploader.queue_reply(peer, frame, build_reply, awaits_commit=True)

    def handle_fork_request(self, peer: int, frame: ForkRequest) -> None:
        record = self._registry.get_record(frame.session_id)
        build_reply = partial(self._build_fork_reply, record)
        self._uploader.queue_reply(peer, frame, build_reply, awaits_commit=record is not None)

    def handle_announcement_reply(self, peer: int, frame: AnnouncementReply) -> None:
        advanced_organizers, missing_ids, violation = set(), self._chain.list_missing_sessions(), None
        for announcement in self._deltas.decode_announcements(frame.announcements):
            organizer = announcement.organizer
            if self._registry.can_add(announcement, missing_ids, self._lacks_consumed_sequence(organizer)):
                violation = self._add_announcement(announcement) or violation
                for max_count in (None, MAX_UNFINISHED_SESSIONS):
                    request = AnnouncementRequest(organizer, announcement.sequence, max_count)
                    self._downloader.cancel_request(request)
                advanced_organizers.add(organizer)
            elif not self._registry.is_below_fork_limit(organizer):
                self._rejected_ids.add(announcement.compute_session_id(self._roster))
        for organizer in advanced_organizers:
            self._announcement_fetches.pop(organizer, None)
            self._fetch_announcements(organizer)
        if violation is not None:
            raise violation

    def add_source(self, peer: int, result_id: bytes, is_running: bool) -> None:
        """Note that `peer` serves a result that this member lacks."""
        sources = self._outcome_sources.setdefault(result_id, [])
        if peer not in sources:
            sources.append(peer)
        if not is_running:
            self._fetch_outcomes()
        elif result_id not in self._outcome_fetches:
            self._track_request(self._outcome_fetches, result_id, self._retry_outcome)

    def handle_outcome_request(self, peer: int, frame: OutcomeRequest) -> None:
        self._uploader.queue_reply(peer, frame, partial(self._build_outcome_reply, frame.result_id))

    def accept_reply(self, peer: int, result_id: bytes) -> bool:
        """Return whether the outcome is worth verifying. Each `Finished` admits one reply."""
        sources = self._outcome_sources.get(result_id, [])
        if peer not in sources:
            return False
        sources.remove(peer)
        return True

    def request_next_source(self, result_id: bytes) -> None:
        self._outcome_fetches.pop(result_id, None)
        self._fetch_outcomes()

    def handle_session_finished(self, session_id: bytes, organizer: int) -> None:
        self._cancel_outcome_fetch(session_id)
        self._fetch_announcements(organizer)

    def _build_outcome_reply(self, result_id: bytes) -> OutcomeReply | None:
        outcome = self._chain.read_decision(result_id) or self._outcomes.read_outcome(result_id)
        return None if outcome is None else OutcomeReply(result_id, outcome)

    def _build_announcement_reply(
        self, request: AnnouncementRequest, durable_count: int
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
        compress = partial(self._deltas.compress_announcement, request.organizer)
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
            self.publish_inventory()
            return error
        self._downloader.cancel_request(ForkRequest(self._on_announcement(announcement, spec).session_id))
        return None

    def _cancel_outcome_fetch(self, result_id: bytes) -> None:
        self._downloader.cancel_request(OutcomeRequest(result_id))
        self._outcome_sources.pop(result_id, None)
        self._outcome_fetches.pop(result_id, None)
        self._fetch_outcomes()

    def _adopt_attested_flags(self) -> None:
        """Believe F + 1 neighbors, of which one is honest, despite a lost disk."""
        inventories = self._peer_inventories.values()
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

    def _encode_inventory(self) -> bytes:
        registry = self._registry
        open_ids = tuple(key for key, record in registry.unfinished.items() if record.signed_close is None)
        closed_ids = tuple(
            key for key, record in registry.unfinished.items() if record.signed_close is not None
        )
        half_opened_ids = tuple(key for key, record in registry.unfinished.items() if record.is_half_opened)
        slot_numbers, forked_ids = tuple(self._chain.list_slot_numbers()), tuple(registry.forked_ids)
        return encode(
            Inventory(
                registry.announcement_counts,
                open_ids,
                closed_ids,
                slot_numbers,
                forked_ids,
                self._deadlines.list_due_ids(),
                half_opened_ids,
                tuple(key for key in open_ids if registry.unfinished[key].is_outdated),
                self._deadlines.list_set_back_ids(),
            )
        )

    def _send_inventories(self, frame: bytes) -> None:
        now_seconds = self._inventory_sent_at_seconds = self._host.get_monotonic_seconds()
        for neighbor in self._neighbors:
            if not self._failure_detector.peers[neighbor].is_down:
                self._host.send_frame(neighbor, frame)
        interval_seconds = GROUPED_INVENTORY_INTERVAL_SECONDS
        self._inventory_refill_time = max(self._inventory_refill_time, now_seconds) + interval_seconds
        delay_seconds = self._inventory_refill_time - now_seconds - INVENTORY_BURST_COUNT * interval_seconds
        if delay_seconds > 0:
            self._last_grouped_inventory = frame
            self._host.call_later(delay_seconds, partial(self._end_inventory_delay, frame))
        else:
            self._publish_if_changed(frame)

    def _end_inventory_delay(self, sent_frame: bytes | None) -> None:
        if sent_frame is not None and sent_frame is self._last_grouped_inventory:
            self._last_grouped_inventory = None
            self._publish_if_changed(sent_frame)

    def _publish_if_changed(self, sent_frame: bytes) -> None:
        self._is_inventory_scheduled = False
        if sent_frame != self._encode_inventory():
            self.publish_inventory()

    def _fetch_announcements(self, organizer: int) -> None:
        """Ask the next live neighbor that is ahead."""
        states = self._failure_detector.peers
        sources = [peer for peer in self._list_peers_ahead(organizer) if not states[peer].is_down]
        if (
            sources
            and organizer not in self._announcement_fetches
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
            self._track_request(self._announcement_fetches, organizer, self._fetch_announcements)

    def _lacks_consumed_sequence(self, organizer: int) -> bool:
        count = self._registry.announcement_counts.get(organizer, 0)
        return any(item.stop > count for item in self._chain.list_consumed_sequences(organizer))

    def _list_peers_ahead(self, organizer: int) -> list[int]:
        own_count = self._registry.announcement_counts.get(organizer, 0)
        inventories = self._peer_inventories.items()
        return [peer for peer, item in inventories if item.announcement_counts.get(organizer, 0) > own_count]

    def _is_peer_ahead(self, peer: int) -> bool:
        """A member may never catch up on an organizer at its limit of forks, so that one does not count."""
        registry = self._registry
        return any(
            count > registry.announcement_counts.get(key, 0) and registry.is_below_fork_limit(key)
            for key, count in self._peer_inventories[peer].announcement_counts.items()
        )

    def _fetch_forks(self, peer: int, session_ids: list[bytes]) -> None:
        """Request each unknown session that may be admitted. The next inventory is the retry."""
        registry = self._registry
        rejected_ids = self._rejected_ids and self._rejected_ids.difference(
            registry.attested_ids, self._chain.list_missing_sessions()
        )
        for session_id in filterfalse(rejected_ids.__contains__, session_ids):
            if registry.get_record(session_id) is None and not registry.is_invalid(session_id):
                self._downloader.send_request(peer, ForkRequest(session_id))

    def _fetch_outcomes(self) -> None:
        for session_id, sources in self._outcome_sources.items():
            if len(self._outcome_fetches) >= MAX_OUTCOME_FETCHES:
                return
            if session_id in self._outcome_fetches:
                continue
            source = next(
                (peer for peer in sources if not self._failure_detector.watch_peer(peer).is_down), None
            )
            if source is not None:
                sources.append(sources.pop(sources.index(source)))
                self._downloader.send_request(source, OutcomeRequest(session_id))
                self._track_request(self._outcome_fetches, session_id, self._retry_outcome)

    def _retry_outcome(self, result_id: bytes) -> None:
        """The result moves to the end of the queue, so false claims cannot occupy every fetch."""
        if self._downloader.is_served(OutcomeRequest(result_id)):
            self._track_request(self._outcome_fetches, result_id, self._retry_outcome)
            return
        self._outcome_sources[result_id] = self._outcome_sources.pop(result_id)
        self._fetch_outcomes()

    def _track_request(self, fetches: dict[_Key, int], key: _Key, on_timeout: Callable[[_Key], None]) -> None:
        self._fetch_count += 1
        number = fetches[key] = self._fetch_count

        def handle_timeout() -> None:
            if fetches.get(key) == number:
                del fetches[key]
                on_timeout(key)

        self._clock.call_after_round_trips(REQUEST_ROUND_TRIPS, handle_timeout)


def _list_attested(id_lists: Iterable[tuple[bytes, ...]], min_count: int = FAULT_BOUND + 1) -> list[bytes]:
    counts = Counter(session_id for session_ids in id_lists for session_id in dict.fromkeys(session_ids))
    return [session_id for session_id, count in counts.items() if count >= min_count]
