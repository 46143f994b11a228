"""An organizer's request is acknowledged only once it survives the loss of the organizer's disk."""

import pytest

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core import frames
from peermean.protocol.sessions.replication import MAX_PENDING_QUERIES
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk

MEMBER_COUNT = 12
OTHERS = range(1, MEMBER_COUNT)
EXPECTED_STATUSES = {"announcement": "open", "close": "done", "cancellation": "refused"}


def send_request(session, kind):
    """Return the request's session ID, and a list that gets an item once the request is acknowledged."""
    simulation, session_id, acknowledgements = session.simulation, session.id, []
    node = simulation.nodes[0]
    owner = node.engine.owner
    if kind == "announcement":
        session_id = FreightSession(simulation, number=1, submitters=[]).id
    else:
        request = owner.close_session if kind == "close" else owner.cancel_session
        node.execute(node.host, lambda: request(session_id))
    node.execute(
        node.host, lambda: owner.call_when_replicated(session_id, lambda: acknowledgements.append(1))
    )
    return session_id, acknowledgements


@pytest.mark.parametrize("kind", EXPECTED_STATUSES)
def test_request_is_not_acknowledged_while_only_possible_cheaters_have_it(kind):
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session, reachable = FreightSession(simulation), simulation.roster.neighbors[0][:FAULT_BOUND]
    simulation.partition([0, *reachable], set(OTHERS) - set(reachable))
    _, acknowledgements = send_request(session, kind)
    simulation.run_for(60)
    assert not acknowledgements
    simulation.heal()
    simulation.run_until(acknowledgements.copy)


@pytest.mark.parametrize("kind", EXPECTED_STATUSES)
def test_acknowledged_request_survives_a_power_loss_and_the_organizer_disk(kind):
    simulation = Simulation(MEMBER_COUNT, seed=1)
    for node in simulation.nodes[1:]:
        node.max_commit_seconds = 0.2
    session = FreightSession(simulation)
    simulation.run_for(2)
    session_id, acknowledgements = send_request(session, kind)
    simulation.run_until(acknowledgements.copy, step_seconds=0.0005)
    for member in OTHERS:
        simulation.crash(member)
    replace_disk(simulation, 0, {})
    for member in OTHERS:
        simulation.restart(member)
    simulation.run_for(60)
    assert {simulation.get_status(member, session_id) for member in OTHERS} == {EXPECTED_STATUSES[kind]}


def test_answers_of_other_members_and_repeated_answers_do_not_count():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session, neighbors = FreightSession(simulation), simulation.roster.neighbors[0]
    simulation.partition([0], OTHERS)
    _, acknowledgements = send_request(session, "close")
    answer = frames.ReplicationAnswer(frames.ReplicationQuery(bytes.fromhex(session.id), True, False))
    for peer in [*set(OTHERS) - set(neighbors), *neighbors[:FAULT_BOUND] * 2]:
        simulation.nodes[0].engine.receive_frames(peer, [frames.encode(answer)])
    assert not acknowledgements
    simulation.nodes[0].engine.receive_frames(neighbors[-1], [frames.encode(answer)])
    assert acknowledgements


def test_pending_queries_are_bounded():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    engine = simulation.nodes[simulation.roster.neighbors[0][0]].engine
    queries = [
        frames.encode(frames.ReplicationQuery(index.to_bytes(32), False, False))
        for index in range(MAX_PENDING_QUERIES + 10)
    ]
    engine.receive_frames(0, queries)
    engine.receive_frames(0, [frames.encode(frames.ReplicationQuery(bytes(10**6), False, False))])
    engine.receive_frames(engine.services.neighbors[-1], queries[:1])
    assert engine.counters["protocol_violations"] == 2
    assert list(map(len, engine.lifecycle.replication._pending_queries.values())) == [MAX_PENDING_QUERIES]


def test_announcement_right_after_a_cancellation_opens_another_session():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation)
    send_request(session, "cancellation")
    assert simulation.announce(session.spec) != session.id


def test_announcement_after_a_cancellation_that_lost_returns_the_finished_session():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation)
    simulation.run_until(send_request(session, "close")[1].copy, step_seconds=0.0005)
    simulation.partition([0], OTHERS)
    session.wait_for_result(OTHERS)
    send_request(session, "cancellation")
    simulation.heal()
    session.wait_for_result([0])
    assert simulation.announce(session.spec) == session.id


def test_cancellation_that_is_acknowledged_before_closes_at_wins_after_a_partition():
    simulation = Simulation(20, seed=1)
    session = FreightSession(simulation, closes_at=simulation.nodes[0].host.get_unix_seconds() + 30)
    minority = [0, *simulation.roster.neighbors[0][:3]]
    simulation.partition(minority, set(range(20)) - set(minority))
    _, acknowledgements = send_request(session, "cancellation")
    simulation.run_for(20)
    is_acknowledged = bool(acknowledgements)
    simulation.run_for(60)
    simulation.heal()
    simulation.wait_until_final(session.id, [0])
    assert not is_acknowledged or simulation.get_status(0, session.id) == "refused"
