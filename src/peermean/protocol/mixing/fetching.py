"""Chooses the source of each stream, and replaces one that is down, late, distrusted or invalid.

A member goes through `list_sources` in order. A neighbor of the vertex stops at itself, where it recomputes
the states, so it only ever depends on earlier sources and the dependencies have no cycle. A late source is
not dropped: the first valid state from any subscribed source counts. A wrong timeout therefore costs only
traffic.

Rounds run in lockstep, so one stalled vertex blocks everyone within a few rounds, and a plain timeout would
make all members recompute all neighbors. Two timeouts keep the reaction local:

- A member queries an idle source, and replaces it quickly only if it does not reply. Honest sources reply.
- A reply excuses the source until a deadline that grows with the round. The neighbors of a stalled vertex
  wait for the earliest round, so their deadline comes first, and their recomputation unblocks the others.
  Such replacements happen one at a time, at growing intervals.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from peermean.protocol.mixing.distrust import STALLER_SESSION_COUNT, add_distrusted_members
from peermean.protocol.mixing.messages import StallQuery, StallReply, StreamRequest
from peermean.protocol.mixing.streams import Stream
from peermean.protocol.step import Context

NONCE_SIZE = 8
QUERY_AFTER_TICKS = 2
REPLY_TIMEOUT_TICKS = 3
CONNECT_TIMEOUT_TICKS = 3
EXCUSE_BASE_TICKS = 16
EXCUSE_TICKS_PER_ROUND = 3
EXCUSE_INTERVAL_TICKS = 8
STALLER_ROUND_COUNT = 3
"""A source whose excuse expired is distrusted if its replacement gets this many rounds ahead of it."""

_CHECK_INTERVAL_TICKS = 0.9  # A timer fires on the first tick after its deadline, so this is every tick.


@dataclass(slots=True)
class _Fetch:
    stream: Stream
    candidates: list[int]
    accepted_sources: set[int] = field(default_factory=set)
    source: int | None = None
    """The source that is being timed. None when this member recomputes, or has subscribed to all."""
    awaited_round: int = -1
    idle_ticks: int = 0
    is_excused: bool = False
    suspected_stallers: dict[int, int] = field(default_factory=dict)
    """Per source whose excuse expired and that has sent nothing since: the round that it owes."""


class StreamFetcher:
    def __init__(self, context: Context, start_recomputation: Callable[[int], None]) -> None:
        self._context = context
        self._start_recomputation = start_recomputation
        self._nonce = context.generate_random_bytes(NONCE_SIZE)
        self._fetches: dict[int, _Fetch] = {}
        self._is_check_scheduled = False
        self._elapsed_ticks = 0
        self._expired_excuse_count = 0
        self._next_expiry_tick = 0

    def fetch_stream(self, stream: Stream, sources: list[int], is_subscribed: bool) -> None:
        """Start filling `stream`. `is_subscribed` says that the vertex sends its states without a request."""
        own_index = self._context.own_index
        candidates = sources[: sources.index(own_index) + 1] if own_index in sources else sources
        fetch = self._fetches[stream.vertex] = _Fetch(stream, candidates)
        if is_subscribed and stream.vertex not in self._context.memory.distrusted_members:
            fetch.accepted_sources.add(stream.vertex)
        self._replace_source(fetch)
        self._schedule_check()

    def is_accepted(self, vertex: int, source: int) -> bool:
        fetch = self._fetches.get(vertex)
        return fetch is not None and source in fetch.accepted_sources

    def record_state(self, stream: Stream, round_index: int, source: int) -> None:
        """Note that `source`, which may be this member, has supplied a state of `stream`."""
        vertex = stream.vertex
        if source == vertex and round_index == stream.last_round:
            self._context.memory.late_members.discard(source)
        fetch = self._fetches.get(vertex)
        if fetch is None or not fetch.suspected_stallers:
            return
        fetch.suspected_stallers.pop(source, None)
        for suspect, owed_round in list(fetch.suspected_stallers.items()):
            if fetch.stream.is_complete or fetch.stream.next_round >= owed_round + STALLER_ROUND_COUNT:
                del fetch.suspected_stallers[suspect]
                add_distrusted_members(self._context, [suspect], STALLER_SESSION_COUNT)

    def reject_source(self, vertex: int, source: int) -> None:
        """Accept no further states of `vertex` from `source`."""
        fetch = self._fetches[vertex]
        fetch.accepted_sources.discard(source)
        if source in fetch.candidates:
            fetch.candidates.remove(source)
        if fetch.source == source:
            self._replace_source(fetch)

    def handle_stall_reply(self, sender: int, reply: StallReply) -> None:
        fetch = self._fetches.get(reply.vertex)
        if fetch is not None and (sender, reply.round_index) == (fetch.source, fetch.awaited_round):
            fetch.is_excused = True

    def replace_failed_sources(self) -> None:
        """Replace every source that is known to be down or late."""
        for fetch in self._list_timed_fetches():
            if fetch.source is not None and not self._is_responsive(fetch.source):
                self._replace_source(fetch)

    def list_exhausted_vertices(self) -> list[int]:
        """Return the vertices that this member cannot recompute, and for which it has tried every source."""
        return [
            vertex
            for vertex, fetch in self._fetches.items()
            if fetch.source is None and not fetch.stream.is_complete and vertex not in self._context.neighbors
        ]

    def _list_timed_fetches(self) -> list[_Fetch]:
        fetches = self._fetches.values()
        return [fetch for fetch in fetches if fetch.source is not None and not fetch.stream.is_complete]

    def _is_responsive(self, source: int) -> bool:
        return source not in self._context.memory.late_members and not self._context.is_down(source)

    def _choose_source(self, candidates: list[int]) -> int | None:
        context = self._context
        for source in candidates:
            if source == context.own_index:
                return source
            if source not in context.memory.distrusted_members and self._is_responsive(source):
                return source
        return candidates[0] if candidates else None

    def _replace_source(self, fetch: _Fetch) -> None:
        stream = fetch.stream
        source = self._choose_source(fetch.candidates)
        fetch.source = None
        self._reset_timeout(fetch)
        if source is None:
            return
        fetch.candidates.remove(source)
        if source == self._context.own_index:
            self._start_recomputation(stream.vertex)
            return
        fetch.source = source
        if source not in fetch.accepted_sources:
            fetch.accepted_sources.add(source)
            self._context.send(source, StreamRequest(stream.vertex, stream.next_round, self._nonce))

    def _reset_timeout(self, fetch: _Fetch) -> None:
        fetch.awaited_round, fetch.idle_ticks, fetch.is_excused = fetch.stream.next_round, 0, False

    def _schedule_check(self) -> None:
        if not self._is_check_scheduled:
            self._is_check_scheduled = True
            self._context.call_after_ticks(_CHECK_INTERVAL_TICKS, self._check_timeouts)

    def _check_timeouts(self) -> None:
        self._is_check_scheduled = False
        self._elapsed_ticks += 1
        self.replace_failed_sources()
        for fetch in self._list_timed_fetches():
            self._check_reply_timeout(fetch)
        timed_fetches = self._list_timed_fetches()
        if timed_fetches:
            self._check_excuse(min(timed_fetches, key=lambda fetch: (fetch.awaited_round, -fetch.idle_ticks)))
            self._schedule_check()

    def _check_reply_timeout(self, fetch: _Fetch) -> None:
        source, vertex = fetch.source, fetch.stream.vertex
        if source is None or fetch.awaited_round != fetch.stream.next_round:
            self._reset_timeout(fetch)
            return
        fetch.idle_ticks += 1
        is_neighbor = source in self._context.neighbors
        timeout_ticks = (
            QUERY_AFTER_TICKS + REPLY_TIMEOUT_TICKS + (0 if is_neighbor else CONNECT_TIMEOUT_TICKS)
        )
        if fetch.idle_ticks == QUERY_AFTER_TICKS:
            self._context.send(source, StallQuery(vertex, fetch.awaited_round))
        elif fetch.idle_ticks >= timeout_ticks and not fetch.is_excused:
            if is_neighbor and source == vertex:
                self._context.memory.late_members.add(source)
            self._replace_source(fetch)

    def _check_excuse(self, fetch: _Fetch) -> None:
        deadline_tick = EXCUSE_BASE_TICKS + EXCUSE_TICKS_PER_ROUND * fetch.awaited_round
        if (
            fetch.source is None
            or fetch.idle_ticks < EXCUSE_INTERVAL_TICKS
            or self._elapsed_ticks < max(deadline_tick, self._next_expiry_tick)
        ):
            return
        self._expired_excuse_count += 1
        self._next_expiry_tick = self._elapsed_ticks + EXCUSE_INTERVAL_TICKS * self._expired_excuse_count
        fetch.suspected_stallers[fetch.source] = fetch.awaited_round
        self._replace_source(fetch)
