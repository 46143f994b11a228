"""Mixing and the neighbor filter: every vertex obtains the exact sum of the dealers' values.

Each vertex of the `MixingGraph` runs the `recurrence` and sends its state to its neighbors in each round. The
filter discards a state that is malformed, outside the round's public trim band, late, or from a member that
is down or distrusted. Honest states are clipped to the band, so at most F per round are outside it.

Discarding never changes the sum, because the state is replaced. The recurrence is deterministic, so any
neighbor of a vertex can run it too, from the vertex's value and the streams of the vertex's neighbors. It
fetches those streams in the same way, so adjacent failures need no special case. All members try the
neighbors in one order (see `fetching`), so one neighbor recomputes and the others subscribe to it.

In a clustered graph, the value of a vertex is the sum of its cluster. Its neighbors do not learn that in the
opening, so it is sent as round 0. If it is missing, the recomputing member fetches the cluster's values.
Adjacent heads seldom know each other from the earlier phases, so the member between them hints at a failure.

A request never starts a recomputation: the source forwards its own copy of the stream, and recomputes only
if its own filter discards the vertex. A wrong state inside the band is not detected here. The audit rejects
the resulting sum, and `blame` finds the sender.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING

from peermean.crypto.field import FieldVector, sum_vectors
from peermean.protocol.core.step import Context, Handlers, Message, ProtocolViolationError, Step
from peermean.protocol.delivery.early_messages import EarlyMessageBuffer, dispatch_message
from peermean.protocol.liveness.failure_rules import SOURCE_RULE
from peermean.protocol.manifest.mixing_graph import MixingGraph, build_mixing_graph
from peermean.protocol.manifest.mixing_schedule import MAX_ROUND_COUNT
from peermean.protocol.phases.mixing.codec import get_payload_limit
from peermean.protocol.phases.mixing.fetching import StreamFetcher
from peermean.protocol.phases.mixing.messages import (
    FailureHint,
    MixingState,
    StallQuery,
    StallReply,
    StreamRequest,
)
from peermean.protocol.phases.mixing.recurrence import Recurrence
from peermean.protocol.phases.mixing.streams import Stream, list_sources
from peermean.protocol.phases.mixing.subscriptions import Subscriptions, check_request_size
from peermean.protocol.phases.opening.value_fetcher import ValueFetcher, ValueReply

if TYPE_CHECKING:
    from peermean.protocol.manifest.model import Manifest

MAX_EARLY_QUERIES = 64


@dataclass(slots=True)
class _Replica:
    """A run of the recurrence, for this member's vertex or in place of a neighbor."""

    output: Stream
    inputs: list[Stream]
    missing_vertices: set[int]
    """The vertices whose state of `round_index` is needed and not held."""
    round_index: int = 0
    recurrence: Recurrence | None = None


class Mixing(Step):
    manifest: "Manifest"
    graph: MixingGraph
    _fetcher: StreamFetcher
    _subscriptions: Subscriptions
    _value_fetcher: ValueFetcher

    def __init__(
        self,
        context: Context,
        get_value: Callable[[int], FieldVector | None],
        on_result: Callable[[FieldVector], None],
    ) -> None:
        super().__init__(context)
        self.is_started = False
        self.result: FieldVector | None = None
        """The candidate sum. It stays None on a member that is not a vertex."""
        self.streams: dict[int, Stream] = {}
        self.recomputed_vertices: list[int] = []
        self._is_stopped = False
        self._get_value = get_value
        self._on_result = on_result
        self._replicas: dict[int, _Replica] = {}
        self._ready_replicas: list[_Replica] = []
        self._early_messages: EarlyMessageBuffer[Message] = EarlyMessageBuffer(
            MAX_ROUND_COUNT, evicts_oldest=True
        )
        self._early_queries: set[tuple[int, StallQuery]] = set()

    def get_handlers(self) -> Handlers:
        return {
            MixingState: self.handle_state,
            StreamRequest: self.handle_stream_request,
            StallQuery: self.handle_stall_query,
            StallReply: self.handle_stall_reply,
            FailureHint: self.handle_failure_hint,
            ValueReply: self.handle_value_reply,
        }

    def start(self, manifest: "Manifest") -> None:
        context, own_index = self.context, self.context.own_index
        self.manifest = manifest
        graph = self.graph = build_mixing_graph(
            context.roster,
            manifest.dealer_mask,
            context.rotation_seed,
            manifest.schedule.is_clustered,
            manifest.schedule.avoided_members,
        )
        self._fetcher = StreamFetcher(context, graph, self._schedule_recomputation)
        self._subscriptions = Subscriptions(context, graph)
        self._value_fetcher = ValueFetcher(context, manifest, range(1))
        self.is_started = True
        self._fetcher.start_deadlines(manifest.schedule.round_count)
        if graph.vertex_mask[own_index]:
            for neighbor in graph.list_adjacent_vertices(own_index):
                self._subscriptions.add_subscriber(neighbor, own_index, 0 if graph.is_clustered else 1)
            self._start_replica(own_index)
            if graph.is_clustered:
                self._connect_recomputation_sources()
        if graph.is_clustered:
            self._send_failure_hints()
        self._early_messages.replay_messages(
            context, partial(dispatch_message, self.get_handlers()), "mixing message"
        )

    def stop(self) -> None:
        """Free every state, once `result` is certified. Slower members receive the certified sum instead."""
        self._is_stopped = True
        self._fetcher.cancel_fetches()
        self._value_fetcher.cancel_fetches()
        self._replicas.clear()
        self.streams.clear()
        self.context.withdraw(MixingState)

    def handle_value(self, vertex: int) -> None:
        """Continue after `get_value` has started to return the value of `vertex`."""
        if self.is_started and self.graph.is_clustered:
            vertex = self.context.own_index
        if vertex in self.streams:
            self._load_value(self.streams[vertex])
            self._advance_replicas()

    def list_awaited_peers(self) -> list[int]:
        """Return the members whose state or opening blocks a replica. They should be probed if silent."""
        peers = []
        for replica in self._replicas.values():
            for vertex in replica.missing_vertices:
                if replica.round_index == 0 and self._is_opened(vertex):
                    peers += [
                        peer for peer in self.graph.list_cluster(vertex) if self._get_value(peer) is None
                    ]
                elif (source := self._fetcher.get_source(vertex)) is not None:
                    peers.append(source)
        return peers

    def send_state(self, peers: list[int], state: MixingState) -> None:
        self.context.multicast(peers, state)

    def handle_state(self, sender: int, state: MixingState) -> None:
        if not self.is_started:
            self._keep_early_state(sender, state)
            return
        if not self._fetcher.admit_state(state.vertex, sender):
            return
        stream = self.streams[state.vertex]
        if state.round_index in stream.sources or (state.round_index == 0 and self._is_opened(state.vertex)):
            self._fetcher.record_state(stream, sender, state.round_index)
            return
        try:
            stream.add_payload(state.round_index, state.payload, sender)
        except ProtocolViolationError:
            self._fetcher.reject_source(state.vertex, sender)
            raise
        self.context.memory.failure_reports[sender] = state.failed_sources
        self._publish_state(stream, state.round_index)
        if self._ready_replicas:
            self._advance_replicas()

    def handle_stream_request(self, sender: int, request: StreamRequest) -> None:
        if not self.is_started:
            check_request_size(request)
            self._early_messages.add_message(sender, request)
            return
        if not self._subscriptions.admit_request(sender, request) or self._is_stopped:
            return
        if not self.graph.vertex_mask[request.vertex]:
            raise ProtocolViolationError(f"stream request for member {request.vertex}, who is not a dealer")
        stream = self.streams.get(request.vertex)
        if stream is None:
            self._open_stream(request.vertex)
            return
        for round_index in sorted(stream.sources):
            if round_index >= request.first_round:
                self._send_round(stream, round_index, [sender])

    def handle_stall_query(self, sender: int, query: StallQuery) -> None:
        if self.is_started:
            is_new = self._subscriptions.admit_query(sender, query)
        else:  # The graph is not known yet, so the only limit is on the number of replies.
            query_count = sum(peer == sender for peer, _ in self._early_queries)
            is_new = (sender, query) not in self._early_queries and query_count < MAX_EARLY_QUERIES
            if is_new:
                self._early_queries.add((sender, query))
        if is_new:
            self.context.send(sender, StallReply(query.vertex, query.round_index))

    def handle_stall_reply(self, sender: int, reply: StallReply) -> None:
        if self.is_started:
            self._fetcher.handle_stall_reply(sender, reply)

    def handle_failure_hint(self, sender: int, hint: FailureHint) -> None:
        context = self.context
        if sender not in context.neighbors or hint.vertex not in context.roster.neighbors[sender]:
            raise ProtocolViolationError(f"member {sender} is not between this member and {hint.vertex}")
        if not self.is_started:
            self._early_messages.add_message(sender, hint)
        elif self.graph.is_clustered:
            self._fetcher.bypass_vertex(hint.vertex)

    def handle_value_reply(self, sender: int, reply: ValueReply) -> None:
        if self.is_started:
            self._value_fetcher.handle_reply(sender, reply)

    def handle_peer_change(self) -> None:
        if self.is_started:
            self._fetcher.replace_failed_sources()

    def describe_delay(self) -> str | None:
        if not self.is_started:
            return None
        members = self.context.roster.members
        names = [members[vertex].name for vertex in self._fetcher.list_exhausted_vertices()]
        if not names:
            return self._value_fetcher.describe_delay()
        return f"no source serves the mixing states of {', '.join(names)}"

    def _keep_early_state(self, sender: int, state: MixingState) -> None:
        context = self.context
        # Any other state answers a request from before a restart, and is sent again after the new request.
        if sender != state.vertex or context.roster.get_distances(context.own_index)[sender] > 2:
            return
        length = context.layout.length
        size_limit = get_payload_limit(length) if state.round_index else 4 * length
        if not 0 <= state.round_index < MAX_ROUND_COUNT or len(state.payload) > size_limit:
            raise ProtocolViolationError(f"mixing state for round {state.round_index} exceeds the limits")
        self._early_messages.add_message(sender, state)

    def _send_failure_hints(self) -> None:
        context = self.context
        for vertex in context.neighbors:
            heads = [head for head in self.graph.neighbors[vertex] if head in context.neighbors]
            if heads and SOURCE_RULE.is_failed(context, vertex):
                context.multicast(heads, FailureHint(vertex))

    def _connect_recomputation_sources(self) -> None:
        """Probe the members whose states this one would need first. Most have no standing link to it."""
        context, graph = self.context, self.graph
        for vertex in graph.neighbors[context.own_index]:
            if list_sources(context, graph, vertex)[1] == context.own_index:
                for source in graph.neighbors[vertex]:
                    context.is_down(source)

    def _is_opened(self, vertex: int) -> bool:
        """Return whether this member learns the value of `vertex` in the opening."""
        context = self.context
        return vertex == context.own_index or (not self.graph.is_clustered and vertex in context.neighbors)

    def _open_stream(self, vertex: int) -> Stream:
        if vertex in self.streams:
            return self.streams[vertex]
        context, graph = self.context, self.graph
        is_opened = self._is_opened(vertex)
        stream = Stream(vertex, self.manifest.schedule, context.layout.length, 1 if is_opened else 0)
        self.streams[vertex] = stream
        if is_opened:
            self._load_value(stream)
        if vertex != context.own_index:
            is_subscribed = vertex in graph.neighbors[context.own_index] and bool(
                graph.vertex_mask[context.own_index]
            )
            self._fetcher.fetch_stream(stream, list_sources(context, graph, vertex), is_subscribed)
        return stream

    def _load_value(self, stream: Stream) -> None:
        if stream.value is None:
            members = self.graph.list_cluster(stream.vertex)
            values = [value for member in members if (value := self._get_value(member)) is not None]
            if len(values) == len(members):
                self._add_value(stream, values[0] if len(values) == 1 else sum_vectors(values))

    def _add_value(self, stream: Stream, value: FieldVector) -> None:
        if stream.value is None and not self._is_stopped:
            stream.add_value(value, self.context.own_index)
            self._publish_state(stream, 0)

    def _handle_cluster_sum(self, stream: Stream, total: FieldVector) -> None:
        self._add_value(stream, total)
        self._advance_replicas()

    def _schedule_recomputation(self, vertex: int) -> None:
        self.recomputed_vertices.append(vertex)
        self.context.call_soon(partial(self._start_replica, vertex))

    def _start_replica(self, vertex: int) -> None:
        if self._is_stopped:
            return
        inputs = [self._open_stream(neighbor) for neighbor in self.graph.list_adjacent_vertices(vertex)]
        output = self._open_stream(vertex)
        missing_vertices = {stream.vertex for stream in (output, *inputs) if stream.value is None}
        replica = self._replicas[vertex] = _Replica(output, inputs, missing_vertices)
        if not missing_vertices:
            self._ready_replicas.append(replica)
        if output.value is None and not self._is_opened(vertex):
            self._value_fetcher.fetch_sum(
                self.graph.list_cluster(vertex), vertex.__ne__, partial(self._handle_cluster_sum, output)
            )
        self._advance_replicas()

    def _advance_replicas(self) -> None:
        """Run every round whose inputs are held. One replica's output can be another's input."""
        while self._ready_replicas:
            self._advance_replica(self._ready_replicas.pop())

    def _advance_replica(self, replica: _Replica) -> None:
        output, recurrence = replica.output, replica.recurrence
        if recurrence is None:
            assert output.value is not None
            recurrence = replica.recurrence = Recurrence(self.manifest.schedule, output.value)
        recurrence.advance_round([stream.get_codes(replica.round_index) for stream in replica.inputs])
        if recurrence.is_finished:
            self._finish_replica(output.vertex, recurrence)
            return
        round_index = replica.round_index = recurrence.round_index
        replica.missing_vertices = {
            stream.vertex for stream in replica.inputs if round_index not in stream.sources
        }
        if not replica.missing_vertices:
            self._ready_replicas.append(replica)
        if round_index not in output.sources:
            output.add_codes(round_index, recurrence.codes, self.context.own_index)
            self._publish_state(output, round_index)

    def _finish_replica(self, vertex: int, recurrence: Recurrence) -> None:
        del self._replicas[vertex]
        if vertex == self.context.own_index:
            self.result = recurrence.compute_sum(self.graph.vertex_count)
            self._fetcher.renew_distrust()
            self._on_result(self.result)

    def _publish_state(self, stream: Stream, round_index: int) -> None:
        """Pass a state that was just added to `stream` on to the replicas and to its subscribers."""
        for replica in self._replicas.values():
            if replica.round_index == round_index and stream.vertex in replica.missing_vertices:
                replica.missing_vertices.remove(stream.vertex)
                if not replica.missing_vertices:
                    self._ready_replicas.append(replica)
        self._fetcher.record_state(stream, stream.sources[round_index], round_index)
        if subscribers := self._subscriptions.first_rounds.get(stream.vertex):
            peers = [peer for peer, first_round in subscribers.items() if first_round <= round_index]
            if peers:
                self._send_round(stream, round_index, peers)

    def _send_round(self, stream: Stream, round_index: int, peers: list[int]) -> None:
        payload, failed_sources = stream.get_payload(round_index), self._fetcher.list_failed_sources()
        self.send_state(peers, MixingState(stream.vertex, round_index, payload, failed_sources))
