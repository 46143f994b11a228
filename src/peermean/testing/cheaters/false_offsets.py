"""As owner, issuer and lane-mask dealer, commits to false shares for as many holders as a certificate allows.

Defense: such a holder gets its offset from the verifiers, proves the fraud, and recovers its share from the
parts that the other holders then disclose. A certified input counts, and later sharings are refused.
"""

from collections.abc import Collection

from peermean.crypto.sharing.dealer import Dealer
from peermean.crypto.sharing.entry import InputDealer, expand_mask
from peermean.crypto.sharing.layout import BatchCircuit
from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD, READ_QUORUM, SHARE_COUNT
from peermean.protocol.entry.context import EntryContext
from peermean.protocol.entry.header import Scope
from peermean.protocol.entry.input_dealing import InputDealing
from peermean.protocol.entry.issuer import Issuer
from peermean.protocol.entry.lane_dealing import LaneDealing
from peermean.protocol.entry.lane_masks import LaneMasks
from peermean.protocol.entry.submitter import Submitter
from peermean.testing.cheaters._collusion import ColludingEntry
from peermean.testing.cheaters._engine import BaseCheater, OptimisticOwnerApi, record_attack
from peermean.testing.cheaters._sharings import FalseOffsetDealer


class _Dealer(FalseOffsetDealer):
    max_false_counts: Collection[int] = (PRIVACY_THRESHOLD, SHARE_COUNT - READ_QUORUM)


class _InputDealer(_Dealer, InputDealer):
    pass


def _deal_again(context: EntryContext, honest: Dealer, batch: BatchCircuit, mask_seed: bytes) -> Dealer:
    record_attack(context.services)
    vector, stream_indexes = expand_mask(mask_seed, batch), honest.commitment.stream_indexes
    return _Dealer(honest.context, batch, vector, stream_indexes, context.generate_seed())


class _Dealing(InputDealing):
    dealer_class = _InputDealer


class _Submitter(Submitter):
    dealing_class = _Dealing


class _Issuer(Issuer):
    def _deal_mask(self, scope: Scope, batch: BatchCircuit) -> tuple[bytes, Dealer]:
        mask_seed, honest = super()._deal_mask(scope, batch)
        return mask_seed, _deal_again(self._context, honest, batch, mask_seed)


class _LaneDealing(LaneDealing):
    def _deal_sharings(self, scope: Scope) -> tuple[Dealer, Dealer]:
        context = self._context
        batch, mask_seed = context.get_batch(scope.session_ids), context.generate_seed()
        packed, unpacked = super()._deal_sharings(scope)
        return _deal_again(context, packed, batch, mask_seed), _deal_again(
            context, unpacked, batch, mask_seed
        )


class _LaneMasks(LaneMasks):
    dealing_class = _LaneDealing


class FalseOffsetEntry(ColludingEntry):
    submitter_class = _Submitter
    issuer_class = _Issuer
    lane_masks_class = _LaneMasks


class CheatingEngine(BaseCheater):
    entry_class = FalseOffsetEntry
    owner_class = OptimisticOwnerApi
