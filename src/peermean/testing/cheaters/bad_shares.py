"""Deals shares that are off the polynomial to as many holders as it can while still getting a certificate.

In the opening, it corrupts every share that it sends, its own and those that it holds for others.

Defense: holders check their shares against the fingerprints, so F + 1 honest ones hold correct shares.
The opening accepts only shares that match their hash and fingerprint.
"""

from msgspec.structs import replace

from peermean.crypto.field import encode_vector
from peermean.protocol.certificates import RECEIPT_THRESHOLD
from peermean.protocol.contribution.builder import DealingBuilder, Sharing
from peermean.protocol.contribution.dealer import Dealer
from peermean.protocol.contribution.items import INPUT_ITEM
from peermean.protocol.engine import Engine
from peermean.protocol.opening import Opening
from peermean.protocol.opening.messages import DealingShares, VertexShares
from peermean.testing.cheaters._collusion import ColludingContribution, ColludingSession
from peermean.testing.cheaters._vectors import add_offset


class _Builder(DealingBuilder):
    def compute_sharing(self, item: int) -> Sharing:
        sharing = super().compute_sharing(item)
        if item == INPUT_ITEM:
            for point in range(RECEIPT_THRESHOLD + 1, self.scheme.degree + 1):
                sharing.payloads[point] = encode_vector(add_offset(sharing.vectors[point]))
        return sharing


class _Dealer(Dealer):
    builder_class = _Builder


class _Contribution(ColludingContribution):
    dealer_class = _Dealer


class _Opening(Opening):
    def send_shares(self, peer: int, message: VertexShares) -> None:
        super().send_shares(peer, replace(message, dealings=tuple(map(_corrupt_shares, message.dealings))))


def _corrupt_shares(dealing: DealingShares) -> DealingShares:
    shares = tuple(replace(share, payload=share.payload[::-1]) for share in dealing.shares)
    return replace(dealing, shares=shares)


class _Session(ColludingSession):
    contribution_class = _Contribution
    opening_class = _Opening


class CheatingEngine(Engine):
    session_class = _Session
