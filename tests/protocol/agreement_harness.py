"""A seeded in-memory network for agreement. Time is in ticks, and the contribution step is a table."""

import heapq
import itertools
import random
from collections import Counter, defaultdict
from functools import cache, partial
from types import SimpleNamespace
from typing import Union

import msgspec

from peermean.crypto.circuit import Circuit
from peermean.crypto.hashing import compute_digest
from peermean.membership.identity import Identity
from peermean.membership.roster import Policy, create_local_roster
from peermean.protocol.core.certificates import (
    RECEIPT_THRESHOLD,
    ROLE_COUNT,
    DealingCertificate,
    Entry,
    EntryCertificate,
    Receipt,
    compute_complaint_statement,
    compute_dealing_statement,
    compute_entry_statement,
)
from peermean.protocol.core.quorum import get_leader
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.agreement.messages import MESSAGE_TYPES
from peermean.protocol.phases.agreement.phase import ManifestAgreement
from peermean.protocol.phases.agreement.subject import SlotAgreement
from peermean.protocol.phases.contribution.messages import EntryCertified
from tests.protocol.harness_context import HarnessContext

SESSION_ID = bytes(range(32))
DETECTION_TICKS = 4

decode_message = msgspec.msgpack.Decoder(Union[*MESSAGE_TYPES, EntryCertified]).decode


@cache
def create_members(member_count, degree=8):
    identities = [
        Identity.from_seed(f"member-{index:04d}", compute_digest("test identity", index))
        for index in range(member_count)
    ]
    return identities, create_local_roster(identities, [None] * member_count, Policy(degree=degree), seed=1)


def get_dealing_digest(dealer, variant=0):
    return compute_digest("test dealing", dealer, variant)


def create_entry(roster, member, absent=(), is_empty=False):
    used_dealings = tuple(
        b"" if issuer in absent else get_dealing_digest(issuer) for issuer in roster.mask_issuers[member]
    )
    return Entry(member, get_dealing_digest(member), b"\1" if is_empty else b"", used_dealings)


class TableContribution:
    """The certificates that one member holds after the dealing rounds."""

    def __init__(self):
        self.own_entry_certificate = None
        self.is_in_progress = False
        self.complaints = {}
        self.entries = {}
        self.dealings = {}

    def get_entry_certificate(self, member):
        return self.entries.get(member)

    def reject_entry(self, dealer_id):
        """The table is fixed, so no guest entry follows."""

    def set_suspended(self, is_suspended):
        pass

    def list_guest_certificates(self):
        return []

    def get_dealing_certificate(self, dealer, digest):
        return self.dealings.get((dealer, digest))


class PermissiveRules:
    """A chain that allows every manifest."""

    def complete_manifest(self, manifest, *_):
        instance_id = b"" if manifest.is_retry else SESSION_ID
        return Manifest(manifest.roster, msgspec.structs.replace(manifest.columns, instance_id=instance_id))

    def record_cancellations(self):
        pass

    def is_allowed(self, manifest):
        return True


class MemoryContext(HarnessContext):
    """One incarnation of a member. Its unsynced writes and its timers die with it."""

    def __init__(self, network, index):
        super().__init__(network, index, network.identities[index])
        self.instance_id = self.consensus_id = SESSION_ID
        self.rotation_seed = network.rotation_seed
        self.layout = SimpleNamespace(length=0, circuit=Circuit((), 0))
        self.is_alive = True
        self.manifest = None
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

    def call_when_vote_witnessed(self, callback):
        if self.own_index not in self.network.abstainers:
            self.call_when_durable(lambda: self.call_after_ticks(0.2, callback))

    def generate_random_bytes(self, size):
        return random.Random(self.own_index).randbytes(size)

    def record_observation(self, member, description):
        self.network.observations.append((self.own_index, member, description))


class Network:
    """Members in `absent` never start, and those in `empty` have no input."""

    def __init__(
        self, member_count=24, seed=0, absent=(), empty=(), max_delay_ticks=0.3, has_ring_masks=True
    ):
        self.identities, self.roster = create_members(member_count)
        self.members = range(member_count)
        self.rotation_seed = compute_digest("test rotation", seed)
        self.random = random.Random(seed)
        self.absent = set(absent)
        self.max_delay_ticks = max_delay_ticks
        self.relay_loss = 0.0
        self.classes = {}
        self.abstainers = set()
        self.report_ticks = {}
        self.now = 0.0
        self.contexts = {}
        self.agreements = {}
        self.decisions = defaultdict(list)
        self.disks = defaultdict(dict)
        self.detected_down = defaultdict(set)
        self.violations, self.observations, self.collector_messages = [], [], []
        self.message_counts = Counter()
        self.contributions = {member: TableContribution() for member in self.members}
        self._isolated = frozenset()
        self._events = []
        self._event_order = itertools.count()
        for member in set(self.members) - self.absent:
            self.certify_dealing(member, get_dealing_digest(member))
            unused = self.absent.union(() if has_ring_masks else self.roster.mask_issuers[member][8:])
            self.certify_entry(create_entry(self.roster, member, unused, member in empty))

    def get_leader(self, view, role="manifest"):
        return get_leader(self.roster, self.rotation_seed, role, view)

    def sign_receipts(self, vertex, statement):
        signers = self.roster.neighbors[vertex][:RECEIPT_THRESHOLD]
        return tuple(Receipt(signer, self.identities[signer].sign(statement)) for signer in signers)

    def certify_dealing(self, dealer, digest):
        receipts = tuple(
            self.sign_receipts(dealer, compute_dealing_statement(SESSION_ID, dealer, digest, role))[role]
            for role in range(ROLE_COUNT)
        )
        for holder in (dealer, *self.roster.mask_users[dealer]):
            self.contributions[holder].dealings[dealer, digest] = DealingCertificate(dealer, digest, receipts)

    def certify_entry(self, entry):
        certificate = EntryCertificate(
            entry, self.sign_receipts(entry.member, compute_entry_statement(SESSION_ID, entry))
        )
        self.contributions[entry.member].own_entry_certificate = certificate
        for holder in (entry.member, *self.roster.neighbors[entry.member]):
            self.contributions[holder].entries[entry.member] = certificate

    def remove_entry(self, member):
        self.contributions[member].own_entry_certificate = None
        for contribution in self.contributions.values():
            contribution.entries.pop(member, None)

    def add_complaints(self, accused, count):
        statement = compute_complaint_statement(SESSION_ID, accused)
        for signer in self.roster.neighbors[accused][:count]:
            self.contributions[signer].complaints[accused] = Receipt(
                signer, self.identities[signer].sign(statement)
            )

    def start(self):
        for member in set(self.members) - self.absent:
            self._start_member(member)
        self._detect_failures()
        return self

    def _start_member(self, member):
        context = self.contexts[member] = MemoryContext(self, member)
        custom_class = self.classes.get(member, object)
        slot_class, instance_class = (
            custom_class if issubclass(custom_class, base) else base
            for base in (SlotAgreement, ManifestAgreement)
        )

        def handle_decision(decision, manifest):
            agreement.stop(manifest)
            self.decisions[member].append(decision)
            context.manifest = manifest

        agreement = instance_class(context, self.contributions[member])
        slot = self.agreements[member] = slot_class(context, PermissiveRules(), handle_decision)
        context.steps = (*agreement.steps, *slot.consensus.steps)
        slot.consensus.start()
        slot.attach_agreement(agreement)
        context.call_after_ticks(
            self.report_ticks.get(member, self.random.uniform(1, 2)), agreement.submit_report
        )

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
        """Run until every live honest member has decided, check that all agree, and return the manifest."""

        def is_decided():
            return all(
                self.contexts[member].manifest for member in self.contexts if member not in self.classes
            )

        assert self.run_until(is_decided, tick_limit)
        honest_decisions = [self.decisions[member] for member in self.members if member not in self.classes]
        assert len({decision.value for decisions in honest_decisions for decision in decisions}) == 1
        return self.contexts[self.list_honest_members()[0]].manifest

    def get_decision(self):
        return self.decisions[self.list_honest_members()[0]][0]
