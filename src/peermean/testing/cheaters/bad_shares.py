"""Deals shares that are off the polynomial to as many holders as it can while still getting a certificate.

In the opening, it corrupts every share that it sends, its own and those that it holds for others. It gives
an auditor no value.

Defense: holders check their shares against the fingerprints, so F + 1 honest ones hold correct shares.
The opening accepts only shares that match their hash and fingerprint.
"""

from collections.abc import Sequence
from typing import cast

from msgspec.structs import replace

from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.dealing.builder import DealingBuilder, Sharing
from peermean.protocol.dealing.items import INPUT_ITEM
from peermean.protocol.engine.engine import Engine
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.opening.messages import DealingShares, VertexShares
from peermean.protocol.phases.opening.phase import Opening
from peermean.statistics.submission import Submission
from peermean.testing.cheaters._collusion import ColludingContribution, ColludingInstance, get_accomplices
from peermean.testing.cheaters._vectors import add_offset_to_payload


class _Builder(DealingBuilder):
    corrupted_points: Sequence[int] = ()

    def compute_sharing(self, item: int) -> Sharing:
        sharing = super().compute_sharing(item)
        if item == INPUT_ITEM:
            for point in self.corrupted_points:
                sharing.payloads[point] = add_offset_to_payload(
                    sharing.payloads[point], self.scheme.layout.length
                )
        return sharing


class _Dealer(Dealer):
    builder_class = _Builder

    def _commit_input(self, builder: DealingBuilder, submissions: Sequence[Submission | None]) -> None:
        accomplices = get_accomplices(self.context)
        honest_points = [
            point for point, peer in enumerate(self.context.neighbors, 1) if peer not in accomplices
        ]
        cast(_Builder, builder).corrupted_points = honest_points[
            max(RECEIPT_THRESHOLD - len(accomplices), 0) :
        ]
        super()._commit_input(builder, submissions)


class _Contribution(ColludingContribution):
    dealer_class = _Dealer


class _Opening(Opening):
    def get_value_proof(self, vertex: int) -> bytes | None:
        return None

    def send_shares(self, peers: Sequence[int], message: VertexShares) -> None:
        super().send_shares(peers, replace(message, dealings=tuple(map(_corrupt_shares, message.dealings))))


def _corrupt_shares(dealing: DealingShares) -> DealingShares:
    shares = tuple(replace(share, payload=share.payload[::-1]) for share in dealing.shares)
    return replace(dealing, shares=shares)


class _Instance(ColludingInstance):
    contribution_class = _Contribution
    opening_class = _Opening


class CheatingEngine(Engine):
    instance_class = _Instance
