"""The dataflow of one session on one member: which values it requires, computes and publishes."""

from collections.abc import Callable
from functools import partial

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.field import ELEMENT_SIZE, FieldVector, encode_vector, sum_vectors
from peermean.crypto.sharing.opening import hash_value
from peermean.crypto.sharing.parameters import READ_QUORUM, ROW_COUNT
from peermean.decoding import ProtocolViolationError
from peermean.membership.shards import LANE_MASK_SHARD_INDEX
from peermean.protocol.entry.running_sums import Shares
from peermean.protocol.summation.frames import TOTALS_KEY, Key, Kind, Payload, ValueDigest
from peermean.protocol.summation.lane_stages import LaneStages, count_bitmap_bytes, decode_totals
from peermean.protocol.summation.neighbor_filter import NeighborFilter
from peermean.protocol.summation.publisher import Publisher
from peermean.protocol.summation.receiver import Receiver, SessionContext
from peermean.protocol.summation.share_collector import ShareCollector, list_push_sources
from peermean.statistics.layout import Layout
from peermean.statistics.vector.component import PassTotals


class SessionSum:
    """It exists only once the session's manifest is final."""

    def __init__(
        self,
        context: SessionContext,
        layout: Layout,
        light_input_count: int,
        get_source_positions: Callable[[], NDArray[np.intp]],
        publisher: Publisher,
        on_totals: Callable[[PassTotals], None],
    ) -> None:
        self.context = context
        self._layout = layout
        self._light_input_count = light_input_count
        self._get_source_positions = get_source_positions
        self._publisher = publisher
        self._on_totals = on_totals
        self._graph = context.topology.graph
        self._max_payload_bytes = ELEMENT_SIZE * ROW_COUNT * layout.length + count_bitmap_bytes(layout)
        """Padding makes a region of the aligned vector at most `ROW_COUNT` times as long."""
        self._values: dict[Key, bytes] = {}
        """Those that have passed the filter, or that this member has computed from such values or shares."""
        self._filters: dict[Key, NeighborFilter] = {}
        """One for each required value that is still unknown."""
        self._collectors: dict[Key, ShareCollector] = {}
        """By the key of the shares."""
        self._pending_steps: dict[Key, list[Key]] = {}
        """The Laplacian steps that this member takes, each with the states on its line."""
        self._stages: LaneStages | None = None
        self._mask_shares: Shares = {}

    def start(self) -> None:
        context = self.context
        for shard_index in context.topology.held_shard_indexes:
            key = Key(Kind.STATE, block=shard_index)
            replicas = context.topology.select_shard(key).groups[context.replica_group_index]
            if context.exchange.services.own_index in replicas:
                self.require_value(key)  # The pushed shares may precede the first subscription.
        self.require_value(TOTALS_KEY)
        for key in self._publisher.list_subscribed_keys():
            self.handle_subscription(key)

    @property
    def stage(self) -> int:
        return self._stages.stage if self._stages else 0

    def list_receivers(self) -> list[Receiver]:
        return [*self._filters.values(), *self._collectors.values()]

    def describe_wait(self) -> str | None:
        if TOTALS_KEY in self._values:
            return None
        for key, collector in self._collectors.items():
            subject = f"the sum of shard {key.block}" if key.kind is Kind.SUM_SHARE else "the lane masks"
            share_count = len(collector.decoder.answered_indexes)
            return f"Waiting for {READ_QUORUM} consistent shares of {subject}; {share_count} have arrived."
        return f"Waiting for the totals, which need {READ_QUORUM} shares from the holders of each shard."

    def publish_sum_shares(self, shard_index: int, shares: Shares) -> None:
        """Send `shares` or their digests to the replicas without a subscription, which saves a hop."""
        context, key = self.context, Key(Kind.SUM_SHARE, block=shard_index)
        shard, own_index = context.topology.select_shard(key), context.exchange.services.own_index
        for replica in shard.groups[context.replica_group_index]:
            is_source = own_index in list_push_sources(context, shard, replica)
            self._publisher.add_default_subscriber(replica, key, needs_payload=is_source)
        self._publisher.publish_shares(key, {index: encode_vector(share) for index, share in shares.items()})

    def set_mask_shares(self, shares: Shares) -> None:
        """`shares` cover all positions of the lane masks' sum. Only those of selected stages ever leave."""
        self._mask_shares = shares
        for stage in range(self.stage + 1):
            self._publish_mask_shares(stage)

    def handle_subscription(self, key: Key) -> None:
        """A holder obtains all values but the intermediate states without being asked."""
        if key.kind is Kind.STATE:
            self.require_value(key)

    def add_digest(self, peer: int, item: ValueDigest) -> None:
        if receiver := self._collectors.get(item.key) or self._filters.get(item.key):
            receiver.add_digest(peer, item.digest)

    def add_payload(self, peer: int, payload: Payload) -> None:
        if len(payload.data) > self._max_payload_bytes:
            raise ProtocolViolationError(f"a payload has more than {self._max_payload_bytes} bytes")
        if receiver := self._collectors.get(payload.key) or self._filters.get(payload.key):
            receiver.add_payload(peer, payload)

    def require_value(self, key: Key) -> None:
        if key in self._values or key in self._filters:
            return
        if key == TOTALS_KEY and LANE_MASK_SHARD_INDEX in self.context.topology.held_shard_indexes:
            self._compute_value(key)  # It must derive each stage's positions anyway.
            return
        self._filters[key] = NeighborFilter(
            self.context, key, partial(self._accept_value, key), partial(self._compute_value, key)
        )
        self._filters[key].update_sources()

    def _compute_value(self, key: Key) -> None:
        if key == TOTALS_KEY:
            self._stages = LaneStages(self._layout, self._get_source_positions(), self._light_input_count)
            self.require_value(self._graph.last_state_key)
            self.require_value(Key(Kind.MASKS))
        elif share_key := _find_share_key(key):
            if self._stages and key.kind is Kind.MASKS:
                length = len(self._stages.positions[key.step])
            else:
                length = len(self._get_source_positions())
            collector = ShareCollector(self.context, share_key, length, partial(self._accept_value, key))
            self._collectors[share_key] = collector
            self.context.exchange.services.counters["summation_decodings"] += 1
            collector.update_sources()
        else:
            self._pending_steps[key] = self._graph.list_line_states(key)
            for state_key in self._pending_steps[key]:
                self.require_value(state_key)
            self._take_laplacian_steps()

    def _accept_value(self, key: Key, data: bytes, digest: bytes | None = None) -> None:
        self._values[key] = data
        self._filters.pop(key, None)
        self._pending_steps.pop(key, None)
        if share_key := _find_share_key(key):
            self._collectors.pop(share_key, None)
        self._publisher.publish_value(key, data, digest or hash_value(data))
        if key == TOTALS_KEY:
            self._on_totals(decode_totals(self._layout, data))
        elif key.kind is Kind.MASKS or key == self._graph.last_state_key:
            self._open_stage()
        else:
            self._take_laplacian_steps()

    def _take_laplacian_steps(self) -> None:
        """On a line of q vertices, `q x - L x` is the sum of their states."""
        for key, line in list(self._pending_steps.items()):
            if key in self._pending_steps and all(state_key in self._values for state_key in line):
                self._accept_value(key, encode_vector(sum_vectors(map(self._get_vector, line))))

    def _open_stage(self) -> None:
        keys = self._graph.last_state_key, Key(Kind.MASKS, self.stage)
        if self._stages is None or TOTALS_KEY in self._values or not all(key in self._values for key in keys):
            return
        totals = self._stages.open_stage(*map(self._get_vector, keys))
        if totals is None:
            self._publish_mask_shares(self.stage)
            self.require_value(Key(Kind.MASKS, self.stage))
        else:
            self._accept_value(TOTALS_KEY, totals)

    def _publish_mask_shares(self, stage: int) -> None:
        if self._stages and self._mask_shares:
            positions = self._stages.positions[stage]
            parts = {index: encode_vector(share[positions]) for index, share in self._mask_shares.items()}
            self._publisher.publish_shares(Key(Kind.MASK_SHARE, stage), parts)

    def _get_vector(self, key: Key) -> FieldVector:
        return np.frombuffer(self._values[key], "<u4")


def _find_share_key(key: Key) -> Key | None:
    """Return the key of the shares from which the value `key` is decoded, if it is."""
    if key.kind is Kind.MASKS:
        return Key(Kind.MASK_SHARE, key.step)
    if key.kind is Kind.STATE and key.step == 0:
        return Key(Kind.SUM_SHARE, block=key.block)
    return None
