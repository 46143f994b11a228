"""The states of one vertex that a member holds, and the order of the members that can supply them."""

from peermean.crypto.field import FieldVector, decode_vector, encode_vector
from peermean.protocol.core.step import Context, ProtocolViolationError
from peermean.protocol.manifest.mixing_graph import MixingGraph
from peermean.protocol.manifest.mixing_schedule import Schedule
from peermean.protocol.phases.mixing.codec import decode_codes, encode_codes
from peermean.protocol.phases.mixing.recurrence import Codes, split_value

MAX_DECODED_STATES = 2
"""Per stream. In lockstep a neighbor is at most one round ahead; only catching up decodes a state twice."""


def list_sources(context: Context, graph: MixingGraph, vertex: int) -> list[int]:
    """Return `vertex`, then its neighbors in this session's order, dealers first. All members agree on it."""
    neighbors = graph.neighbors[vertex]
    offset = (int.from_bytes(context.rotation_seed[:4]) + vertex) % max(1, len(neighbors))
    return [
        vertex,
        *sorted(neighbors[offset:] + neighbors[:offset], key=lambda other: not graph.vertex_mask[other]),
    ]


class Stream:
    """The first valid state of `vertex` for each round, kept compressed for subscribers and for blame."""

    def __init__(self, vertex: int, schedule: Schedule, length: int, first_fetched_round: int) -> None:
        self.vertex = vertex
        self.sources: dict[int, int] = {}
        """Per round that is held: the member that supplied the state."""
        self.next_round = first_fetched_round
        """The first missing round. A member that learns the value in the opening does not fetch round 0."""
        self.last_round = schedule.round_count - 1
        self.value: FieldVector | None = None
        self._schedule = schedule
        self._length = length
        self._payloads: dict[int, bytes] = {}
        self._decoded: dict[int, Codes] = {}
        """Received states until their first use."""

    @property
    def is_complete(self) -> bool:
        return self.next_round > self.last_round

    def add_value(self, value: FieldVector, source: int) -> None:
        self.value = value
        self._mark_held(0, source)

    def add_codes(self, round_index: int, codes: Codes, source: int) -> None:
        self._payloads[round_index] = encode_codes(codes)
        self._mark_held(round_index, source)

    def add_payload(self, round_index: int, payload: bytes, source: int) -> None:
        """Add a received state. ProtocolViolationError if it is malformed or outside the trim band."""
        if not 0 <= round_index <= self.last_round:
            raise ProtocolViolationError(f"mixing state for round {round_index}, which is not scheduled")
        if round_index > 0:
            codes = decode_codes(payload, self._length, self._schedule.bands[round_index])
            if len(self._decoded) < MAX_DECODED_STATES:
                self._decoded[round_index] = codes
            self._payloads[round_index] = payload
            self._mark_held(round_index, source)
            return
        try:
            self.add_value(decode_vector(payload, self._length), source)
        except ValueError as error:
            raise ProtocolViolationError(f"malformed value of member {self.vertex}: {error}") from error

    def get_payload(self, round_index: int) -> bytes:
        if round_index == 0 and self.value is not None:
            return encode_vector(self.value)
        return self._payloads[round_index]

    def get_codes(self, round_index: int) -> Codes:
        if round_index == 0 and self.value is not None:
            return split_value(self.value)
        if round_index in self._decoded:
            return self._decoded.pop(round_index)
        return decode_codes(self._payloads[round_index], self._length, self._schedule.bands[round_index])

    def _mark_held(self, round_index: int, source: int) -> None:
        self.sources[round_index] = source
        while self.next_round in self.sources:
            self.next_round += 1
