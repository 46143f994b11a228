"""As a head, claims a false sum. The holders attest the true tables, but the replicas get some that add up.

Defense: an attestation covers its table.
"""

from collections.abc import Iterable
from typing import cast

import numpy as np
from msgspec.structs import replace

from peermean.crypto.field import FieldVector, add_vectors, encode_vector
from peermean.crypto.fingerprint import Challenge
from peermean.protocol.core.step import Message
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.context import InstanceContext
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.audit.messages import CLUSTER_STAGE, ClaimCertificate
from peermean.protocol.phases.audit.phase import Audit
from peermean.protocol.phases.audit.transfer import ClaimSender
from peermean.testing.cheaters._vectors import add_offset


class _Context(InstanceContext):
    error_fingerprint: FieldVector

    def multicast(self, peers: Iterable[int], message: Message) -> None:
        if isinstance(message, ClaimCertificate) and message.stage == CLUSTER_STAGE:
            first, *others = message.tables
            table = add_vectors(np.frombuffer(first.table, "<u4"), self.error_fingerprint)
            message = replace(message, tables=(replace(first, table=encode_vector(table)), *others))
        super().multicast(peers, message)


class _Audit(Audit):
    def send_cluster_sum(
        self, sender: ClaimSender, total: FieldVector, values: dict[int, FieldVector]
    ) -> None:
        false_total, error = add_offset(total), add_offset(np.zeros_like(total))
        challenge = Challenge(sender.claim.compute_challenge_seed(encode_vector(false_total)), len(total))
        cast(_Context, self.context).error_fingerprint = challenge.compute_fingerprint(error)
        super().send_cluster_sum(sender, false_total, values)


class _Instance(Instance):
    context_class = _Context
    audit_class = _Audit


class CheatingEngine(Engine):
    instance_class = _Instance
