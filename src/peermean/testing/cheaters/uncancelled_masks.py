"""As an issuer, shares a larger mask than that of the seed which it gives the owner.

Defense: the verifiers check the range proof against the difference of both sharings, and reject it. The owner
then takes its next issuer.
"""

from peermean.crypto.sharing.dealer import Dealer
from peermean.crypto.sharing.entry import expand_mask
from peermean.crypto.sharing.layout import BatchCircuit
from peermean.protocol.entry.header import Scope
from peermean.protocol.entry.issuer import Issuer
from peermean.testing.cheaters._collusion import ColludingEntry
from peermean.testing.cheaters._engine import BaseCheater, record_attack
from peermean.testing.cheaters._sharings import add_offset


class _Issuer(Issuer):
    def _deal_mask(self, scope: Scope, batch: BatchCircuit) -> tuple[bytes, Dealer]:
        record_attack(self._context.services)
        mask_seed, honest = super()._deal_mask(scope, batch)
        vector, stream_indexes = add_offset(expand_mask(mask_seed, batch)), honest.commitment.stream_indexes
        return mask_seed, Dealer(honest.context, batch, vector, stream_indexes, self._context.generate_seed())


class _Entry(ColludingEntry):
    issuer_class = _Issuer


class CheatingEngine(BaseCheater):
    entry_class = _Entry
