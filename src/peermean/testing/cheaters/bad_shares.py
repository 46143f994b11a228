"""Gives wrong block keys to as many holders as it can while still getting a certificate.

In the opening, it corrupts every seed that it sends, its own and those that it holds for others.

Defense: holders check their seeds against the header's hashes, so an honest one holds each block. The opening
accepts only seeds that match their hash.
"""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from peermean.protocol.core.certificates import ROLE_COUNT
from peermean.protocol.engine.engine import Engine
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.opening.messages import DealingShares, ValueShares
from peermean.protocol.phases.opening.phase import Opening
from peermean.testing.cheaters._collusion import ColludingAssigner, ColludingContribution, ColludingInstance


class _Assigner(ColludingAssigner):
    def send_dealing(self, holder: int, role: int, block_keys: Mapping[int, bytes]) -> None:
        if self._certificate is not None and list(self.roles).index(holder) >= ROLE_COUNT:
            block_keys = {block: key[::-1] for block, key in block_keys.items()}
        super().send_dealing(holder, role, block_keys)


class _Dealer(Dealer):
    assigner_class = _Assigner


class _Contribution(ColludingContribution):
    dealer_class = _Dealer


class _Opening(Opening):
    def send_shares(self, peers: Iterable[int], message: ValueShares) -> None:
        super().send_shares(peers, replace(message, dealings=tuple(map(corrupt_shares, message.dealings))))


def corrupt_shares(dealing: DealingShares) -> DealingShares:
    shares = tuple(replace(share, seed=share.seed[::-1]) for share in dealing.shares)
    return replace(dealing, shares=shares)


class _Instance(ColludingInstance):
    contribution_class = _Contribution
    opening_class = _Opening


class CheatingEngine(Engine):
    instance_class = _Instance
