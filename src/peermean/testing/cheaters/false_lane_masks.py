"""Deals lane masks out of turn, whose two sharings have different vectors. It also biases the opened masks.

Defense: the verifiers compare the fingerprints of both sharings, and further holders deal after a timeout.
The replicas locate false shares, and the filter discards false copies.
"""

from peermean.crypto.sharing.dealer import Dealer
from peermean.crypto.sharing.entry import deal_mask
from peermean.protocol.entry.header import Scope
from peermean.protocol.entry.lane_dealing import LaneDealing
from peermean.protocol.entry.lane_masks import LaneMasks
from peermean.protocol.summation.frames import Kind, Payload
from peermean.testing.cheaters._collusion import ColludingEntry
from peermean.testing.cheaters._engine import record_attack
from peermean.testing.cheaters._summation import BIAS, BiasingCheater


class _Dealing(LaneDealing):
    def _deal_sharings(self, scope: Scope) -> tuple[Dealer, Dealer]:
        context, (packed, unpacked) = self._context, super()._deal_sharings(scope)
        record_attack(context.services)
        batch, stream_indexes = context.get_batch(scope.session_ids), unpacked.commitment.stream_indexes
        return packed, deal_mask(unpacked.context, batch, stream_indexes, context.generate_seed())[1]


class _LaneMasks(LaneMasks):
    dealing_class = _Dealing

    def _is_due(self, session_id: bytes, shard_index: int) -> bool:
        return True


class _Entry(ColludingEntry):
    lane_masks_class = _LaneMasks


class CheatingEngine(BiasingCheater):
    entry_class = _Entry

    def choose_bias(self, peer: int, payload: Payload) -> int:
        return BIAS if payload.key.kind in (Kind.MASK_SHARE, Kind.MASKS) else 0
