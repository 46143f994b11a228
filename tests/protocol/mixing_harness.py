"""Runs Mixing and Blame for every member in memory, on a seeded network that reorders and duplicates."""

import heapq
import itertools
import math
import operator
import random
from collections import Counter
from functools import cache, partial, reduce
from types import SimpleNamespace

import msgspec
import numpy as np

from peermean.crypto.field import MODULUS
from peermean.membership.identity import Identity
from peermean.membership.roster import create_local_roster
from peermean.protocol.core.step import PeerMemory, ProtocolViolationError
from peermean.protocol.instance.endpoint import MESSAGE_TYPES
from peermean.protocol.manifest.mixing_graph import PROMPT_VIEW_COUNT, build_mixing_graph
from peermean.protocol.manifest.mixing_schedule import MAX_CODE, plan_graph_schedule
from peermean.protocol.phases.audit.checks import choose_traced_positions, get_auditor
from peermean.protocol.phases.blame.phase import Blame
from peermean.protocol.phases.mixing.codec import decode_codes, encode_codes
from peermean.protocol.phases.mixing.messages import MixingState
from peermean.protocol.phases.mixing.phase import Mixing
from peermean.testing.cheaters._states import InterceptingMixing
from tests.protocol.harness_context import HarnessContext

DECODER = msgspec.msgpack.Decoder(reduce(operator.or_, MESSAGE_TYPES))


@cache
def create_alliance(member_count):
    identities = [Identity.from_seed(f"member-{i:04}", i.to_bytes(32)) for i in range(member_count)]
    addresses = [f"127.0.0.1:{10000 + i}" for i in range(member_count)]
    return create_local_roster(identities, addresses), identities


class MemberContext(HarnessContext):
    def __init__(self, network, index, identity):
        super().__init__(network, index, identity)
        self.instance_id = self.rotation_seed = network.rotation_seed
        self.layout = SimpleNamespace(length=network.length)
        self.memory = network.memories[index]
        self.opened_vertices = set()
        self.is_running = True
        self.mixing = network.mixing_classes.get(index, Mixing)(self, self.get_value, self.record_result)
        self.blame = network.blame_classes.get(index, Blame)(self, self.mixing)
        self.handlers = {**self.mixing.get_handlers(), **self.blame.get_handlers()}

    def get_value(self, vertex):
        return self.network.values[vertex] if vertex in self.opened_vertices else None

    def open_value(self, vertex):
        self.opened_vertices.add(vertex)
        self.mixing.handle_value(vertex)

    def record_result(self, result):
        self.network.finish_ticks[self.own_index] = self.network.now_ticks

    def send_to_collector(self, collector, message):
        if self.own_index in self.network.unrelayed_members:
            self.network.unrelayed_messages[self.own_index] = message
        else:
            self.send(collector, message)

    def poll_member(self, member):
        if member in self.network.unrelayed_messages:
            self.network.send_message(member, self.own_index, self.network.unrelayed_messages.pop(member))

    def is_down(self, peer):
        return peer in self.network.detected_members

    def call_after_ticks(self, tick_count, callback):
        self.call_later(math.floor(tick_count) + 1, callback)

    def call_soon(self, callback):
        self.call_later(0, callback)

    def call_later(self, tick_count, callback):
        self.network.call_later(tick_count, lambda: self.is_running and callback())

    def extend_lifetime(self, tick_count):
        pass


class MixingNetwork:
    """One session. Pass `memories` of an earlier one to continue with what its members remember."""

    context_class = MemberContext

    def __init__(
        self, member_count, seed=0, length=24, absent=(), mixing_classes=(), blame_classes=(), memories=None
    ):
        self.roster, self.identities = create_alliance(member_count)
        self.random = random.Random(seed)
        self.rotation_seed = self.random.randbytes(32)
        self.length = length
        self.mixing_classes, self.blame_classes = dict(mixing_classes), dict(blame_classes)
        self.memories = memories or [PeerMemory() for _ in range(member_count)]
        dealer_mask = np.isin(np.arange(member_count), list(absent), invert=True)
        self.graph = build_mixing_graph(self.roster, dealer_mask, self.rotation_seed, is_clustered=False)
        self.manifest = SimpleNamespace(dealer_mask=dealer_mask, schedule=plan_graph_schedule(self.graph))
        self.values = np.random.default_rng(seed).integers(0, MODULUS, (member_count, length), np.uint32)
        self.values[~dealer_mask] = 0
        self.true_sum = (self.values.sum(axis=0, dtype=np.uint64) % MODULUS).astype(np.uint32)
        self.now_ticks = 0.0
        self.finish_ticks = {}
        self.detected_members = set()
        self.unrelayed_members, self.unrelayed_messages = set(), {}
        self.violations = []
        self.sent_bytes = Counter()
        self.inboxes = [[] for _ in range(member_count)]
        self.events, self.event_order = [], itertools.count()
        self.members = [self.context_class(self, i, identity) for i, identity in enumerate(self.identities)]
        for member in self.members:
            self.schedule_start(member)

    def schedule_start(self, member):
        start_ticks = self.random.uniform(0, 2)
        member.call_later(start_ticks, partial(member.mixing.start, self.manifest))
        for vertex in (member.own_index, *member.neighbors):
            member.call_later(start_ticks + self.random.uniform(0, 1), partial(member.open_value, vertex))

    def call_later(self, tick_count, callback):
        heapq.heappush(self.events, (self.now_ticks + tick_count, next(self.event_order), callback))

    def send_message(self, sender, receiver, message):
        data = msgspec.msgpack.encode(message)
        self.sent_bytes[sender] += len(data)
        self.inboxes[receiver].append((sender, data))
        for _ in range(2 if self.random.random() < 0.05 else 1):
            self.schedule_delivery(sender, receiver, data)

    def schedule_delivery(self, sender, receiver, data):
        member = self.members[receiver]
        member.call_later(
            self.random.uniform(0.05, 0.5), partial(self.deliver_message, sender, receiver, data)
        )

    def deliver_message(self, sender, receiver, data):
        message = DECODER.decode(data)
        try:
            self.members[receiver].handlers[type(message)](sender, message)
        except ProtocolViolationError as error:
            self.violations.append((receiver, sender, str(error)))

    def crash_member(self, index, detection_ticks=4):
        self.members[index].is_running = False
        self.call_later(detection_ticks, partial(self.set_detected, index))

    def set_detected(self, index):
        if not self.members[index].is_running:
            self.detected_members.add(index)
            for member in self.members:
                member.call_soon(member.mixing.handle_peer_change)

    def restart_member(self, index):
        self.members[index].is_running = False
        self.detected_members.discard(index)
        self.members[index] = self.context_class(self, index, self.identities[index])
        self.schedule_start(self.members[index])
        for sender, data in self.inboxes[index]:
            self.schedule_delivery(sender, index, data)

    def run_events(self, tick_limit=2000):
        while self.events and self.events[0][0] <= tick_limit:
            self.now_ticks, _, callback = heapq.heappop(self.events)
            callback()
        return self

    def list_honest_dealers(self):
        return [
            member
            for member in self.members
            if member.is_running
            and member.own_index not in self.mixing_classes
            and self.manifest.dealer_mask[member.own_index]
        ]

    def list_wrong_members(self):
        members = self.list_honest_dealers()
        return [
            member.own_index for member in members if not np.array_equal(member.mixing.result, self.true_sum)
        ]

    def list_recomputed_vertices(self):
        """Return one item per recomputation by a member that is not a cheater."""
        members = [member for member in self.members if member.own_index not in self.mixing_classes]
        return sorted(vertex for member in members for vertex in member.mixing.recomputed_vertices)

    def list_auditors(self):
        return [self.members[get_auditor(self.members[0], view)] for view in range(PROMPT_VIEW_COUNT)]

    def run_audit(self):
        """Act as the first honest auditor, and return whether it had to add the values directly."""
        auditor = next(member for member in self.list_auditors() if member in self.list_honest_dealers())
        is_wrong = not np.array_equal(auditor.mixing.result, self.true_sum)
        if is_wrong:
            positions = choose_traced_positions(auditor, auditor.mixing.result, self.true_sum)
            auditor.blame.start_trace(positions, self.values[:, positions])
        for member in self.members:
            member.call_later(3, partial(member.blame.handle_certified_sum, self.true_sum))
        self.run_events(self.now_ticks + 100)
        return is_wrong


def add_bias(mixing, state, bias, position=slice(None)):
    """Return `state` with `bias` added to the codes at `position`."""
    codes = decode_codes(state.payload, mixing.context.layout.length, MAX_CODE).astype(np.int16)
    codes[position] += bias
    return MixingState(state.vertex, state.round_index, encode_codes(codes.clip(-128, 127).astype(np.int8)))


def create_cheater(change_state):
    """Return a Mixing class that sends `change_state(mixing, peer, state)`."""
    return type("Cheater", (InterceptingMixing,), {"get_outgoing_state": change_state})


Drifter = create_cheater(
    lambda mixing, peer, state: add_bias(mixing, state, 3) if state.round_index else state
)
StalledSender = create_cheater(lambda mixing, peer, state: None if state.round_index >= 10 else state)


class Withholder(StalledSender):
    def handle_stall_query(self, sender, query):
        pass
