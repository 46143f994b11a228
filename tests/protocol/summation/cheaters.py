"""Summation components that alter what they send. They acknowledge updates, so they never seem absent."""

import numpy as np
from msgspec.structs import replace

from peermean.crypto.field import add_vectors, encode_vector
from peermean.crypto.sharing.opening import hash_value
from peermean.protocol.summation.component import SummationComponent
from peermean.protocol.summation.frames import SHARE_KINDS


def shift_first_element(data, shift):
    return encode_vector(add_vectors(np.frombuffer(data[:4], "<u4"), np.uint32(shift))) + data[4:]


class Cheater(SummationComponent):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        send_digest, send_payloads = self._exchange.send_digest, self._exchange.send_payloads

        def send_altered_digest(peer, item):
            payloads = self._records[item.session_id].publisher._payloads[item.key]
            if all(digests := [self.alter_digest(peer, payload) for payload in payloads]):
                send_digest(peer, replace(item, digest=b"".join(digests)))

        def send_altered_payloads(peer, payloads):
            for payload in payloads:
                if data := self.alter_data(peer, payload):
                    send_payloads(peer, [replace(payload, data=data)])

        self._exchange.send_digest, self._exchange.send_payloads = send_altered_digest, send_altered_payloads

    def alter_data(self, peer, payload):
        raise NotImplementedError

    def alter_digest(self, peer, payload):
        data = self.alter_data(peer, payload)
        return data and hash_value(data)


class FalseShareHolder(Cheater):
    """All false shares lie on one polynomial, whose first secrets are too high by 1."""

    def alter_data(self, peer, payload):
        return shift_first_element(payload.data, payload.key.kind in SHARE_KINDS)


class DriftingReplica(Cheater):
    """All cheaters add the smallest possible bias in every round."""

    def alter_data(self, peer, payload):
        return shift_first_element(payload.data, payload.key.kind not in SHARE_KINDS)


class EquivocatingReplica(Cheater):
    def alter_data(self, peer, payload):
        return shift_first_element(payload.data, peer % 3)


class LyingReplica(Cheater):
    """Sends the true digest and a false payload."""

    def alter_data(self, peer, payload):
        return bytes(len(payload.data))

    def alter_digest(self, peer, payload):
        return hash_value(payload.data)


class MalformedReplica(LyingReplica):
    def alter_data(self, peer, payload):
        return b"\xff" * (len(payload.data) - peer % 2)


class WithholdingReplica(LyingReplica):
    def alter_data(self, peer, payload):
        return None


class SilentReplica(Cheater):
    def alter_data(self, peer, payload):
        return None


def select_cheaters(network):
    """Return a maximal random set with at most 2 members of each group."""
    groups, cheaters = network.assignment.groups, set()
    for group in groups:
        for member in network.simulation.random.sample(group, len(group)):
            if all(len(cheaters.intersection(other)) < 2 for other in groups if member in other):
                cheaters.add(member)
    return sorted(cheaters)
