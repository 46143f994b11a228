"""A seeded in-memory network for consensus. Time is in ticks, and each leader proposes its own index."""

import heapq
import itertools
import random
from collections import Counter, defaultdict
from functools import cache, partial

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.membership.identity import Identity
from peermean.membership.roster import Policy, create_local_roster
from peermean.protocol.consensus.messages import Certificate, CertifiedValue, Proposal, ValueRequest
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.consensus.replica import Consensus
from peermean.protocol.consensus.subject import Subject
from peermean.protocol.consensus.views import SkipNotice, ViewNotice
from peermean.protocol.core.quorum import Vote, get_leader
from peermean.protocol.core.step import ProtocolViolationError
from tests.protocol.harness_context import HarnessContext

SESSION_ID = bytes(range(32))
DETECTION_TICKS = 4
ROLE = "manifest"

decode_message = msgspec.msgpack.Decoder(
    Proposal | Certificate | CertifiedValue | ValueRequest | ViewNotice | SkipNotice | Vote
).decode


@cache
def create_members(member_count, degree=8):
    identities = [
        Identity.from_seed(f"member-{index:04d}", compute_digest("test identity", index))
        for index in range(member_count)
    ]
    return identities, create_local_roster(identities, [None] * member_count, Policy(degree=degree), seed=1)


class IndexSubject(Subject):
    """A valid value is its leader's index, followed by any suffix."""

    role = ROLE

    def __init__(self, own_index):
        self.own_index = own_index

    def decode_value(self, data):
        return data

    def build_proposal(self, view, propose):
        propose(bytes([self.own_index]))

    def validate_value(self, value, view, leader, on_valid):
        if value[0] != leader:
            raise ProtocolViolationError("the value names another leader")
        on_valid()


class MemoryContext(HarnessContext):
    """One incarnation of a member. Its unsynced writes and its timers die with it."""

    def __init__(self, network, index):
        super().__init__(network, index, network.identities[index])
        self.instance_id = self.consensus_id = SESSION_ID
        self.rotation_seed = network.rotation_seed
        self.is_alive = True
        self.decided_value = None
        self.steps = ()
        self.sent = []
        self.gossip_seen = set()
        self.gossip_forwarded = set()
        self.relayed = defaultdict(list)
        self.polling_collectors = set()
        self.unsynced = {}

    def dispatch(self, sender, data):
        message = decode_message(data)
        try:
            for step in self.steps:
                if handler := step.get_handlers().get(type(message)):
                    handler(sender, message)
        except ProtocolViolationError as violation:
            self.network.violations.append((self.own_index, sender, str(violation)))

    def send(self, peer, message, kind="direct"):
        packet = (peer, kind, msgspec.msgpack.encode(message))
        self.sent.append((type(message), packet))
        self.network.message_counts[type(message).__name__] += 1
        self.network.transmit(self.own_index, *packet)

    def withdraw(self, message_type, peer=None):
        self.sent = [
            item for item in self.sent if item[0] is not message_type or peer not in (None, item[1][0])
        ]

    def send_to_collector(self, collector, message):
        self.network.collector_messages.append((self.own_index, message))
        if collector in (self.own_index, *self.neighbors, *self.polling_collectors):
            self.send(collector, message)
            return
        self.relayed[collector].append(message)
        network = self.network
        if network.can_reach(self.own_index, collector) and network.random.random() >= network.relay_loss:
            network.transmit(self.own_index, collector, "direct", msgspec.msgpack.encode(message))

    def poll_member(self, member):
        self.network.message_counts["Poll"] += 1
        packet = (member, "poll", b"")
        self.sent.append((None, packet))
        self.network.transmit(self.own_index, *packet)

    def broadcast(self, message, origin):
        data = msgspec.msgpack.encode(message)
        if data not in self.gossip_forwarded:
            self.gossip_forwarded.add(data)
            self.gossip_seen.add(data)
            for neighbor in self.neighbors:
                self.send(neighbor, message, "gossip")

    def receive(self, sender, kind, data):
        if kind == "poll":
            self.polling_collectors.add(sender)
            for message in self.relayed.pop(sender, []):
                self.send(sender, message)
        elif kind == "direct" or data not in self.gossip_seen:
            if kind == "gossip":
                self.gossip_seen.add(data)
            self.dispatch(sender, data)

    def is_down(self, peer):
        return peer in self.network.detected_down[self.own_index]

    def call_after_ticks(self, tick_count, callback):
        self.network.schedule(tick_count, lambda: self.is_alive and callback())

    call_after_round_trips = call_after_ticks

    def store(self, key, value):
        self.unsynced[key] = value

    def load(self, key):
        return self.unsynced.get(key, self.network.disks[self.own_index].get(key))

    def call_when_durable(self, callback):
        def sync():
            self.network.disks[self.own_index].update(self.unsynced)
            callback()

        self.call_after_ticks(0.1, sync)

    def can_vote(self):
        return True

    def call_when_vote_witnessed(self, callback):
        self.call_when_durable(lambda: self.call_after_ticks(0.2, callback))

    def generate_random_bytes(self, size):
        return random.Random(self.own_index).randbytes(size)

    def record_observation(self, member, description):
        self.network.observations.append((self.own_index, member, description))


class Network:
    """Members in `absent` never start. `classes` has the cheaters' proposers."""

    def __init__(self, member_count=24, seed=0, absent=(), max_delay_ticks=0.3):
        self.identities, self.roster = create_members(member_count)
        self.members = range(member_count)
        self.rotation_seed = compute_digest("test rotation", seed)
        self.random = random.Random(seed)
        self.absent = set(absent)
        self.max_delay_ticks = max_delay_ticks
        self.relay_loss = 0.0
        self.classes = {}
        self.now = 0.0
        self.contexts = {}
        self.instances = {}
        self.decisions = defaultdict(list)
        self.disks = defaultdict(dict)
        self.detected_down = defaultdict(set)
        self.violations, self.observations, self.collector_messages = [], [], []
        self.message_counts = Counter()
        self._isolated = frozenset()
        self._events = []
        self._event_order = itertools.count()

    def get_leader(self, view, role=ROLE):
        return get_leader(self.roster, self.rotation_seed, role, view)

    def start(self):
        for member in set(self.members) - self.absent:
            self._start_member(member)
        self._detect_failures()
        return self

    def _start_member(self, member):
        context = self.contexts[member] = MemoryContext(self, member)
        proposer_class = self.classes.get(member, Proposer)

        class MemberConsensus(Consensus):
            def create_proposer(self):
                return proposer_class(context, self.subject, self.clock, self.voter, self.publish_message)

        def handle_decision(decision, value):
            self.decisions[member].append(decision)
            context.decided_value = value

        consensus = self.instances[member] = MemberConsensus(context, IndexSubject(member), handle_decision)
        context.steps = consensus.steps
        consensus.start()
        context.call_after_ticks(self.random.uniform(1, 2), consensus.set_ready)

    def crash(self, member):
        if member in self.contexts:
            self.contexts.pop(member).is_alive = False
        self.schedule(DETECTION_TICKS, self._detect_failures)

    def restart(self, member):
        self.crash(member)
        self._start_member(member)
        self._resend(lambda sender, receiver: receiver == member)

    def partition(self, side):
        """Cut `side` off from the other members. An empty side heals the network."""
        previous, self._isolated = self._isolated, frozenset(side)
        self._resend(lambda sender, receiver: (sender in previous) != (receiver in previous))
        self.schedule(DETECTION_TICKS, self._detect_failures)

    def can_reach(self, sender, receiver):
        return receiver in self.contexts and (sender in self._isolated) == (receiver in self._isolated)

    def _resend(self, is_affected):
        for sender, context in self.contexts.items():
            for _, packet in context.sent:
                if is_affected(sender, packet[0]):
                    self.detected_down[sender].discard(packet[0])
                    self.transmit(sender, *packet)

    def _detect_failures(self):
        for member, context in self.contexts.items():
            self.detected_down[member] = {peer for peer in self.members if not self.can_reach(member, peer)}
            for step in context.steps:
                context.call_soon(step.handle_peer_change)

    def transmit(self, sender, receiver, kind, data):
        def deliver():
            if self.can_reach(sender, receiver):
                self.contexts[receiver].receive(sender, kind, data)

        self.schedule(0 if sender == receiver else self.random.uniform(0, self.max_delay_ticks), deliver)

    def schedule(self, tick_count, callback, *arguments):
        event = (self.now + tick_count, next(self._event_order), partial(callback, *arguments))
        heapq.heappush(self._events, event)

    def run_until(self, predicate, tick_limit):
        """Run for at most `tick_limit` ticks, and return whether `predicate` became true."""
        end_ticks = self.now + tick_limit
        while not predicate():
            if not self._events or self._events[0][0] > end_ticks:
                self.now = end_ticks
                return False
            self.now, _, callback = heapq.heappop(self._events)
            callback()
        return True

    def run_for(self, tick_count):
        self.run_until(lambda: False, tick_count)

    def list_honest_members(self):
        return [member for member in self.contexts if member not in self.classes]

    def run_to_decision(self, tick_limit=5000):
        """Run until every live honest member has decided, check that all agree, and return the value."""

        def is_decided():
            return all(
                self.contexts[member].decided_value for member in self.contexts if member not in self.classes
            )

        assert self.run_until(is_decided, tick_limit)
        honest_decisions = [self.decisions[member] for member in self.members if member not in self.classes]
        assert len({decision.value for decisions in honest_decisions for decision in decisions}) == 1
        return self.contexts[self.list_honest_members()[0]].decided_value

    def get_decision(self):
        return self.decisions[self.list_honest_members()[0]][0]
