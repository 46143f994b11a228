"""Shares its masked input correctly, but commits to the hash of another vector, and later opens that one.

No holder can check the hash of the secret, so the dealing is certified.

Defense: an opened vector must also match its fingerprint, and any F + 1 shares open the true one.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from peermean.protocol.dealing.builder import DealingBuilder, Sharing
from peermean.protocol.dealing.items import INPUT_ITEM
from peermean.protocol.dealing.records import OwnDealing
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.contribution.phase import Contribution
from peermean.protocol.phases.opening.messages import Share, VertexShares
from peermean.protocol.phases.opening.phase import Opening
from peermean.testing.cheaters._vectors import add_offset_to_payload


class _Builder(DealingBuilder):
    def compute_sharing(self, item: int) -> Sharing:
        sharing = super().compute_sharing(item)
        if item == INPUT_ITEM:
            sharing.payloads[0] = add_offset_to_payload(sharing.payloads[0], self.scheme.layout.length)
        return sharing


class _Dealer(Dealer):
    builder_class = _Builder


class _Contribution(Contribution):
    dealer_class = _Dealer


class _Opening(Opening):
    def send_shares(self, peers: Sequence[int], message: VertexShares) -> None:
        context = self.context
        own = self.records.load_record(context.own_index, OwnDealing)
        if own is not None and message.vertex == context.own_index and message.dealings:
            dealing = message.dealings[0]
            false_input = Share(INPUT_ITEM, 0, add_offset_to_payload(own.masked_input, context.layout.length))
            masks = (share for share in dealing.shares if share.item != INPUT_ITEM)
            message = replace(message, dealings=(replace(dealing, shares=(false_input, *masks)),))
        super().send_shares(peers, message)


class _Instance(Instance):
    contribution_class = _Contribution
    opening_class = _Opening


class CheatingEngine(Engine):
    instance_class = _Instance
