"""A member whose own dealing is blocked, in any round, is counted as a guest of the same attempt."""

from functools import partial

import pytest

from peermean.protocol.core.dealers import get_holders, get_member, get_vertex
from peermean.protocol.core.frames import WitnessAcknowledgement, WitnessQuery, WitnessStore, decode_frame
from peermean.protocol.dealing.items import PAD_ITEM
from peermean.protocol.dealing.structures import EntryRequest
from peermean.protocol.engine.engine import Engine
from peermean.protocol.phases.contribution.messages import (
    Abstention,
    Dealing,
    DealingCertified,
    DealingReceipt,
    EntryReceipt,
    GuestMessage,
    HolderQuery,
    MaskChallenge,
    MaskOffer,
)
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import SimulatedNode
from peermean.testing.simulator import Simulation, create_members
from tests.privacy.recording import Recording, call_on_first_message, decode_session_message
from tests.protocol.absence_support import create_retry_engine

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 128
MEMBER = 9
ROSTER = create_members(MEMBER_COUNT, 8, 0)[1]
NEIGHBORS = ROSTER.neighbors[MEMBER]


def create_recording(member_count=MEMBER_COUNT):
    simulation = Simulation(member_count, seed=1)
    session = FreightSession(simulation, grace_seconds=0)
    simulation.run_for(3)
    return Recording(session)


def drop_frames(simulation, sender, is_dropped):
    def send_frame(peer, data):
        if not is_dropped(peer, decode_session_message(data) or decode_frame(data)):
            simulation.transmit(sender, peer, data)

    simulation.nodes[sender].host.send_frame = send_frame


def finish_with_guest(recording):
    """Return the guest ID under which the first attempt has counted `MEMBER`."""
    recording.session.close()
    recording.session.wait_for_result([0])
    (guest_id,) = recording.manifest.guests
    assert get_member(ROSTER, guest_id) == MEMBER
    return guest_id


@pytest.mark.parametrize("message_type", [MaskOffer, MaskChallenge, Dealing, EntryRequest])
def test_member_is_counted_if_four_neighbors_stop_in_any_round(message_type):
    recording = create_recording()
    simulation = recording.simulation
    call_on_first_message(
        simulation, message_type, lambda _: list(map(simulation.pause, NEIGHBORS[-4:])), MEMBER
    )
    finish_with_guest(recording)


@pytest.mark.parametrize("withheld_type", [WitnessAcknowledgement, DealingReceipt, EntryReceipt])
def test_member_is_counted_if_a_cheater_is_one_of_its_five_live_neighbors(withheld_type):
    recording, cheater = create_recording(), NEIGHBORS[-4]
    for neighbor in NEIGHBORS[-3:]:
        recording.simulation.pause(neighbor)
    drop_frames(
        recording.simulation, cheater, lambda peer, item: peer == MEMBER and isinstance(item, withheld_type)
    )
    finish_with_guest(recording)
    assert recording.manifest.entry_mask[cheater]


def test_member_with_three_masks_is_counted_if_one_of_their_issuers_gets_no_entry():
    recording, issuer = create_recording(), NEIGHBORS[0]
    simulation = recording.simulation
    for neighbor in NEIGHBORS[3:]:
        drop_frames(
            simulation, neighbor, lambda peer, item: peer == MEMBER and isinstance(item, DealingCertified)
        )
    drop_frames(simulation, MEMBER, lambda _, item: isinstance(item, DealingCertified))

    def send_abstentions(_):
        instance = simulation.nodes[MEMBER].engine.chain.list_instances()[0]
        for neighbor in NEIGHBORS[3:]:
            instance.context.call_soon(partial(instance.dispatch, neighbor, Abstention()))

    holders = [peer for peer in ROSTER.neighbors[issuer] if peer != MEMBER][-4:]
    call_on_first_message(simulation, Dealing, send_abstentions, MEMBER)
    call_on_first_message(simulation, EntryRequest, lambda _: list(map(simulation.pause, holders)), issuer)
    late_member = int(ROSTER.get_distances(MEMBER).argmax())  # It keeps the coordinator waiting.
    drop_frames(simulation, late_member, lambda _, item: isinstance(item, EntryRequest))
    recording.session.close()
    recording.session.wait_for_result([0])
    assert {get_member(ROSTER, guest_id) for guest_id in recording.manifest.guests} >= {MEMBER, issuer}


def test_two_holders_of_each_dealing_learn_no_secret_of_the_other():
    recording = create_recording()
    simulation = recording.simulation
    call_on_first_message(
        simulation, EntryRequest, lambda _: list(map(simulation.pause, NEIGHBORS[-4:])), MEMBER
    )
    guest_id = finish_with_guest(recording)
    assert recording.list_input_terms(MEMBER).keys().isdisjoint(recording.list_input_terms(guest_id))
    assert recording.create_view(NEIGHBORS).find_secret(MEMBER, PAD_ITEM) is not None
    view = recording.create_view(NEIGHBORS[:2] + get_holders(ROSTER, guest_id)[:2])
    assert view.find_secret(guest_id, PAD_ITEM) is not None
    assert view.find_secret(MEMBER, PAD_ITEM) is None
    assert any(view.find_secret(*key) is None for key in recording.list_input_terms(guest_id))


def test_guest_takes_another_absent_parent_if_three_holders_stop():
    recording = create_recording()
    simulation, parents = recording.simulation, []
    for neighbor in NEIGHBORS[-4:]:
        simulation.pause(neighbor)
    drop_frames(
        simulation,
        MEMBER,
        lambda peer, item: (
            isinstance(item, HolderQuery) and set(ROSTER.neighbors[peer]).isdisjoint(NEIGHBORS[-4:])
        ),
    )

    def stop_holders(message):
        parents.append(get_vertex(ROSTER, message.guest_id))
        for holder in get_holders(ROSTER, message.guest_id)[-3:]:
            simulation.pause(holder)
        return True

    call_on_first_message(simulation, GuestMessage, lambda _: None, MEMBER, stop_holders)
    parent = get_vertex(ROSTER, finish_with_guest(recording))
    assert parent != parents[0]
    assert not recording.manifest.dealer_mask[parent]


def test_replaced_process_does_not_deal_a_withdrawn_input_as_a_guest():
    recording, acknowledgements = create_recording(), []
    simulation, session = recording.simulation, recording.session
    original, copy = simulation.nodes[MEMBER], SimulatedNode(simulation, MEMBER, Engine, None)
    simulation.pause(MEMBER)
    copy.disk, simulation.nodes[MEMBER] = dict(original.disk), copy
    copy.start()
    owner = copy.engine.owner
    simulation.run_until(lambda: owner.is_ready)
    copy.execute(copy.host, partial(owner.withdraw_input, session.id))
    acknowledge = partial(acknowledgements.append, True)
    copy.execute(copy.host, partial(owner.call_when_input_witnessed, session.id, acknowledge))
    simulation.run_until(lambda: acknowledgements)
    copy.host, simulation.nodes[MEMBER] = None, original
    drop_frames(simulation, MEMBER, lambda _, item: isinstance(item, WitnessStore | WitnessQuery))
    simulation.resume(MEMBER)
    simulation.run_for(3)
    session.close()
    assert MEMBER not in session.list_counted(session.wait_for_result([0]))


def test_guest_whose_holders_include_three_neighbors_never_deals_at_its_own_vertex():
    simulation = Simulation(16, seed=1, cheaters=dict.fromkeys(range(16), create_retry_engine()))
    session, neighbors = FreightSession(simulation, dense=True), simulation.roster.neighbors[MEMBER]
    recording, chain = Recording(session), simulation.nodes[MEMBER].engine.chain
    simulation.partition([MEMBER], [peer for peer in neighbors if peer][:4])
    simulation.run_for(20)
    session.close()
    simulation.run_until(chain.list_instances, step_seconds=0.001)
    contribution = chain.list_instances()[0].contribution
    guest_ids = contribution.search.dealers.keys()
    simulation.run_until(lambda: any(map(contribution.records.load_dealing, guest_ids)), 10, 0.001)
    assert len(set(get_holders(simulation.roster, min(guest_ids))).intersection(neighbors)) > 2
    simulation.heal()
    simulation.restart(MEMBER)
    session.wait_for_result([0])
    assert not any(isinstance(item, MaskOffer) for item in recording.messages[MEMBER, neighbors[-1]])
