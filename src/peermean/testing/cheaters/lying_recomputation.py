"""Drifts, so that its claims are recomputed, and then serves false differences, seeds and lane blocks.

Defense: each of those is checked against a hash in the certified header, and fetched from another holder.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from peermean.protocol.core.step import Message
from peermean.protocol.engine.engine import Engine
from peermean.protocol.phases.lane_opening.messages import BlockShare
from peermean.protocol.phases.opening.messages import ValueShares
from peermean.testing.cheaters._states import BiasContext, BiasedInstance
from peermean.testing.cheaters.bad_shares import corrupt_shares


class _Context(BiasContext):
    def multicast(self, peers: Iterable[int], message: Message) -> None:
        if isinstance(message, BlockShare):
            message = replace(message, elements=bytes(len(message.elements)))
        elif isinstance(message, ValueShares):
            dealings = (
                replace(corrupt_shares(item), difference=item.difference and bytes(len(item.difference)))
                for item in message.dealings
            )
            message = replace(message, dealings=tuple(dealings))
        super().multicast(peers, message)


class _Instance(BiasedInstance):
    context_class = _Context


class CheatingEngine(Engine):
    instance_class = _Instance
