"""Sessions finish with a quarter of the members absent, and count the live ones as guests if necessary."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from peermean.protocol.core.dealers import create_guest_id, get_holders, get_member, get_vertex, is_guest
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing.builder import DealingBuilder
from peermean.protocol.dealing.entries import find_binding
from peermean.protocol.dealing.scheme import MAX_EXTRA_USERS, PublicDealing
from peermean.protocol.dealing.structures import Excerpt
from peermean.protocol.phases.agreement.phase import ManifestAgreement
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.contribution.messages import (
    GuestMessage,
    HolderQuery,
    MaskOffer,
    MaskRequest,
)
from peermean.protocol.phases.contribution.phase import Contribution
from peermean.testing.cheaters import get_engine_class
from peermean.testing.cheaters.trials import get_first_leader
from peermean.testing.instance_recorder import InstanceRecorder
from peermean.testing.placement import place_cheaters
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.privacy.test_beyond_fault_bound import RosterOrderAssigner, ShiftingBuilder, UncheckingHolder
from tests.protocol.absence_support import (
    ABSENT,
    ISOLATED,
    LIVE,
    MEMBER_COUNT,
    ROSTER,
    create_retry_engine,
    create_session,
)

pytestmark = pytest.mark.dealing_only

GUEST = ISOLATED[0]


def get_instance(simulation, member):
    (instance,) = simulation.nodes[member].engine.chain.list_instances()
    return instance


def get_guest_id(simulation):
    chain = simulation.nodes[GUEST].engine.chain
    simulation.run_until(chain.list_instances, step_seconds=0.001)
    dealers = get_instance(simulation, GUEST).contribution.search.dealers
    simulation.run_until(lambda: dealers, step_seconds=0.001)
    (guest_id,) = dealers
    return guest_id


def list_observations(session, members):
    nodes = session.simulation.nodes
    return [
        item for member in members for item in nodes[member].engine.owner.get_status(session.id).observations
    ]


def test_retry_counts_every_live_member_when_a_quarter_stops_at_the_close():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session, recorder = FreightSession(simulation), InstanceRecorder(simulation)
    simulation.run_for(5)
    for member in ABSENT:
        (simulation.pause if member % 2 else simulation.crash)(member)
    session.close()
    assert session.list_counted(session.wait_for_result(LIVE)) == LIVE
    first, retry = recorder.list_instances(session.id)
    assert not hasattr(first, "manifest")
    assert [get_member(ROSTER, guest) for guest in retry.manifest.guests] == ISOLATED
    assert not list_observations(session, LIVE)


def test_isolated_member_is_counted_without_a_retry():
    simulation, member = Simulation(MEMBER_COUNT, seed=1), 9
    session, recorder = FreightSession(simulation), InstanceRecorder(simulation)
    for absentee in ROSTER.neighbors[member][-4:]:
        simulation.pause(absentee)
    session.close()
    assert session.list_counted(session.wait_for_result([0])) == simulation.list_live_members()
    assert len(recorder.list_instances(session.id)) == 1


def test_maximal_silent_coalition_excludes_nobody():
    member_count = 200
    neighbors = Simulation(member_count, seed=1).roster.neighbors
    coalition = set(place_cheaters(neighbors, None, seed=1)) - {0}
    simulation = Simulation(
        member_count, seed=1, cheaters=dict.fromkeys(coalition, get_engine_class("silent"))
    )
    honest_members = sorted(set(range(member_count)) - coalition)
    session = FreightSession(simulation, submitters=honest_members, grace_seconds=0)
    session.close()
    assert session.list_counted(session.wait_for_result(honest_members[::20])) == honest_members


@pytest.mark.parametrize("is_guest_late", [False, True])
def test_guest_that_starts_one_second_apart_from_its_holders_is_counted(monkeypatch, is_guest_late):
    start_contribution = Contribution.start

    def delay_start(contribution, submissions):
        context = contribution.dealer.context
        delay_seconds = 1.0 if (context.own_index == GUEST) == is_guest_late else 0.0
        context.call_later(delay_seconds, lambda: start_contribution(contribution, submissions))

    monkeypatch.setattr(Contribution, "start", delay_start)
    session = create_session()
    session.close()
    assert session.list_counted(session.wait_for_result([0])) == LIVE


def test_guest_that_crashes_after_its_entry_is_opened_by_its_holders():
    session = create_session()
    simulation = session.simulation
    session.close()
    simulation.run_for(0.03)
    chains = [node.engine.chain for node in simulation.nodes]
    simulation.run_until(lambda: any(chain.head.number for chain in chains), step_seconds=0.0005)
    assert chains[GUEST].head.number == 0  # So the guest has opened nothing itself.
    simulation.crash(GUEST)
    assert session.list_counted(session.wait_for_result([0])) == LIVE


def test_restarted_guest_takes_no_mask_of_its_earlier_process():
    session = create_session()
    simulation = session.simulation
    session.close()
    simulation.run_for(0.03)
    old_id, sent_messages = get_guest_id(simulation), []
    instance = get_instance(simulation, GUEST)
    dealers = instance.contribution.search.dealers
    dealer = dealers.pop(old_id)
    dealer.context.own_index = create_guest_id(ROSTER, GUEST, get_vertex(ROSTER, old_id), b"\1")
    dealers[dealer.context.own_index] = dealer
    dealer.get_handlers = lambda: {MaskOffer: lambda *arguments: sent_messages.append(arguments)}
    issuer, offer = get_holders(ROSTER, old_id)[0], msgspec.msgpack.encode(MaskOffer(b"", b""))
    instance.dispatch(issuer, GuestMessage(old_id, offer))
    assert not sent_messages
    instance.dispatch(issuer, GuestMessage(dealer.context.own_index, offer))
    assert sent_messages


class ShiftingGuestBuilder(ShiftingBuilder):
    def get_shift(self):
        return super().get_shift() * is_guest(ROSTER, self.dealer)


class ShiftingGuestDealer(Dealer):
    builder_class = ShiftingGuestBuilder
    assigner_class = RosterOrderAssigner


def test_guest_with_three_accomplices_delays_the_session_instead_of_shifting_it():
    accomplice = create_retry_engine(holder_class=UncheckingHolder)
    engine_classes = dict.fromkeys(LIVE, accomplice) | {
        GUEST: create_retry_engine(dealer_class=ShiftingGuestDealer)
    }
    session = create_session(engine_classes)
    simulation = session.simulation
    session.close()
    simulation.run_for(4)
    instance = get_instance(
        simulation, get_instance(simulation, 0).mixing.graph.get_head(get_guest_id(simulation))
    )
    assert GUEST in instance.manifest.list_counted()
    assert not instance.opening.get_assembler(get_guest_id(simulation)).is_complete
    assert simulation.get_status(0, session.id) != "done"


def test_dealing_with_two_masks_for_one_user_or_too_many_users_is_invalid():
    session = create_session()
    session.close()
    session.simulation.run_for(0.03)
    scheme = get_instance(session.simulation, 0).contribution.records.scheme

    def create_dealing(extra_users):
        builder = DealingBuilder(scheme, 0, bytes(32), False, extra_users)
        builder.commit_masks()
        builder.subtract_items()
        offers = [None] * len(ROSTER.mask_issuers[0])
        commitment = builder.commit_input(np.zeros(scheme.layout.length, np.uint32), bytes(32), b"", offers)
        return PublicDealing(scheme, 0, builder.create_header(commitment, [None] * (8 + len(extra_users))))

    strangers = tuple(member for member in LIVE if member not in ROSTER.neighbors[0])
    assert create_dealing(strangers[:2]).users == ROSTER.neighbors[0] + strangers[:2]
    for extra_users in (strangers[:1] * 2, ROSTER.neighbors[0][:1], strangers[: MAX_EXTRA_USERS + 1]):
        with pytest.raises(ProtocolViolationError, match="too many mask users, or one twice"):
            create_dealing(extra_users)


class GuestForgingAgreement(ManifestAgreement):
    def create_plan(self, entries, accusations):
        forged = [
            replace(entry, dealing_digest=bytes(32)) if is_guest(ROSTER, entry.member) else entry
            for entry in entries
        ]
        return super().create_plan(forged, accusations)


def test_manifest_with_an_uncertified_guest_entry_is_not_decided():
    leader = next(
        filter(LIVE.__contains__, (get_first_leader(ROSTER, "manifest", view) for view in range(9)))
    )
    session = create_session({leader: create_retry_engine({"agreement_class": GuestForgingAgreement})})
    recorder = InstanceRecorder(session.simulation)
    session.close()
    assert session.list_counted(session.wait_for_result([0], timeout_seconds=30)) == LIVE
    assert recorder.list_instances(session.id)[-1].manifest.coordinator != leader


def test_excerpt_that_lists_the_guest_instead_of_a_spare_mask_has_no_binding():
    session = create_session()
    session.close()
    guest_id = get_guest_id(session.simulation)
    records = get_instance(session.simulation, GUEST).contribution.records
    session.simulation.run_until(lambda: records.load_dealing(guest_id), step_seconds=0.001)
    dealing = records.load_dealing(guest_id)
    assert (
        find_binding(dealing, 0, Excerpt(b"", dealing.challenge_seed * 9, bytes(16 * 9), (guest_id,))) is None
    )


def test_invalid_guest_messages_are_rejected():
    session = create_session()
    simulation = session.simulation
    session.close()
    simulation.run_for(0.03)
    guest_id = get_guest_id(simulation)
    parent = get_vertex(ROSTER, guest_id)
    holder = next(peer for peer in get_holders(ROSTER, guest_id) if peer in LIVE and peer not in ISOLATED)
    stranger = next(peer for peer in LIVE if ROSTER.get_distances(GUEST)[peer] > 2)
    neighbor = next(peer for peer in ROSTER.neighbors[GUEST] if peer in LIVE)
    request = msgspec.msgpack.encode(MaskRequest())
    for receiver, sender, message, violation in [
        (stranger, GUEST, HolderQuery(), "no part"),
        (neighbor, GUEST, MaskRequest(), "takes part"),
        (neighbor, GUEST, GuestMessage(guest_id, request), "takes part"),
        (stranger, GUEST, GuestMessage(guest_id, request), "no part"),
        (holder, stranger, GuestMessage(create_guest_id(ROSTER, stranger, parent, b""), request), "no part"),
        (holder, GUEST, GuestMessage(GUEST, request), "no part"),
    ]:
        with pytest.raises(ProtocolViolationError, match=violation):
            get_instance(simulation, receiver).dispatch(sender, message)
    second_id, instance = create_guest_id(ROSTER, GUEST, parent, b"\1"), get_instance(simulation, holder)
    for dealer_id in (guest_id, second_id):
        instance.dispatch(GUEST, GuestMessage(dealer_id, request))
    dealer = instance.contribution.dealer
    assert dealer.has_spare_mask
    assert dealer.masks.recipients.keys() & {guest_id, second_id} == {guest_id}
