"""The dataflow of one bundle on one member: which values it requires, computes and publishes."""

from collections.abc import Callable, Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.field import FieldVector, encode_vector, subtract_vectors, sum_vectors
from peermean.crypto.sharing.opening import hash_value
from peermean.crypto.sharing.parameters import READ_QUORUM, ROW_COUNT
from peermean.decoding import ProtocolViolationError
from peermean.membership.shards import LANE_MASK_SHARD_INDEX
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.entry.running_sums import Shares
from peermean.protocol.summation.frames import TOTALS_KEY, Key, Kind, Payload, ValueDigest
from peermean.protocol.summation.lane_stages import (
    BundleStages,
    LaneStages,
    count_totals_bytes,
    decode_totals,
)
from peermean.protocol.summation.neighbor_filter import NeighborFilter
from peermean.protocol.summation.publisher import Publisher
from peermean.protocol.summation.receiver import Receiver, SessionContext
from peermean.protocol.summation.share_collector import ShareCollector, list_push_sources
from peermean.statistics.layout import Layout
from peermean.statistics.vector.component import PassTotals


class SessionSum:
    """It exists only once the manifest of its `sessions` is final."""

    def __init__(
        self,
        context: SessionContext,
        sessions: Sequence[AdmittedSession],
        get_source_positions: Callable[[bytes, Layout], NDArray[np.intp]],
        publisher: Publisher,
        on_totals: Callable[[bytes, PassTotals], None],
    ) -> None:
        self.context = context
        self.session_ids = [session.session_id for session in sessions]
        self.layouts = [session.layout for session in sessions]
        self._sessions = sessions
        self._get_source_positions = get_source_positions
        self._publisher = publisher
        self._on_totals = on_totals
        self._graph = context.topology.graph
        self._is_lane_mask_holder = LANE_MASK_SHARD_INDEX in context.topology.held_shard_indexes
        self._max_payload_bytes = ROW_COUNT * sum(map(count_totals_bytes, self.layouts))
        """Padding makes a region of the aligned vector at most `ROW_COUNT` times as long."""
        self._values: dict[Key, bytes] = {}
        """Those that have passed the filter, or that this member has computed from such values or shares."""
        self._filters: dict[Key, NeighborFilter] = {}
        """One for each required value that is still unknown."""
        self._collectors: dict[Key, ShareCollector] = {}
        """By the key of the shares."""
        self._pending_steps: dict[Key, list[Key]] = {}
        """The Laplacian steps and the unmaskings that this member computes, each with its operands."""
        self._stages: BundleStages | None = None
        self._mask_shares: Shares = {}

    def start(self) -> None:
        context = self.context
        for shard_index in context.topology.held_shard_indexes:
            key = Key(Kind.STATE, block=shard_index)
            if context.exchange.services.own_index in context.get_replicas(key):
                self.require_value(key)  # The pushed shares may precede the first subscription.
        self.require_value(TOTALS_KEY)
        self._require_subscribed_values()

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
        for replica in context.get_replicas(key):
            is_source = context.exchange.services.own_index in list_push_sources(context, key, replica)
            self._publisher.add_default_subscriber(replica, key, needs_payload=is_source)
        self._publisher.publish_shares(key, {index: encode_vector(share) for index, share in shares.items()})

    def set_mask_shares(self, shares: Shares) -> None:
        """`shares` cover all positions of the lane masks' sum. Only those of selected stages ever leave."""
        self._mask_shares = shares
        for stage in range(self.stage + 1):
            self._publish_mask_shares(stage)

    def handle_subscription(self, key: Key) -> None:
        """A holder obtains all values but the states and the masks without being asked."""
        if key.kind is Kind.STATE or (key.kind is Kind.MASKS and key.step <= self.stage):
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
        if key in self._values or key in self._filters or key in self._pending_steps:
            return
        # A holder of the lane-mask shard must derive each stage's positions, and so the totals, anyway.
        # A replica of another shard has the last state, and needs only the masks.
        if key.kind is (Kind.TOTALS if self._is_lane_mask_holder else Kind.UNMASKED):
            self._compute_value(key)
            return
        self._filters[key] = NeighborFilter(
            self.context, key, partial(self._accept_value, key), partial(self._compute_value, key)
        )
        self._filters[key].update_sources()

    def _require_subscribed_values(self) -> None:
        for key in self._publisher.list_subscribed_keys():
            self.handle_subscription(key)

    def _compute_value(self, key: Key) -> None:
        if key == TOTALS_KEY:
            self._stages = BundleStages(
                [
                    LaneStages(
                        layout,
                        self._get_source_positions(session.session_id, layout),
                        session.light_input_count,
                    )
                    for session, layout in zip(self._sessions, self.layouts, strict=True)
                ]
            )
            self.require_value(Key(Kind.UNMASKED))
        elif share_key := _find_share_key(key):
            if self._stages and key.kind is Kind.MASKS:
                length = len(self._stages.positions[key.step])
            else:
                length = sum(map(len, map(self._get_source_positions, self.session_ids, self.layouts)))
            collector = ShareCollector(self.context, share_key, length, partial(self._accept_value, key))
            self._collectors[share_key] = collector
            self.context.exchange.services.counters["summation_decodings"] += 1
            collector.update_sources()
        else:
            if key.kind is Kind.UNMASKED:
                operand_keys = [self._graph.last_state_key, Key(Kind.MASKS, key.step)]
            else:
                operand_keys = self._graph.list_line_states(key)
            self._pending_steps[key] = operand_keys
            for operand_key in operand_keys:
                self.require_value(operand_key)
            self._take_pending_steps()

    def _accept_value(self, key: Key, data: bytes, digest: bytes | None = None) -> None:
        self._values[key] = data
        self._filters.pop(key, None)
        self._pending_steps.pop(key, None)
        if share_key := _find_share_key(key):
            self._collectors.pop(share_key, None)
        self._publisher.publish_value(key, data, digest or hash_value(data))
        if key == TOTALS_KEY:
            for session_id, totals in zip(self.session_ids, decode_totals(self.layouts, data), strict=True):
                self._on_totals(session_id, totals)
        elif key.kind is Kind.UNMASKED:
            self._open_stage(key)
        else:
            self._take_pending_steps()

    def _take_pending_steps(self) -> None:
        """On a line of q vertices, the Laplacian step `q x - L x` is the sum of their states."""
        for key, operand_keys in list(self._pending_steps.items()):
            if key in self._pending_steps and all(map(self._values.__contains__, operand_keys)):
                operands = list(map(self._get_vector, operand_keys))
                if self._stages and key.kind is Kind.UNMASKED:
                    vector = subtract_vectors(operands[0][self._stages.positions[key.step]], operands[1])
                else:
                    vector = sum_vectors(operands)
                self._accept_value(key, encode_vector(vector))

    def _open_stage(self, key: Key) -> None:
        if self._stages is None or TOTALS_KEY in self._values:
            return
        totals = self._stages.open_stage(self._get_vector(key))
        if totals is None:
            self._publish_mask_shares(self.stage)
            self.require_value(Key(Kind.UNMASKED, self.stage))
            self._require_subscribed_values()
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
