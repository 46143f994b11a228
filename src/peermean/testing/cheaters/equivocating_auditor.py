"""As a head or issuer, has its true vector attested, and sends half of the replicas another one.

Defense: the attestations cover the hash of the vector, and each replica verifies them itself.
"""

from collections.abc import Iterable

from peermean.protocol.core.step import Message
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.context import InstanceContext
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.audit.messages import ClaimVector


class _Context(InstanceContext):
    def multicast(self, peers: Iterable[int], message: Message) -> None:
        peers = list(peers)
        if isinstance(message, ClaimVector):
            super().multicast(peers[::2], ClaimVector(message.stage, bytes(len(message.vector))))
            del peers[::2]
        super().multicast(peers, message)


class _Instance(Instance):
    context_class = _Context


class CheatingEngine(Engine):
    instance_class = _Instance
