"""Chooses the source of each stream, and replaces one that is down, late, distrusted or invalid.

A member goes through `list_sources` in order. A neighbor of the vertex stops at itself, where it recomputes
the states, so it only ever depends on earlier sources and the dependencies have no cycle. A late source is
not dropped: the first valid state from any subscribed source counts. A wrong timeout therefore costs only
traffic.

Rounds run in lockstep, so one stalled vertex blocks everyone within a few rounds, and a plain timeout would
make all members recompute all neighbors. Two timeouts keep the reaction local:

- A member queries an idle source that owes the earliest missing round, and replaces it quickly only if it
  does not reply. Honest sources reply.
- A reply extends the wait until a deadline that grows with the round. The neighbors of a stalled vertex
  wait for the earliest round, so their deadline comes first, and their recomputation unblocks the others.
  Such replacements happen one at a time, at growing intervals.
- A source that is found to be the only one missing in `MAX_STALLED_ROUNDS` rounds is replaced
  before any deadline. It may only be passing on another's delay, but then its replacement is no faster.

A member learns that a non-neighbor has failed only by asking it and waiting. Every state therefore names the
sources that its sender has bypassed. Whoever bypasses that sender in turn subscribes to them too, since the
report may be stale or false, but does not wait for them.

A source that timed out and then falls behind its replacement is distrusted, so later sessions do not wait.
That does not apply to one that turns out to be paused or overloaded: a stream that is forwarded for one
distrusting neighbor takes an extra hop in every round, and the lockstep passes that delay on to everyone.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from peermean.protocol.core.step import Context
from peermean.protocol.core.timeouts import (
    CHECK_INTERVAL_TICKS,
    CONNECT_TIMEOUT_TICKS,
    FIRST_STATE_TIMEOUT_TICKS,
    REPLACEMENT_INTERVAL_TICKS,
    REPLY_TIMEOUT_TICKS,
    ROUND_DEADLINE_BASE_TICKS,
    ROUND_DEADLINE_STEP_TICKS,
)
from peermean.protocol.liveness.failure_rules import (
    SILENT_SESSION_COUNT,
    SOURCE_REPLACEMENT_RULE,
    SOURCE_RULE,
    STALLED_SESSION_COUNT,
    add_distrusted_members,
    remove_distrusted_member,
)
from peermean.protocol.manifest.mixing_graph import MixingGraph
from peermean.protocol.phases.mixing.messages import MAX_FAILED_SOURCES, StallQuery, StallReply, StreamRequest
from peermean.protocol.phases.mixing.streams import Stream

NONCE_SIZE = 8
DISTRUSTED_LAG_ROUNDS = 3
MAX_STALLED_ROUNDS = 4


@dataclass(slots=True)
class _Wait:
    """One period of waiting for one round's state from one source."""

    source: int
    round_index: int
    is_queried: bool = False
    has_replied: bool = False
    can_expire: bool = False
    """Whether the source has had `REPLACEMENT_INTERVAL_TICKS` since the query."""


@dataclass(slots=True)
class _Fetch:
    stream: Stream
    candidates: list[int]
    accepted_sources: set[int] = field(default_factory=set)
    wait: _Wait | None = None
    """None when this member recomputes the stream, or has subscribed to every source."""
    overdue_sources: dict[int, _Wait] = field(default_factory=dict)
    """The sources that timed out and have sent nothing since."""
    stalled_rounds: set[int] = field(default_factory=set)
    """Those in which a check found that only the current source was missing."""
    lagging_sources: dict[int, int] = field(default_factory=dict)
    """The sources that were replaced for stalled rounds, each with the next round that it owes."""

    def is_pending(self, wait: _Wait) -> bool:
        return self.wait is wait and wait.round_index == self.stream.next_round


class StreamFetcher:
    def __init__(
        self, context: Context, graph: MixingGraph, start_recomputation: Callable[[int], None]
    ) -> None:
        self._context = context
        self._neighbors = graph.neighbors[context.own_index]
        self._first_state_timeout_ticks = 0 if graph.is_clustered else FIRST_STATE_TIMEOUT_TICKS
        """Heads are few and their states long, so a needless query costs nothing in comparison."""
        self._start_recomputation = start_recomputation
        self._nonce = context.generate_random_bytes(NONCE_SIZE)
        self._fetches: dict[int, _Fetch] = {}
        self._bypassed_sources: set[int] = set()
        self._silent_sources: set[int] = set()
        """The sources that this session has distrusted for not replying."""
        self._unheard_neighbors: set[int] = set()
        """The neighbors that owe states and have sent none."""
        self._new_waits: list[tuple[_Fetch, _Wait]] = []
        self._is_check_scheduled = False
        self._last_expired_round = -1
        self._expired_wait_count = 0
        self._is_expiry_suspended = False

    def start_deadlines(self, round_count: int) -> None:
        self._context.call_after_idle_ticks(
            ROUND_DEADLINE_BASE_TICKS, partial(self._schedule_deadlines, round_count)
        )

    def fetch_stream(self, stream: Stream, sources: list[int], is_subscribed: bool) -> None:
        """Start filling `stream`. `is_subscribed` says that the vertex sends its states without a request."""
        own_index = self._context.own_index
        candidates = sources[: sources.index(own_index) + 1] if own_index in sources else sources
        fetch = self._fetches[stream.vertex] = _Fetch(stream, candidates)
        if is_subscribed:
            self._unheard_neighbors.add(stream.vertex)
            if stream.vertex not in self._context.memory.distrusted_members:
                fetch.accepted_sources.add(stream.vertex)
        self._replace_source(fetch)
        self._schedule_check()

    def cancel_fetches(self) -> None:
        for fetch in self._fetches.values():
            fetch.wait = None
        self._fetches.clear()

    def get_source(self, vertex: int) -> int | None:
        """Return the member that should send the next state of `vertex`, if there is one."""
        fetch = self._fetches.get(vertex)
        return None if fetch is None or fetch.wait is None else fetch.wait.source

    def admit_state(self, vertex: int, source: int) -> bool:
        """Note that `source` has sent a state of `vertex`, and return whether it is accepted."""
        self._unheard_neighbors.discard(source)
        fetch = self._fetches.get(vertex)
        return fetch is not None and source in fetch.accepted_sources

    def record_state(self, stream: Stream, source: int, round_index: int) -> None:
        """Note that `source`, which may be this member, has supplied a state of `stream`."""
        fetch = self._fetches.get(stream.vertex)
        if fetch is None or not (fetch.overdue_sources or fetch.lagging_sources):
            return
        if source in fetch.lagging_sources:
            fetch.lagging_sources[source] = round_index + 1
        for lagging_source, owed_round in list(fetch.lagging_sources.items()):
            if stream.next_round >= owed_round + DISTRUSTED_LAG_ROUNDS:
                del fetch.lagging_sources[lagging_source]
                if not self._context.is_suspected(lagging_source):
                    add_distrusted_members(self._context, [lagging_source], STALLED_SESSION_COUNT)
        fetch.overdue_sources.pop(source, None)
        for wait in list(fetch.overdue_sources.values()):
            if stream.is_complete or stream.next_round >= wait.round_index + DISTRUSTED_LAG_ROUNDS:
                del fetch.overdue_sources[wait.source]
                self._distrust_source(wait)

    def renew_distrust(self) -> None:
        """Distrust the distrusted and late-opening neighbors that answer probes and have sent no state."""
        memory = self._context.memory
        bypassed = self._unheard_neighbors & (memory.distrusted_members.keys() | memory.late_openers)
        neighbors = [peer for peer in bypassed if not self._context.is_suspected(peer)]
        add_distrusted_members(self._context, neighbors, SILENT_SESSION_COUNT)

    def reject_source(self, vertex: int, source: int) -> None:
        """Accept no further states of `vertex` from `source`."""
        fetch = self._fetches[vertex]
        fetch.accepted_sources.discard(source)
        if source in fetch.candidates:
            fetch.candidates.remove(source)
        if fetch.wait is not None and fetch.wait.source == source:
            self._replace_source(fetch)

    def bypass_vertex(self, vertex: int) -> None:
        """Also subscribe to the next source of `vertex`, if this member waits for the vertex itself."""
        fetch = self._fetches.get(vertex)
        if fetch is not None and fetch.wait is not None and fetch.wait.source == vertex:
            self._replace_source(fetch)

    def handle_stall_reply(self, sender: int, reply: StallReply) -> None:
        fetch = self._fetches.get(reply.vertex)
        if fetch is None:
            return
        wait = fetch.wait
        if wait is not None and (sender, reply.round_index) == (wait.source, wait.round_index):
            wait.has_replied = True
        elif sender in fetch.overdue_sources and not fetch.overdue_sources[sender].has_replied:
            del fetch.overdue_sources[sender]
        if sender in self._silent_sources:
            self._restore_trust(sender)

    def replace_failed_sources(self) -> None:
        """Replace every source that is known to be down or late."""
        for fetch, wait in self._list_waits():
            if SOURCE_REPLACEMENT_RULE.is_failed(self._context, wait.source):
                self._replace_source(fetch)
        for source in list(filter(self._context.is_down, self._silent_sources)):
            self._restore_trust(source)

    def list_failed_sources(self) -> tuple[int, ...]:
        """Return the bypassed sources that this member would still not choose."""
        return tuple(filter(self._is_failed, self._bypassed_sources))[:MAX_FAILED_SOURCES]

    def list_exhausted_vertices(self) -> list[int]:
        """Return the vertices that this member cannot recompute, and for which it has tried every source."""
        return [
            vertex
            for vertex, fetch in self._fetches.items()
            if fetch.wait is None and not fetch.stream.is_complete and vertex not in self._neighbors
        ]

    def _distrust_source(self, wait: _Wait) -> None:
        context, source = self._context, wait.source
        if wait.has_replied:
            add_distrusted_members(context, [source], STALLED_SESSION_COUNT)
        elif not context.is_suspected(source):
            self._silent_sources.add(source)
            add_distrusted_members(context, [source], SILENT_SESSION_COUNT)

    def _restore_trust(self, source: int) -> None:
        self._silent_sources.remove(source)
        remove_distrusted_member(self._context, source, SILENT_SESSION_COUNT)

    def _list_waits(self) -> list[tuple[_Fetch, _Wait]]:
        fetches = self._fetches.values()
        return [(fetch, fetch.wait) for fetch in fetches if fetch.wait and not fetch.stream.is_complete]

    def _is_failed(self, source: int) -> bool:
        return SOURCE_RULE.is_failed(self._context, source)

    def _is_reported_failed(self, source: int) -> bool:
        reports = self._context.memory.failure_reports
        return source not in self._neighbors and any(
            source in reports.get(reporter, ()) for reporter in self._bypassed_sources
        )

    def _choose_source(self, candidates: list[int]) -> int:
        for source in candidates:
            if source == self._context.own_index or not self._is_failed(source):
                return source
            self._bypassed_sources.add(source)
        return candidates[0]

    def _replace_source(self, fetch: _Fetch) -> None:
        context, stream = self._context, fetch.stream
        if fetch.wait is not None:
            self._bypassed_sources.add(fetch.wait.source)
            fetch.wait = None
        fetch.stalled_rounds.clear()
        while fetch.candidates:
            source = self._choose_source(fetch.candidates)
            fetch.candidates.remove(source)
            if source == context.own_index:
                self._start_recomputation(stream.vertex)
                return
            if source not in fetch.accepted_sources:
                fetch.accepted_sources.add(source)
                context.send(source, StreamRequest(stream.vertex, stream.next_round, self._nonce))
            if not (fetch.candidates and self._is_reported_failed(source)):
                self._start_wait(fetch, source)
                return
            self._bypassed_sources.add(source)

    def _start_wait(self, fetch: _Fetch, source: int) -> None:
        fetch.wait = _Wait(source, fetch.stream.next_round)
        if not self._new_waits:
            self._context.call_after_ticks(self._first_state_timeout_ticks, self._check_first_states)
        self._new_waits.append((fetch, fetch.wait))

    def _check_first_states(self) -> None:
        """Query the sources that have sent nothing. Unlike the periodic check, this runs under load."""
        for fetch, wait in self._new_waits:
            if fetch.is_pending(wait) and not wait.is_queried:
                self._query_source(fetch, wait)
        self._new_waits.clear()

    def _replace_overdue_source(self, fetch: _Fetch, wait: _Wait) -> None:
        fetch.overdue_sources[wait.source] = wait
        self._replace_source(fetch)

    def _schedule_check(self) -> None:
        if not self._is_check_scheduled:
            self._is_check_scheduled = True
            self._context.call_after_idle_ticks(CHECK_INTERVAL_TICKS, self._check_progress)

    def _check_progress(self) -> None:
        self._is_check_scheduled = False
        self.replace_failed_sources()
        waits = self._list_waits()
        if not waits:
            return
        self._schedule_check()
        earliest_round = min(fetch.stream.next_round for fetch, _ in waits)
        owing_fetches = [fetch for fetch, _ in waits if fetch.stream.next_round == earliest_round]
        if len(owing_fetches) == 1:
            self._record_stalled_round(owing_fetches[0])
        for fetch, wait in self._list_waits():
            if not fetch.is_pending(wait):
                fetch.wait = _Wait(wait.source, fetch.stream.next_round)
            elif not wait.is_queried and wait.round_index == earliest_round:
                self._query_source(fetch, wait)
        self._replace_expired_source()

    def _record_stalled_round(self, fetch: _Fetch) -> None:
        fetch.stalled_rounds.add(fetch.stream.next_round)
        if fetch.wait is not None and len(fetch.stalled_rounds) >= MAX_STALLED_ROUNDS:
            fetch.lagging_sources[fetch.wait.source] = fetch.stream.next_round
            self._replace_source(fetch)

    def _query_source(self, fetch: _Fetch, wait: _Wait) -> None:
        context = self._context
        wait.is_queried = True
        context.send(wait.source, StallQuery(fetch.stream.vertex, wait.round_index))
        tick_count = REPLY_TIMEOUT_TICKS + (0 if wait.source in self._neighbors else CONNECT_TIMEOUT_TICKS)
        context.call_after_ticks(tick_count, partial(self._handle_reply_timeout, fetch, wait))
        context.call_after_idle_ticks(REPLACEMENT_INTERVAL_TICKS, partial(self._allow_expiry, wait))

    def _handle_reply_timeout(self, fetch: _Fetch, wait: _Wait) -> None:
        if fetch.is_pending(wait) and not wait.has_replied:
            self._replace_overdue_source(fetch, wait)

    def _allow_expiry(self, wait: _Wait) -> None:
        wait.can_expire = True

    def _schedule_deadlines(self, round_count: int) -> None:
        self._handle_deadline(0)
        for round_index in range(1, round_count):
            self._context.call_after_idle_ticks(
                ROUND_DEADLINE_STEP_TICKS * round_index, partial(self._handle_deadline, round_index)
            )

    def _handle_deadline(self, round_index: int) -> None:
        self._last_expired_round = max(self._last_expired_round, round_index)
        self._replace_expired_source()

    def _replace_expired_source(self) -> None:
        """Replace one source that owes the earliest missing round, if that round's deadline has passed."""
        waits = self._list_waits()
        earliest_round = min((fetch.stream.next_round for fetch, _ in waits), default=0)
        if self._is_expiry_suspended or earliest_round > self._last_expired_round:
            return
        for fetch, wait in sorted(waits, key=lambda item: len(item[0].accepted_sources)):
            if wait.can_expire and wait.round_index == earliest_round and fetch.is_pending(wait):
                self._replace_overdue_source(fetch, wait)
                self._expired_wait_count += 1
                self._is_expiry_suspended = True
                tick_count = REPLACEMENT_INTERVAL_TICKS * self._expired_wait_count
                self._context.call_after_idle_ticks(tick_count, self._resume_expiry)
                return

    def _resume_expiry(self) -> None:
        self._is_expiry_suspended = False
