"""Crashes, pauses, lost frames, late manifests and late repairs cost only time."""

from functools import partial
from itertools import product

import pytest

from peermean.protocol.summation.frames import TOTALS_KEY, Kind, SummationPayloads, SummationUpdate
from peermean.protocol.summation.topology import list_standing_peers
from peermean.testing.resources import CostModel, Resources
from peermean.testing.summation_network import SummationNetwork
from tests.protocol.summation import cheaters

STEPS = [
    (Kind.SUM_SHARE, 0),
    (Kind.STATE, 0),
    (Kind.UNMASKED, 0),
    (Kind.MASK_SHARE, 1),
    (Kind.MASKS, 1),
    (Kind.TOTALS, 0),
    (Kind.UNMASKED, 1),
]


@pytest.mark.parametrize("fault", ["pause", "crash"])
@pytest.mark.parametrize("step", STEPS, ids=lambda step: f"{step[0].name}-{step[1]}")
def test_a_quarter_fails_at_each_step_and_finishes_after_its_return(step, fault):
    network = SummationNetwork(120, seed=STEPS.index(step), session_count=2)
    simulation, failed_members = network.simulation, []

    def fail_quarter(source, destination, data):
        frame = network.get_engine(source).decode_frame(data)
        payloads = frame.payloads if isinstance(frame, SummationPayloads) else []
        if not failed_members and any(payload.key[:2] == step for payload in payloads):
            failed_members.extend([source, *simulation.random.sample(sorted({*range(120)} - {source}), 29)])
            for member in failed_members:
                getattr(simulation, fault)(member)

    simulation.frame_listeners.append(fail_quarter)
    network.start_members()
    simulation.run_until(lambda: failed_members, step_seconds=0.001)
    network.check_totals(timeout_seconds=3)
    for member in failed_members:
        (simulation.resume if fault == "pause" else simulation.restart)(member)
    network.start_members(failed_members)
    network.check_totals(timeout_seconds=1)


@pytest.mark.parametrize("seed", range(12))
def test_random_faults_end_with_the_totals(seed):
    member_count = (9, 20, 64)[seed % 3]
    resources = Resources(outbound_only_share=0.25 * (seed % 2))
    lane_count = 2000 if seed % 4 > 1 else 6
    network = SummationNetwork(member_count, seed, 4, lane_count, resources=resources)
    simulation, random, members = network.simulation, network.simulation.random, range(member_count)
    cheater_classes = [cheaters.SilentReplica, cheaters.EquivocatingReplica, cheaters.WithholdingReplica]
    network.install_cheaters(
        {key: random.choice(cheater_classes) for key in cheaters.select_cheaters(network)}
    )
    for _ in range(40):
        first, second = random.sample(members, 2)
        side = set(random.sample(members, member_count // 3))
        action, *arguments = random.choice(
            [
                (network.start_members, side),
                (network.start_members, side),
                (simulation.pause, first),
                (simulation.restart, first),
                (simulation.reset_link, first, second),
                (simulation.partition, side, set(members) - side, random.random() < 0.5),
                (simulation.heal,),
            ]
        )
        action(*arguments)
        simulation.run_for(random.choice([0.001, 0.004, 0.2]))
    simulation.heal()
    for member in members:
        simulation.resume(member)
    network.start_members()
    network.check_totals()


def test_all_members_finish_after_a_restart_of_all():
    network = SummationNetwork(40)
    network.start_members()
    network.simulation.run_for(0.008)
    for member in range(40):
        network.simulation.restart(member)
    network.start_members()
    network.check_totals(timeout_seconds=1)


def test_replicas_without_the_manifest_are_replaced():
    network = SummationNetwork(200)
    late_members = set(network.assignment.shards[1].groups[0])
    others = set(range(200)) - late_members
    network.start_members(others)
    network.simulation.run_until(lambda: all(network.get_engine(member).totals for member in others), 2)
    network.start_members(late_members)
    network.check_totals(timeout_seconds=0.1)


def test_subscriptions_are_repeated_for_members_that_learn_of_the_session_late():
    network = SummationNetwork(40)
    (session,) = network.sessions.values()
    for member in range(20):
        network.run_on_member(member, lambda component: component.finish_session(session.session_id))
    network.start_members(range(20, 40))
    network.simulation.run_for(0.05)
    for member in range(20):
        network.run_on_member(member, lambda component: component.open_session(session))
    network.start_members()
    network.check_totals()


def test_session_that_awaits_a_repair_delays_no_other():
    network = SummationNetwork(72, session_count=10)
    waiting_id, *other_ids = network.session_ids

    def complete_repairs(session_id):
        for member in range(72):
            network.run_on_member(member, lambda component: network.complete_repair(session_id, component))

    network.start_members(has_shares=False)
    for session_id in other_ids:
        complete_repairs(session_id)
    network.check_totals(other_ids, timeout_seconds=0.1)
    decoding_count = network.sum_counter("summation_decodings")
    network.simulation.run_for(10)
    assert network.sum_counter("summation_decodings") == decoding_count, "waiting must add no replicas"
    assert all(network.get_engine(member).summation.describe_delay(waiting_id) for member in range(72))
    complete_repairs(waiting_id)
    network.check_totals(timeout_seconds=0.1)


def test_long_job_queues_make_no_further_member_decode():
    def count_decodings(costs):
        resources = Resources(costs, members_per_machine=16, cores_per_machine=4)
        network = SummationNetwork(32, session_count=24, lane_count=500, resources=resources)
        network.start_members()
        network.check_totals(timeout_seconds=30)
        return network.sum_counter("summation_decodings")

    costs = CostModel(measured_factor=0, step_seconds=0.001)
    assert count_decodings(costs) <= 1.1 * count_decodings(None)


def test_groups_that_are_absent_at_the_freeze_cost_no_timeout():
    network = SummationNetwork(200, session_count=16, lane_count=2000)
    for shard_index, group_index in ((0, 0), (1, 3)):
        for member in network.assignment.shards[shard_index].groups[group_index][:3]:
            network.simulation.pause(member)
    network.record_reporters()
    network.start_members()
    network.check_totals(timeout_seconds=0.08)  # No timer can expire in this time.
    assert network.sum_counter("summation_failed_groups") == 0


def poll_holders(network):
    def poll_peers(component):
        peers = list_standing_peers(network.assignment, component.services.own_index)
        component._exchange.poll_peers(sorted(peers), 0)

    for member in range(len(network.simulation.nodes)):
        network.run_on_member(member, poll_peers)


def test_poll_that_a_link_loss_has_dropped_excludes_nobody():
    network = SummationNetwork(40)
    poll_holders(network)
    for member in range(1, 40):
        network.simulation.reset_link(0, member)
    network.simulation.run_for(2)
    network.start_members()
    network.check_totals(timeout_seconds=0.1)
    assert network.sum_counter("summation_failed_groups") == 0


@pytest.mark.parametrize("member_count", [9, 24])
def test_slow_uplinks_of_a_small_roster_carry_the_sessions_without_a_collapse(member_count):
    """Whole shares took 11 s on these uplinks. With 24 members, false timeouts multiplied them."""
    resources = Resources(uplink_bits_per_second=20e6)
    network = SummationNetwork(member_count, session_count=16, lane_count=2000, resources=resources)
    network.start_members()
    network.check_totals(timeout_seconds=5)


def record_updates(network):
    """Return a list that gets the source, the destination and `needs_reply` of each further update."""
    updates = []

    def record_frame(source, destination, data):
        if isinstance(frame := network.get_engine(0).decode_frame(data), SummationUpdate):
            updates.append((source, destination, frame.needs_reply))

    network.simulation.frame_listeners.append(record_frame)
    return updates


def test_polls_that_cross_need_no_replies():
    network = SummationNetwork(40)
    updates = record_updates(network)
    poll_holders(network)
    network.simulation.run_for(1)
    assert updates
    assert len(updates) == len({(source, destination) for source, destination, _ in updates})
    network.start_members()
    network.check_totals(timeout_seconds=0.1)
    assert network.sum_counter("summation_failed_groups") == 0


def test_subscription_before_the_manifest_is_answered_after_it():
    network = SummationNetwork(72, session_count=16, lane_count=2000)
    late_member = network.assignment.shards[1].groups[0][0]
    network.reporters -= {late_member}
    updates = record_updates(network)
    network.start_members(set(range(72)) - {late_member})
    network.simulation.run_for(0.05)
    requesters = {source for source, *fields in updates if fields == [late_member, True]}
    assert requesters
    assert not [source for source, *_ in updates if source == late_member]
    network.start_members([late_member], has_shares=False)
    network.simulation.run_for(0.01)
    assert requesters <= {destination for source, destination, _ in updates if source == late_member}


def test_group_that_replies_again_is_not_replaced_after_the_next_one_fails():
    network = SummationNetwork(200)
    simulation, assignment = network.simulation, network.assignment
    member = next(key for key in range(200) if not assignment.list_held_shard_indexes(key))
    engine = network.get_engine(member)
    first_group, second_group, *_ = engine.summation.topology.list_groups(TOTALS_KEY, 0)
    network.start_members(has_shares=False)
    for group in (first_group, second_group):
        simulation.partition({member}, set(group))
        simulation.run_for(2)
        simulation.heal()
    assert engine.counters["summation_failed_groups"] == 1


def test_group_that_lacks_one_digest_gets_no_upload_allowance_on_fast_links():
    network = SummationNetwork(200, session_count=4, lane_count=20_000)
    simulation, group = network.simulation, network.assignment.shards[1].groups[0]
    network.install_cheaters(dict.fromkeys(group[:2], cheaters.SilentReplica))
    simulation.pause(group[2])
    network.start_members(has_shares=False)
    simulation.run_for(3)
    for member, session_id in product(range(200), network.session_ids):
        network.run_on_member(member, partial(network.complete_repair, session_id))
    (summation, *_) = network.get_engine(group[3]).summation._summations.values()
    network.check_totals(timeout_seconds=summation.context.timer.upload_seconds)
