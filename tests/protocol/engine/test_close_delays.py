"""What a close costs without a fault, and with a coordinator or a proposer that stops or stalls."""

from collections import Counter
from functools import partial

import pytest

from peermean.protocol.chain.pool import CertificateDelivery, CertificateQuery
from peermean.protocol.core.frames import encode
from peermean.protocol.snapshot.reporter import list_proposers
from peermean.testing.cheaters.slow import SlowAgreement
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.resources import CostModel, Resources
from tests.protocol.engine.support import get_frame_name

MEMBER_COUNT = 12
LARGE_MEMBER_COUNT = 90
"""Most of them hold only some shards."""


@pytest.fixture
def network():
    return CheckedNetwork(MEMBER_COUNT, seed=7)


def admit_sessions(network, session_count=1):
    """Return their IDs. They have no inputs, so their slot refuses them."""
    session_ids = [network.announce_session(topic=f"topic {index}") for index in range(session_count)]
    network.simulation.run_for(5)
    return session_ids


def get_coordinator(network):
    return network.get_engine(0).chain.head.agreement.consensus.clock.leader


def count_frames(network):
    counts = Counter()
    network.simulation.frame_listeners.append(
        lambda *frame: counts.update([get_frame_name(network, frame[2])])
    )
    return counts


def close_until_decided(network, session_ids):
    """Return the seconds until member 0 has decided them all, and the slots that did so."""
    simulation, chain, slots = network.simulation, network.get_engine(0).chain, []
    started_at_seconds = simulation.now_seconds
    chain.decision_listeners.append(lambda number, *_: slots.append(chain.slots[number]))
    for session_id in session_ids:
        network.close_session(session_id)
    simulation.run_until(lambda: not chain.head.agreement.rules.admissions, step_seconds=0.005)
    return simulation.now_seconds - started_at_seconds, slots


def test_certificates_are_neither_late_nor_queried_without_a_fault(network):
    session_ids, counts = admit_sessions(network, 3), count_frames(network)
    seconds, slots = close_until_decided(network, session_ids)
    network.simulation.run_for(2)
    assert seconds < 0.1
    assert len(slots) == 1
    assert counts["CertificateQuery"] == counts["SkipNotice"] == 0
    assert network.count_events("late_certificate_deliveries") == 0


@pytest.mark.parametrize("fail_after_seconds", [0, 0.01, 0.02, 0.03, 0.04])
def test_stopped_coordinator_costs_a_few_round_trips(network, fail_after_seconds):
    session_ids, coordinator = admit_sessions(network, 2), get_coordinator(network)
    network.simulation.call_later(fail_after_seconds, lambda: network.simulation.pause(coordinator))
    seconds, slots = close_until_decided(network, session_ids)
    assert seconds < 0.55
    assert len(slots) == 1


def test_coordinators_that_stop_together_cost_one_detection():
    network = CheckedNetwork(20, seed=7)
    session_ids = admit_sessions(network)
    clock = network.get_engine(0).chain.head.agreement.consensus.clock
    for view in range(3):
        network.simulation.pause(clock.get_leader(view))
    seconds, (slot,) = close_until_decided(network, session_ids)
    assert slot.agreement.consensus.clock.view == 3
    assert seconds < 0.6


def test_saturated_members_batch_spread_closes_and_keep_their_coordinators():
    costs = CostModel(measured_factor=0, step_seconds=1e-4, frame_seconds=1e-4)
    network = CheckedNetwork(MEMBER_COUNT, seed=7, resources=Resources(costs, members_per_machine=12))
    session_ids, views, chain = admit_sessions(network, 20), [], network.get_engine(0).chain
    network.simulation.run_until(lambda: len(chain.head.agreement.rules.admissions) == len(session_ids))
    network.simulation.run_for(10)
    chain.decision_listeners.append(lambda _, decision, __: views.append(decision.view))
    for session_id in session_ids:
        network.close_session(session_id)
        network.simulation.run_for(0.25)
    network.simulation.run_until(lambda: not chain.head.agreement.rules.admissions)
    assert 2 * views.count(0) > len(views)
    assert network.count_events("snapshot_proposer_timeouts") < len(session_ids) * MEMBER_COUNT


def test_steady_closes_take_about_two_slots_a_second(network):
    session_ids, slot_number = admit_sessions(network, 20), network.get_engine(0).chain.head.number
    for session_id in session_ids[:12]:
        network.close_session(session_id)
        network.simulation.run_for(0.15)
    network.simulation.run_for(0.6)
    head = network.get_engine(0).chain.head
    assert len(head.agreement.rules.admissions) == 8
    assert head.number - slot_number <= 7


def test_burst_does_not_wait_for_the_timeout_of_two_stopped_proposers(network):
    session_ids = admit_sessions(network, 40)
    excluded = {0, get_coordinator(network)}
    pairs = (list_proposers(network.roster, index)[:2] for index in range(4))
    for proposer in next(filter(excluded.isdisjoint, pairs)):
        network.simulation.pause(proposer)
    assert close_until_decided(network, session_ids)[0] < 0.55


@pytest.mark.parametrize("member_count", [MEMBER_COUNT, LARGE_MEMBER_COUNT])
def test_silent_coordinator_that_answers_probes_is_skipped_after_the_late_delivery(member_count):
    network = CheckedNetwork(member_count, seed=7)
    session_ids = admit_sessions(network, 2)
    network.get_engine(get_coordinator(network)).chain.head.agreement.build_value = lambda: None
    seconds, (slot,) = close_until_decided(network, session_ids)
    assert seconds < 0.9
    assert slot.agreement.consensus.clock.view == 1
    assert network.count_events("late_certificate_deliveries") > 0


def test_late_proposal_adds_no_delivery_beyond_the_shards_and_the_neighbors_of_the_coordinator():
    network = CheckedNetwork(LARGE_MEMBER_COUNT, seed=7)
    session_ids, coordinator = admit_sessions(network), get_coordinator(network)
    agreement, recipients = network.get_engine(coordinator).chain.head.agreement, set()
    proposer = agreement.consensus.proposer
    proposer.send_proposal = lambda proposal: agreement.context.call_later(
        0.4, partial(proposer.publish, proposal)
    )

    def record_recipient(source, destination, data):
        frame, shards = network.get_engine(0).decode_frame(data), network.roster.shard_assignment.shards
        if isinstance(frame, CertificateDelivery) and not agreement.proposed_views:
            recipients.update({destination} - shards[frame.certificate.shard_index].share_indexes.keys())

    network.simulation.frame_listeners.append(record_recipient)
    _, (slot,) = close_until_decided(network, session_ids)
    assert slot.agreement.consensus.clock.view == 0
    assert recipients - {coordinator}
    assert recipients <= {coordinator, *network.roster.neighbors[coordinator]}


def test_burst_does_not_wait_for_the_timeout_of_stopped_signers():
    network = CheckedNetwork(32, seed=7)
    session_ids, shard = admit_sessions(network, 40), network.roster.shard_assignment.shards[1]
    excluded = {0, get_coordinator(network), *list_proposers(network.roster, 1)[:2]}
    for member in list_proposers(network.roster, 1)[:2]:
        proposer = network.get_engine(member).chain.pipeline.snapshots.shards[1].proposer
        proposer._select_groups = lambda _: [shard.groups[0]]
    for member in sorted(set(shard.groups[0]) - excluded)[:3]:
        network.simulation.pause(member)
    assert close_until_decided(network, session_ids)[0] < 0.55


def test_slowest_coordinator_costs_under_a_second(network):
    session_ids = admit_sessions(network, 3)
    network.get_engine(get_coordinator(network)).chain.head.agreement.__class__ = SlowAgreement
    seconds, slots = close_until_decided(network, session_ids)
    assert 0.3 < seconds < 1
    assert len(slots) <= 2


def test_first_proposers_deliver_a_certificate_that_its_proposer_hides_from_the_coordinator(network):
    session_ids, coordinator = admit_sessions(network), get_coordinator(network)
    shard_index, (cheater, other) = next(
        (index, pair)
        for index in range(4)
        if coordinator not in (pair := list_proposers(network.roster, index)[:2])
    )
    proposer = network.get_engine(other).chain.pipeline.snapshots.shards[shard_index].proposer
    proposer._send_offer = lambda *arguments, **keywords: None

    def is_hidden(source, destination, data):
        frame = network.get_engine(0).decode_frame(data)
        is_delivery = isinstance(frame, CertificateDelivery) and frame.certificate.shard_index == shard_index
        return is_delivery and (source, destination) == (cheater, coordinator)

    network.simulation.drop_frames(is_hidden)
    assert close_until_decided(network, session_ids)[0] < 0.1


def test_coordinator_waits_for_the_rest_of_a_burst(network):
    first_id, *other_ids = admit_sessions(network, 5)
    network.close_session(first_id)
    network.simulation.run_for(0.01)
    _, slots = close_until_decided(network, other_ids)
    assert [len(slot.session_ids) for slot in slots] == [5]


def test_answer_to_a_query_reaches_no_further_neighbor(network):
    (session_id,), counts = admit_sessions(network), count_frames(network)
    key, neighbor = bytes.fromhex(session_id), network.roster.neighbors[0][0]
    for member in network.members:
        chain = network.get_engine(member).chain
        chain.head.agreement.update_state = lambda: None
        chain.pool._coordinator, chain.pool._call_when_late = None, lambda *_: None
    network.close_session(session_id)
    network.simulation.run_for(0.1)
    pool = network.get_engine(0).chain.pool
    pool.remove_session(key)
    counts.clear()
    network.get_engine(neighbor).receive_frames(0, [encode(CertificateQuery({key: frozenset(range(4))}))])
    network.simulation.run_for(0.1)
    assert 0 < counts["CertificateDelivery"] == 4 - len(pool.list_missing_shards(key))
