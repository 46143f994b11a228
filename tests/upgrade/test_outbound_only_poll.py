"""An outbound-only organizer ends a half-opened session, although it cannot connect to every member."""

import pytest

from peermean.protocol.core.frames import MissingOutcome, OutcomeQuery, encode
from peermean.testing.resources import Resources
from peermean.testing.simulator import Simulation
from tests.upgrade.support import create_stored_session
from tests.upgrade.test_interrupted_sessions import store_released_close

MEMBERS = range(12)
MEMBER, ORGANIZER = MEMBERS[-2:]


def interrupt_session(outbound_only_count, absent_members=()):
    resources = Resources(outbound_only_share=outbound_only_count / len(MEMBERS))
    simulation = Simulation(
        len(MEMBERS), seed=1, organizer_count=len(MEMBERS), resources=resources, protocol_version=6
    )
    session = create_stored_session(simulation, organizer=ORGANIZER)
    store_released_close(session, version=2, locked_members=MEMBERS)
    for member in MEMBERS:
        if member not in absent_members:
            simulation.restart(member)
    return session


@pytest.mark.parametrize("outbound_only_count", [1, 2, 3])
def test_interrupted_session_is_refused(outbound_only_count):
    session = interrupt_session(outbound_only_count)
    session.simulation.run_for(60)
    assert {session.simulation.get_status(member, session.id) for member in MEMBERS} == {"refused"}


def test_two_neighbors_cannot_report_for_an_absent_member():
    session = interrupt_session(2, [MEMBER])
    simulation, session_id = session.simulation, bytes.fromhex(session.id)
    simulation.run_for(10)
    for neighbor in simulation.roster.neighbors[MEMBER][:2]:
        simulation.nodes[neighbor].host.send_frame(ORGANIZER, encode(MissingOutcome(session_id, b"", MEMBER)))
    simulation.run_for(30)
    assert not simulation.nodes[0].engine.lifecycle.registry.get_record(session_id).denial


def test_two_neighbors_cannot_request_a_denial():
    session = interrupt_session(2, [ORGANIZER])
    simulation, session_id = session.simulation, bytes.fromhex(session.id)
    simulation.run_for(10)
    for neighbor in simulation.roster.neighbors[MEMBER][:2]:
        simulation.nodes[neighbor].host.send_frame(MEMBER, encode(OutcomeQuery(session_id, True, MEMBER)))
    simulation.run_for(30)
    assert not simulation.nodes[MEMBER].engine.lifecycle.registry.get_record(session_id).denial
