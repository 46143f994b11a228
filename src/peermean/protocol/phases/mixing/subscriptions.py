"""Who has subscribed to which stream at this member, within per-peer limits.

A member serves its own stream and those of its neighbors, to members at most two hops from the vertex: only
they can need it, for their own state or to recompute a neighbor's.
"""

from collections import defaultdict

from peermean.protocol.core.step import Context, ProtocolViolationError
from peermean.protocol.manifest.mixing_graph import MixingGraph
from peermean.protocol.manifest.mixing_schedule import MAX_ROUND_COUNT
from peermean.protocol.phases.mixing.fetching import NONCE_SIZE
from peermean.protocol.phases.mixing.messages import StallQuery, StreamRequest

MAX_REQUESTS_PER_STREAM = 4
"""How often one peer can make this member send one stream: once, and again after each of its restarts."""


def check_request_size(request: StreamRequest) -> None:
    if len(request.nonce) != NONCE_SIZE:
        raise ProtocolViolationError(f"stream request with a nonce of {len(request.nonce)} bytes")


class Subscriptions:
    def __init__(self, context: Context, graph: MixingGraph) -> None:
        self.first_rounds: defaultdict[int, dict[int, int]] = defaultdict(dict)
        """Per vertex and subscriber: the first round to send."""
        self._context = context
        self._graph = graph
        self._nonces: defaultdict[tuple[int, int], set[bytes]] = defaultdict(set)
        self._answered_queries: set[tuple[int, StallQuery]] = set()

    def add_subscriber(self, peer: int, vertex: int, first_round: int) -> None:
        subscribers = self.first_rounds[vertex]
        subscribers[peer] = min(first_round, subscribers.get(peer, first_round))

    def admit_request(self, peer: int, request: StreamRequest) -> bool:
        """Record the subscription, and return whether the states that are already held must be sent."""
        self._check_access(peer, request.vertex, request.first_round)
        check_request_size(request)
        nonces = self._nonces[peer, request.vertex]
        if request.nonce in nonces or len(nonces) == MAX_REQUESTS_PER_STREAM:
            return False
        nonces.add(request.nonce)
        self.add_subscriber(peer, request.vertex, request.first_round)
        return True

    def admit_query(self, peer: int, query: StallQuery) -> bool:
        """Return whether `query` is new."""
        self._check_access(peer, query.vertex, query.round_index)
        is_new = (peer, query) not in self._answered_queries
        self._answered_queries.add((peer, query))
        return is_new

    def _check_access(self, peer: int, vertex: int, round_index: int) -> None:
        context = self._context
        if vertex != context.own_index and vertex not in self._graph.neighbors[context.own_index]:
            raise ProtocolViolationError(f"member {context.own_index} is no source of vertex {vertex}")
        if not self._graph.is_within_two_hops(peer, vertex):
            raise ProtocolViolationError(f"member {peer} is not within two hops of vertex {vertex}")
        if not 0 <= round_index <= MAX_ROUND_COUNT:
            raise ProtocolViolationError(f"round {round_index} is outside [0, {MAX_ROUND_COUNT}]")
