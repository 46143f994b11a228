"""Serves outcomes and decisions, and fetches each missing one from the peers that have reported it.

A *result ID* is a session's ID, or the consensus ID of a slot. The caller verifies the replies.
"""

from functools import partial
from itertools import filterfalse, product

from peermean.protocol.core.frames import (
    OutcomeReply,
    OutcomeRequest,
)
from peermean.protocol.delivery.downloader import Downloader
from peermean.protocol.delivery.request_timers import RequestTimers
from peermean.protocol.delivery.uploader import Uploader
from peermean.protocol.services import Services
from peermean.protocol.sessions.chain_view import ChainView
from peermean.protocol.sessions.outcome_store import OutcomeStore
from peermean.protocol.sessions.registry import (
    Registry,
)

MAX_OUTCOME_FETCHES = 8


class OutcomeExchange:
    def __init__(
        self,
        services: Services,
        registry: Registry,
        outcomes: OutcomeStore,
        uploader: Uploader,
        downloader: Downloader,
        chain: ChainView,
    ) -> None:
        self._neighbors = services.neighbors
        self._failure_detector = services.failure_detector
        self._registry = registry
        self._outcomes = outcomes
        self._uploader = uploader
        self._downloader = downloader
        self._chain = chain
        self._timers: RequestTimers[bytes] = RequestTimers(services.clock, self._handle_timeout)
        self._sources: dict[bytes, list[int]] = {}
        self._damaged_ids: list[bytes] = []

    @property
    def is_fetching(self) -> bool:
        return bool(self._timers)

    def add_source(self, peer: int, result_id: bytes, is_running: bool) -> None:
        """Note that `peer` serves a result that this member lacks."""
        sources = self._sources.setdefault(result_id, [])
        if peer not in sources:
            sources.append(peer)
        if not is_running:
            self._fetch_outcomes()
        elif result_id not in self._timers:
            self._timers.start_timer(result_id)

    def fetch_damaged_outcomes(self) -> None:
        self._damaged_ids = self._outcomes.list_lost_ids()[:MAX_OUTCOME_FETCHES]
        for session_id, neighbor in product(self._damaged_ids, self._neighbors):
            self.add_source(neighbor, session_id, is_running=False)

    def handle_request(self, peer: int, frame: OutcomeRequest) -> None:
        self._uploader.queue_reply(peer, frame, partial(self._build_reply, frame.result_id))

    def accept_reply(self, peer: int, result_id: bytes) -> bool:
        """Return whether the outcome is worth verifying. Each `Finished` admits one reply."""
        sources = self._sources.get(result_id, [])
        if peer not in sources:
            return False
        sources.remove(peer)
        return True

    def request_next_source(self, result_id: bytes) -> None:
        self._timers.cancel_timer(result_id)
        self._fetch_outcomes()

    def cancel_fetch(self, result_id: bytes) -> None:
        self._downloader.cancel_request(OutcomeRequest(result_id))
        self._sources.pop(result_id, None)
        self._timers.cancel_timer(result_id)
        self._fetch_outcomes()

    def cancel_obsolete_fetches(self) -> None:
        for result_id in list(filterfalse(self._registry.unfinished.__contains__, self._sources)):
            if not self._chain.needs_decision(result_id) and result_id not in self._damaged_ids:
                self.cancel_fetch(result_id)

    def _build_reply(self, result_id: bytes) -> OutcomeReply | None:
        outcome = self._chain.read_decision(result_id) or self._outcomes.read_outcome(result_id)
        return None if outcome is None else OutcomeReply(result_id, outcome)

    def _fetch_outcomes(self) -> None:
        for result_id, sources in self._sources.items():
            if len(self._timers) >= MAX_OUTCOME_FETCHES:
                return
            if result_id in self._timers:
                continue
            source = next(
                (peer for peer in sources if not self._failure_detector.watch_peer(peer).is_down), None
            )
            if source is not None:
                sources.append(sources.pop(sources.index(source)))
                self._downloader.send_request(source, OutcomeRequest(result_id))
                self._timers.start_timer(result_id)

    def _handle_timeout(self, result_id: bytes) -> None:
        """The result moves to the end of the queue, so false claims cannot occupy every fetch."""
        if self._downloader.is_served(OutcomeRequest(result_id)):
            self._timers.start_timer(result_id)
            return
        self._sources[result_id] = self._sources.pop(result_id)
        self._fetch_outcomes()
