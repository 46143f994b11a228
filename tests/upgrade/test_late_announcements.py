"""A session that an earlier release announces after most members have upgraded; see `migration_barrier`."""

import pytest

from peermean.protocol.chain import migration_barrier
from peermean.protocol.chain.migration_barrier import MIN_ABSENCE_SECONDS, MigrationReport
from peermean.protocol.core.frames import encode
from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.open_bugs.support import parametrize_trigger
from tests.upgrade.support import create_stored_session, read_disks
from tests.upgrade.test_expelled_deniers import expel_member, upgrade_without_member
from tests.upgrade.test_version4_sessions import MEMBERS, SLOW_MEMBER, Upgrade

ORGANIZER, HONEST_MEMBER, MEMBER_COUNT = 0, 1, 28


def announce_after_upgrade(**spec_fields):
    """Return a session that only the organizer and one neighbor have stored, and that neighbor.

    Both are off, and migrate their stores at their next start. The others run without the session.
    """
    simulation = Simulation(MEMBER_COUNT, seed=2, protocol_version=6)
    simulation.run_for(5)
    neighbor = simulation.roster.neighbors[ORGANIZER][0]
    late_members = [ORGANIZER, neighbor]
    simulation.partition(late_members, sorted(set(range(MEMBER_COUNT)).difference(late_members)))
    session = create_stored_session(simulation, late_members, dense=True, **spec_fields)
    for member in late_members:
        simulation.crash(member)
        del simulation.nodes[member].disk["chain-started"]
    simulation.heal()
    for member in simulation.list_live_members():
        simulation.restart(member)
    simulation.run_for(5)
    return session, neighbor


def submit_remaining_inputs(session, late_members):
    members = sorted(set(range(MEMBER_COUNT)).difference(late_members))
    session.simulation.submit_all(session.id, {item: session.market.get_submission(item) for item in members})
    session.simulation.run_for(5)


def wait_for_input_count(session):
    session.submitters = list(range(MEMBER_COUNT))
    return len(session.wait_for_result(session.submitters).counted)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_session_awaits_a_late_member_once_its_organizer_has_upgraded(is_restarted):
    session, neighbor = announce_after_upgrade()
    simulation = session.simulation
    simulation.restart(ORGANIZER)
    submit_remaining_inputs(session, [ORGANIZER, neighbor])
    session.close()
    simulation.run_for(5)
    if is_restarted:
        simulation.crash(ORGANIZER)
        for member in simulation.list_live_members():
            simulation.restart(member)
    simulation.run_for(2 * MIN_ABSENCE_SECONDS)
    simulation.restart(neighbor)
    if is_restarted:
        simulation.restart(ORGANIZER)
    assert wait_for_input_count(session) == MEMBER_COUNT
    simulation.run_for(10)
    assert not [key for node in simulation.nodes for key in node.disk if key.startswith("migration-")]


@parametrize_trigger(
    "is_organizer_last", False, True, "only the organizer can attest that an earlier release has announced it"
)
def test_session_with_closes_at_awaits_the_last_member_to_upgrade(is_organizer_last):
    closes_at = (
        Simulation(MEMBER_COUNT, seed=2, protocol_version=6).nodes[ORGANIZER].host.get_unix_seconds() + 60
    )
    session, neighbor = announce_after_upgrade(closes_at=closes_at)
    first_member, last_member = (neighbor, ORGANIZER) if is_organizer_last else (ORGANIZER, neighbor)
    session.simulation.restart(first_member)
    submit_remaining_inputs(session, [ORGANIZER, neighbor])
    session.simulation.run_for(90)
    session.simulation.restart(last_member)
    assert wait_for_input_count(session) == MEMBER_COUNT


def start_signed_barrier(signer, **spec_fields):
    """Return a new session whose barrier `signer` signs and reports as incomplete."""
    simulation = Simulation(len(MEMBERS), seed=2, protocol_version=6)
    session, node = FreightSession(simulation, dense=True, **spec_fields), simulation.nodes[signer]
    key = bytes.fromhex(session.id)
    signature = node.engine.services.identity.sign(migration_barrier._compute_statement(key))
    node.engine.chain.barrier._build_report = lambda: MigrationReport({key: 0}, {key: signature})
    node.engine.chain.barrier.distances[key] = 0
    node.engine.chain.barrier._compute_distance = lambda _: 0
    for neighbor in simulation.roster.neighbors[signer]:
        node.host.send_frame(neighbor, encode(node.engine.chain.barrier._build_report()))
    simulation.run_for(5)
    return session


def test_signature_of_another_member_does_not_delay_a_new_session():
    session = start_signed_barrier(SLOW_MEMBER)
    session.close()
    session.wait_for_result(MEMBERS, timeout_seconds=10)


def test_signature_of_the_organizer_confirms_nothing_and_delays_for_a_bounded_time(monkeypatch):
    monkeypatch.setattr(migration_barrier, "MAX_MIGRATION_SECONDS", 10)
    session = start_signed_barrier(ORGANIZER)
    simulation = session.simulation
    simulation.restart(SLOW_MEMBER)
    simulation.run_for(5)
    for barrier in (node.engine.chain.barrier for node in simulation.nodes[1:]):
        assert (list(barrier.distances), barrier.confirmed_ids) == ([bytes.fromhex(session.id)], set())
    session.close()
    session.wait_for_result(MEMBERS, timeout_seconds=MIN_ABSENCE_SECONDS + 15)


@parametrize_trigger(
    "signer", SLOW_MEMBER, ORGANIZER, "no member can tell a new session from one of an earlier release"
)
def test_signed_barrier_does_not_extend_a_new_session_beyond_closes_at(signer):
    closes_at = (
        Simulation(len(MEMBERS), seed=2, protocol_version=6).nodes[ORGANIZER].host.get_unix_seconds() + 20
    )
    session = start_signed_barrier(signer, closes_at=closes_at)
    session.simulation.run_for(20 + 2 * INPUT_CALL_SECONDS)
    assert session.simulation.get_status(HONEST_MEMBER, session.id) == "done"


@pytest.mark.parametrize("id_count", [1, 2])
def test_report_has_no_more_unconfirmed_ids_than_sessions(id_count):
    simulation, session_id = Simulation(len(MEMBERS), seed=2, protocol_version=6), bytes(32)
    simulation.run_for(5)
    engine = simulation.nodes[simulation.roster.neighbors[ORGANIZER][0]].engine
    engine.receive_frames(ORGANIZER, [encode(MigrationReport({session_id: 0}, {}, (session_id,) * id_count))])
    assert engine.counters["protocol_violations"] == id_count - 1


@pytest.mark.parametrize("release", ["version4-sessions"], indirect=True)
def test_closed_session_does_not_await_an_expelled_member(release):
    session_id = Upgrade(release, absent_members=MEMBERS).ids["closed"]
    network = upgrade_without_member(read_disks(release / "disks"), SLOW_MEMBER)
    network.run_for(10)
    expel_member(network, SLOW_MEMBER)
    network.wait_until_ended(session_id, network.list_live_members(), timeout_seconds=60)
    assert network.find_status(ORGANIZER, session_id).status == "done"
