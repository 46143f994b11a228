"""An in-memory network that runs contribution and mixing, with a manifest built from the entries."""

import heapq
import itertools
import random
from collections import Counter
from functools import cache, partial, reduce
from operator import or_

import msgspec
import numpy as np

from peermean.crypto.field import sum_vectors
from peermean.crypto.range_proof import Prover
from peermean.decoding import decode_peer_data
from peermean.membership.identity import Identity
from peermean.membership.roster import create_local_roster
from peermean.protocol.core.batch_layout import BatchLayout
from peermean.protocol.core.certificates import verify_entry_certificate
from peermean.protocol.core.dealers import get_member, is_guest
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.core.uplink import compute_dealing_seconds
from peermean.protocol.instance.endpoint import MESSAGE_TYPES
from peermean.protocol.manifest.guest_rule import find_guest_violation
from peermean.protocol.manifest.mixing_graph import MixingGraph, list_preferred_holders
from peermean.protocol.manifest.model import build_manifest, get_lane_mask_centers
from peermean.protocol.phases.audit.phase import Audit
from peermean.protocol.phases.contribution.messages import Dealing, GuestMessage
from peermean.protocol.phases.contribution.phase import Contribution
from peermean.protocol.phases.lane_opening.phase import LaneOpening
from peermean.protocol.phases.mixing.phase import Mixing
from peermean.protocol.phases.opening.phase import Opening
from peermean.statistics.layout import BLINDING_GROUP, build_layout
from peermean.statistics.spec import decode_spec
from peermean.testing.freight import generate_market
from tests.protocol.harness_context import HarnessContext

SESSION_ID = b"s" * 32
ROTATION_SEED = b"r" * 32
DECODER = msgspec.msgpack.Decoder(reduce(or_, MESSAGE_TYPES))


@cache
def create_members(member_count):
    identities = [
        Identity.from_seed(f"member-{index:04}", index.to_bytes(32, "big")) for index in range(member_count)
    ]
    roster = create_local_roster(identities, [None] * member_count)
    # `Network` links all members. The addresses are not in the draft, where they would select another graph.
    roster.members = tuple(msgspec.structs.replace(item, address="127.0.0.1:1") for item in roster.members)
    return identities, roster


def create_contribution_class(dealer_class):
    return type("CustomContribution", (Contribution,), {"dealer_class": dealer_class})


def mutate_message(value, generator):
    """Return `value` with one random field changed, and with its types intact."""
    if isinstance(value, msgspec.Struct):
        if not value.__struct_fields__:
            return value
        name = generator.choice(value.__struct_fields__)
        return msgspec.structs.replace(value, **{name: mutate_message(getattr(value, name), generator)})
    if isinstance(value, bool):
        return not value
    if isinstance(value, int):
        return generator.choice([-1, 0, value + 1, 2**40])
    if not value:
        return value
    index = generator.randrange(len(value))
    if generator.random() < 0.3:
        return generator.choice([value[:index], value + value[:1], value[::-1]])
    if isinstance(value, bytes):
        return value[:index] + bytes([value[index] ^ generator.randrange(1, 256)]) + value[index + 1 :]
    return (*value[:index], mutate_message(value[index], generator), *value[index + 1 :])


class Member(HarnessContext):
    """The `Context` of one member, and its steps."""

    def __init__(self, network, index, storage):
        super().__init__(network, index, network.identities[index])
        self.instance_id = self.consensus_id = SESSION_ID
        self.rotation_seed = ROTATION_SEED
        self.layout = network.layout
        self.upload_seconds = compute_dealing_seconds(self.layout)
        self.storage = storage
        self.is_witnessed = True
        self.report_ticks = []
        self.lane_totals = None
        contribution_class = network.contribution_classes.get(index, Contribution)
        self.contribution = contribution_class(self, lambda: self.report_ticks.append(network.now))
        self.opening = Opening(self, self.contribution.records)
        self.audit = Audit(self, self.opening)
        self.lane_opening = LaneOpening(self, self.contribution.records, self.audit)
        self.mixing = Mixing(self, self.audit, self.lane_opening, partial(setattr, self, "lane_totals"))
        self.summing_steps = (self.opening, self.audit, self.lane_opening, self.mixing)
        self.steps = (*self.contribution.steps, *self.summing_steps)
        self.handlers = {key: handler for step in self.steps for key, handler in step.get_handlers().items()}

    def start_mixing(self):
        self.contribution.backups.restore_roles(self.network.manifest)
        for step in self.summing_steps:
            step.start(self.network.manifest, self.network.graph)

    def send(self, peer, message):
        if is_guest(self.roster, peer):
            peer, message = get_member(self.roster, peer), GuestMessage(peer, msgspec.msgpack.encode(message))
        super().send(peer, message)

    def withdraw(self, message_type, peer=None):
        pass

    def is_down(self, peer):
        return peer in self.network.down_members

    def call_after_ticks(self, tick_count, callback):
        self.network.schedule_event(tick_count, partial(self._run_callback, callback))

    def store(self, key, value):
        self.storage[key] = value

    def load(self, key):
        return self.storage.get(key)

    def call_when_durable(self, callback):
        self.call_after_ticks(0.05, callback)

    def call_when_witnessed(self, callback):
        if self.is_witnessed:
            self.call_after_ticks(0.5, callback)

    call_when_vote_witnessed = call_when_witnessed

    def _run_callback(self, callback):
        if self.network.members[self.own_index] is self and not self.is_down(self.own_index):
            callback()


class Network:
    """Delays, reorders and duplicates messages. `rewrite(sender, peer, message)` may alter or drop them."""

    def __init__(self, member_count=16, lane_count=12, seed=0, contribution_classes=None, **spec_fields):
        self.identities, self.roster = create_members(member_count)
        self.market = generate_market(member_count, lane_count, seed)
        document = self.market.get_spec_document("dry-van", "2027-01", **spec_fields)
        self.session_layout = build_layout(decode_spec(msgspec.json.encode(document)), member_count, 5)
        self.layout = BatchLayout([self.session_layout], [bytes(32)])
        self.submissions = [self.market.get_submission(index) for index in range(member_count)]
        self.contribution_classes = contribution_classes or {}
        self.random = random.Random(seed)
        self.duplicate_probability = 0.1
        self.max_delay = 0.5
        self.rewrite = lambda sender, peer, message: message
        self.now = 0.0
        self.down_members = set()
        self.liars = set()
        self.sent_messages = []
        self.sent_bytes = Counter()
        self.violations = []
        self._events = []
        self._sequence = itertools.count()
        self.members = [Member(self, index, {}) for index in range(member_count)]

    def get_live_members(self):
        return [member for member in self.members if member.own_index not in self.down_members]

    def get_honest_members(self):
        return [member for member in self.get_live_members() if member.own_index not in self.liars]

    def add_liars(self, liars, probability=1.0):
        """Make `liars` change one random field in that share of their messages."""
        self.liars = set(liars)
        self.rewrite = lambda sender, peer, message: (
            mutate_message(message, self.random)
            if sender in self.liars and self.random.random() < probability
            else message
        )

    def get_sent_messages(self, message_type):
        return [record for record in self.sent_messages if isinstance(record[2], message_type)]

    def schedule_event(self, delay, callback):
        heapq.heappush(self._events, (self.now + delay, next(self._sequence), callback))

    def send_message(self, sender, peer, message):
        message = self.rewrite(sender, peer, message)
        if message is None:
            return
        frame = msgspec.msgpack.encode(message)
        self.sent_messages.append((sender, peer, message))
        self.sent_bytes[type(message).__name__] += len(frame)
        for _ in range(1 + (self.random.random() < self.duplicate_probability)):
            self.schedule_event(
                self.random.uniform(0.05, self.max_delay), partial(self.deliver_frame, sender, peer, frame)
            )

    def deliver_frame(self, sender, peer, frame):
        if peer in self.down_members:
            return
        try:
            message = decode_peer_data(frame, DECODER, "message")
            self.members[peer].handlers[type(message)](sender, message)
        except ProtocolViolationError as error:
            self.violations.append((sender, peer, str(error)))

    def run_ticks(self, tick_count=100):
        deadline = self.now + tick_count
        while self._events and self._events[0][0] <= deadline:
            self.now, _, callback = heapq.heappop(self._events)
            callback()
        self.now = deadline

    def run_until_sent(self, sender, message_type):
        deadline = self.now + 100
        while all(record[0] != sender for record in self.get_sent_messages(message_type)):
            assert self.now < deadline
            self.run_ticks(0.01)

    def crash_member(self, index):
        self.down_members.add(index)
        for member in self.get_live_members():
            for step in member.steps:
                member.call_after_ticks(1, step.handle_peer_change)

    def restart_member(self, index, keep_storage=True):
        self.down_members.discard(index)
        self.members[index] = Member(self, index, self.members[index].storage if keep_storage else {})
        return self.members[index]

    def resend_messages(self, receiver):
        """Deliver again what the outboxes of the other members would resend after a restart of `receiver`."""
        for sender, peer, message in self.sent_messages:
            if peer == receiver:
                deliver = partial(self.deliver_frame, sender, peer, msgspec.msgpack.encode(message))
                self.schedule_event(self.random.uniform(0.05, self.max_delay), deliver)

    def get_roles(self, dealer):
        """Return the roles that `dealer` has sent, by holder, after checking that each holder has one."""
        grants = {
            (peer, grant.role) for sender, peer, grant in self.get_sent_messages(Dealing) if sender == dealer
        }
        assert len(dict(grants)) == len(grants)
        return dict(sorted(grants))

    def list_signers(self, dealer):
        """Return the holders that get the roles of `dealer` at first, unless it deals a lane mask."""
        return list_preferred_holders(self.roster, dealer)[:5]

    def run_contribution(self, tick_count=100):
        for member in self.get_live_members():
            member.call_soon(partial(member.contribution.start, [self.submissions[member.own_index]]))
        self.run_ticks(tick_count)

    def get_entries(self):
        certificates = [member.contribution.own_entry_certificate for member in self.members]
        certificates = [certificate for certificate in certificates if certificate is not None]
        assert all(verify_entry_certificate(self.roster, SESSION_ID, item) for item in certificates)
        return {certificate.entry.member: certificate.entry for certificate in certificates}

    def finalize_manifest(self, omitted=()):
        entries = {member: entry for member, entry in self.get_entries().items() if member not in omitted}
        center = get_lane_mask_centers(self.roster, ROTATION_SEED)[0]
        issuers = [member for member in self.roster.neighbors[center] if member in entries][:3]
        draft = build_manifest(self.roster, entries.values(), issuers)
        for member in self.members:
            for entry in (item.entry for item in member.contribution.list_guest_certificates()):
                if (
                    index := get_member(self.roster, entry.member)
                ) not in omitted and not find_guest_violation(draft, entry):
                    entries[index] = entry
        self.manifest = build_manifest(self.roster, entries.values(), issuers)
        self.graph = MixingGraph(self.roster, self.manifest.input_mask)
        for member in self.members:
            member.contribution.stop()
        return self.manifest

    def run_mixing(self, tick_count=2000):
        for member in self.get_live_members():
            member.call_after_ticks(self.random.uniform(0, self.max_delay), member.start_mixing)
        self.run_ticks(tick_count)

    def compute_input_sum(self):
        witnesses = [
            self.session_layout.build_witness(self.submissions[index], bytes(32))
            for index in self.manifest.list_counted()
        ]
        return sum_vectors(Prover(self.layout.circuit, witness, bytes(32)).output for witness in witnesses)

    def check_totals(self):
        """Check that every member's total is the sum of the inputs on the opened groups, and only there."""
        expected, groups = self.compute_input_sum(), self.layout.position_groups
        for member in self.get_honest_members():
            total, opened_groups = member.lane_totals.total, member.lane_totals.opened_groups
            assert opened_groups[-1]
            assert not self.layout.select_groups(expected, opened_groups)[~opened_groups].any()
            is_revealed = (groups != BLINDING_GROUP) & opened_groups[groups]
            assert np.array_equal(total == expected, is_revealed)

    def finish_session(self, omitted=()):
        self.finalize_manifest(omitted)
        self.run_mixing()
        self.check_totals()
