"""Fetches the summaries of earlier chains that this member cannot derive, or derives late.

It takes one whose digest F + 1 neighbors offer, and then offers it too. So summaries spread from the members
of a chain to every later member, and survive the departure of all that voted in it.
"""

from collections import Counter
from typing import Annotated

import msgspec

from peermean.decoding import ProtocolViolationError
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.core.timeouts import (
    ANSWER_ROUND_TRIPS,
    INVENTORY_INTERVAL_SECONDS,
    LOST_SUMMARY_SECONDS,
)
from peermean.protocol.lineage.summaries import ChainSummary, SummaryRank
from peermean.protocol.services import Services

MAX_QUERIED_VERSIONS = 4096
MAX_REQUESTS_PER_ROUND = 64
"""Per neighbor, in each direction."""


class SummaryQuery(BaseFrame, tag=182, frozen=True):
    versions: Annotated[tuple[int, ...], msgspec.Meta(max_length=MAX_QUERIED_VERSIONS)]


class SummaryOffers(BaseFrame, tag=183, frozen=True):
    """The digest and the rank of each summary whose `last_version` the query names."""

    offers: Annotated[dict[int, tuple[bytes, SummaryRank]], msgspec.Meta(max_length=MAX_QUERIED_VERSIONS)]


class SummaryRequest(BaseFrame, tag=184, frozen=True):
    last_version: int


class SummaryReply(BaseFrame, tag=185, frozen=True):
    summary: ChainSummary


class SummaryExchange(Component):
    def __init__(self, services: Services) -> None:
        super().__init__(services)
        self._lineage = services.lineage
        self.is_awaited = False
        """Whether a closed session waits for a summary. The chain sets it, and each query resets it."""
        self._version = services.roster.version
        self._offers: dict[int, dict[int, tuple[bytes, SummaryRank]]] = {}
        """The latest answer of each neighbor."""
        self._queried_versions: tuple[int, ...] = ()
        self._requested_digests: dict[int, bytes] = {}
        self._lost_versions: set[int] = set()
        """Those of which too few members have a summary. Waiting for it would stop this chain for good."""
        self._is_complete = False
        self._request_counts: Counter[int] = Counter()
        self._query_count = 0
        self._started_at_seconds = self._queried_at_seconds = services.clock.get_seconds()

    @property
    def has_all_summaries(self) -> bool:
        """Whether each earlier version has a summary, or is given up."""
        if not self._is_complete:
            missing_versions = self._lineage.summaries.list_missing_versions(self._version)
            self._is_complete = self._lost_versions.issuperset(missing_versions)
        return self._is_complete

    def get_frame_handlers(self) -> FrameHandlers:
        return {
            SummaryQuery: self._handle_query,
            SummaryOffers: self._handle_offers,
            SummaryRequest: self._handle_request,
            SummaryReply: self._handle_reply,
        }

    def start(self) -> None:
        self._lineage.summaries.load_summaries(self.services.host)
        self._send_query()

    def handle_round(self) -> None:
        self._request_counts.clear()
        clock = self.services.clock
        is_urgent = self.is_awaited or not self.has_all_summaries
        interval_seconds = (
            ANSWER_ROUND_TRIPS * clock.round_trip_seconds if is_urgent else INVENTORY_INTERVAL_SECONDS
        )
        if clock.get_seconds() - self._queried_at_seconds >= interval_seconds:
            self._give_up_lost_versions()
            self._send_query()

    def _send_query(self) -> None:
        store, is_urgent = self._lineage.summaries, self.is_awaited
        self._queried_at_seconds, self.is_awaited = self.services.clock.get_seconds(), False
        self._requested_digests.clear()
        self._query_count += 1
        if is_urgent:
            self._lineage.update_chains()  # It sets `is_awaited` again if the session still waits.
        elif self.has_all_summaries and self._lineage.find_next_chain_version(self._version):
            return
        versions = [key for key, item in store.summaries.items() if key < self._version and not item.is_final]
        versions += reversed(store.list_missing_versions(self._version))
        versions.sort(key=self._lost_versions.__contains__)
        self._queried_versions = tuple(versions[:MAX_QUERIED_VERSIONS])
        if versions:
            self.services.multicast_frame(self.services.neighbors, SummaryQuery(self._queried_versions))

    def _give_up_lost_versions(self) -> None:
        if self.services.clock.get_seconds() - self._started_at_seconds < LOST_SUMMARY_SECONDS:
            return
        missing_versions = set(self._lineage.summaries.list_missing_versions(self._version))
        for version in missing_versions.intersection(self._queried_versions) - self._lost_versions:
            offer_count = sum(version in offers for offers in self._offers.values())
            if offer_count <= FAULT_BOUND and len(self._offers) - offer_count > 2 * FAULT_BOUND:
                self._lost_versions.add(version)
                self.services.counters["lost_chain_summaries"] += 1
                self._lineage.update_chains()

    def _admit_request(self, peer: int) -> bool:
        if peer not in self.services.neighbors:
            raise ProtocolViolationError(f"member {peer} exchanges chain summaries but is not a neighbor")
        self._request_counts[peer] += 1
        return self._request_counts[peer] <= 2 * MAX_REQUESTS_PER_ROUND

    def _find_summary(self, last_version: int) -> ChainSummary | None:
        """A member of this version gets none of a later chain, from which it may have been removed."""
        return self._lineage.summaries.summaries.get(last_version) if last_version < self._version else None

    def _handle_query(self, peer: int, query: SummaryQuery) -> None:
        if self._admit_request(peer):
            summaries = filter(None, map(self._find_summary, query.versions))
            offers = {item.last_version: (item.digest, item.rank) for item in summaries}
            self.services.send_frame(peer, SummaryOffers(offers))

    def _handle_offers(self, peer: int, frame: SummaryOffers) -> None:
        if not self._admit_request(peer):
            return
        self._offers[peer] = frame.offers
        for version in filter(frame.offers.__contains__, self._queried_versions):
            digest, rank = offer = frame.offers[version]
            sources = [source for source, offers in self._offers.items() if offers.get(version) == offer]
            if (
                len(sources) > FAULT_BOUND
                and version not in self._requested_digests
                and len(self._requested_digests) < MAX_REQUESTS_PER_ROUND
                and self._lineage.summaries.is_improvement(version, rank)
            ):
                self._requested_digests[version] = digest
                self.services.send_frame(sources[self._query_count % len(sources)], SummaryRequest(version))

    def _handle_request(self, peer: int, request: SummaryRequest) -> None:
        if self._admit_request(peer) and (summary := self._find_summary(request.last_version)):
            self.services.send_frame(peer, SummaryReply(summary))

    def _handle_reply(self, peer: int, reply: SummaryReply) -> None:
        """A reply that is later than its request's timeout still counts, if F + 1 neighbors offer it."""
        summary = reply.summary
        if not self._admit_request(peer) or summary.last_version >= self._version:
            return
        offered = (offers.get(summary.last_version, (b"",))[0] for offers in self._offers.values())
        if sum(digest == summary.digest for digest in offered) > FAULT_BOUND and (
            self._lineage.summaries.add_summary(self.services.host, summary)
        ):
            self.services.counters["fetched_chain_summaries"] += 1
            self._lineage.update_chains()
