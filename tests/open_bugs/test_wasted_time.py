"""Faults that change no result, but cost honest members time or bandwidth."""

from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from peermean.errors import OverloadError
from peermean.protocol.summation.frames import TOTALS_KEY, Key, Kind
from peermean.protocol.summation.topology import Topology
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.session_series import SessionSeries, create_slow_processors
from peermean.testing.simulator import create_members
from peermean.testing.summation_network import SummationNetwork
from tests.open_bugs.support import parametrize_trigger, require_condition
from tests.protocol.summation import cheaters

HONEST_ORGANIZER = 1


@parametrize_trigger("sessions_per_second", 0.01, 1.6, "only an organizer's own node throttles it")
def test_organizer_that_ignores_its_throttle_does_not_slow_another_one(sessions_per_second):
    network = CheckedNetwork(9, seed=1, organizer_count=2, resources=create_slow_processors(0.03))
    network.simulation.run_for(10)
    network.get_engine(0).chain.sessions.throttle_announcement = lambda has_entry_overload: None
    series, node, session_ids = (
        SessionSeries(network, lane_count=4),
        network.simulation.nodes[HONEST_ORGANIZER],
        [],
    )

    def announce_session(period):
        spec = replace(series.sessions[0].spec, topic="honest", period=str(period))
        with suppress(OverloadError):
            node.engine.owner.announce_session(spec, session_ids.append)

    for period in range(3):
        series.offer_sessions(sessions_per_second, 8)
        node.execute(node.host, partial(announce_session, period))
    network.simulation.run_for(10)
    assert len(session_ids) == 3


@parametrize_trigger("omitted_count", 0, 3, "the proposer alone states which holders have reported")
def test_proposer_cannot_pass_over_a_running_replica_group(omitted_count):
    assignment, key = create_members(400, 8, 0)[1].shard_assignment, Key(Kind.STATE)
    topology = Topology(assignment, assignment.shards[0].holders[0])
    group = topology.select_shard(key).groups[0]
    reporters = frozenset(range(400)).difference(group[:omitted_count])
    assert set(topology.list_groups(key, 0, reporters)[0]) == set(group)


@parametrize_trigger(
    "cheater_class",
    cheaters.LyingReplica,
    cheaters.WithholdingReplica,
    "a missing payload looks like a slow uplink",
)
def test_replicas_that_delay_a_summation_are_named(monkeypatch, cheater_class):
    network = SummationNetwork(40)
    network.install_cheaters(dict.fromkeys(cheaters.select_cheaters(network), cheater_class))
    named_members = set()
    services = [network.get_engine(member).services for member in range(40)]
    monkeypatch.setattr(
        type(services[0]), "record_observation", lambda _, member, *__: named_members.add(member)
    )
    network.start_members()
    network.check_totals()
    named_members.update(member for item in services for member, _ in item.delays)
    assert named_members.intersection(network.cheaters)


@parametrize_trigger("request_count", 1, 20, "only the interval between a peer's fetches is limited")
def test_replica_uploads_one_value_to_one_peer_only_a_few_times(request_count):
    network, member, peer = SummationNetwork(12), 0, 1
    network.start_members()
    network.check_totals()
    component, uploads = network.get_engine(member).summation, []
    publisher = component._records[network.session_ids[0]].publisher
    component._exchange.send_payloads = lambda *arguments: uploads.append(arguments)
    for _ in range(request_count):
        network.simulation.run_for(publisher.resend_interval_seconds + 0.1)
        network.run_on_member(member, lambda _: publisher.add_subscriber(peer, TOTALS_KEY, True))
    require_condition(uploads, "the member serves no totals")
    assert len(uploads) <= 5
