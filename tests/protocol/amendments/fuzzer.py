"""Fuzzing of the roster exchange, and of all engines' frames while a proposal seals a chain."""

import random
from collections import Counter
from functools import partial

import msgspec

from peermean.node.runtime.batches import ROSTER_TAG_SIZE
from peermean.protocol.lineage import roster_exchange
from peermean.testing.cheaters.corrupt_frames import corrupt_value
from peermean.testing.random_values import ValueGenerator
from tests.protocol.amendments.support import MEMBER_COUNT, MEMBERS, NEW_POLICY, Network

MAX_COPIES_PER_KIND = 150
COPY_COUNT = 4


class RosterFuzzer:
    """Two members send mutated and generated frames. A third misses the amendment, and fetches it."""

    def __init__(self, seed):
        self.frame_counts = Counter()
        self.simulation = Network(seed=seed)
        self._random = random.Random(seed)
        self._generator = ValueGenerator(self._random, MEMBER_COUNT)
        self._absent_member = self._random.choice(MEMBERS[2:])
        neighbors = self.simulation.roster.neighbors[self._absent_member]
        self._senders = self._random.sample([member for member in neighbors if member > 1], 2)

    def run(self):
        network, honest_members = self.simulation, sorted(set(MEMBERS) - set(self._senders))
        network.submit_inputs(first_id := network.announce_session("1"))
        self._generator.identifiers = [bytes.fromhex(first_id), network.roster.roster_id]
        network.frame_listeners.append(self._handle_frame)
        network.crash(self._absent_member)
        network.propose_changes(policy=NEW_POLICY)
        network.wait_for_version(2, [member for member in honest_members if member != self._absent_member])
        self._generator.identifiers.append(network.get_roster().roster_id)
        network.restart(self._absent_member)
        network.wait_for_version(2, honest_members)
        assert network.finish_session(first_id, honest_members) == MEMBERS
        network.submit_inputs(second_id := network.announce_session("2"), honest_members)
        assert network.finish_session(second_id, honest_members) == honest_members

    def _handle_frame(self, source, destination, data):
        if source not in self._senders or destination in self._senders:
            return
        tag, frame = data[:ROSTER_TAG_SIZE], msgspec.msgpack.decode(data[ROSTER_TAG_SIZE:])
        kind = tag, frame[0], destination == self._absent_member
        if self.frame_counts[kind] < MAX_COPIES_PER_KIND:
            self.frame_counts[kind] += COPY_COUNT
            for _ in range(COPY_COUNT):
                self.simulation.call_later(0, partial(self._inject_frame, source, destination, tag, frame))

    def _inject_frame(self, sender, receiver, tag, frame):
        node, member = self.simulation.nodes[receiver], self.simulation.get_member(receiver)
        if node.host is None:
            return
        if tag == roster_exchange.ROSTER_EXCHANGE_TAG and self._random.random() < 0.5:
            value = self._generator.generate_value(roster_exchange._Frame)
            member.roster_exchange._awaited_names.add(self.simulation.get_name(sender))
        else:
            value = corrupt_value(frame, self._random, MEMBER_COUNT)
        for engine in member.engines:  # It would otherwise ignore the sender.
            engine.router.violation_counts.clear()
        node.execute(node.host, partial(member.receive_frames, sender, [tag + msgspec.msgpack.encode(value)]))
