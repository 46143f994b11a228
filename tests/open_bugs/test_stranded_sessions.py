"""Sessions of a superseded roster version that cannot end."""

from contextlib import suppress

import pytest

from peermean.errors import NotFoundError
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import kill_nodes
from tests.alliance.test_periods_across_versions import create_node, run_new_nodes
from tests.node.support import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-replaced-organizer-key.md")
def test_organizer_with_a_replaced_key_cancels_its_open_session(tmp_path):
    with run_alliance(tmp_path) as alliance:
        previous, *others = alliance.nodes
        session_id = alliance.announce_session("van")
        node, request = create_node(alliance, tmp_path, previous.name)
        roster = alliance.assemble_amendment(updated=[request])
        kill_nodes([previous])
        with run_new_nodes(roster, [node], others), node.create_client() as client:
            with suppress(NotFoundError):
                client.cancel_session(session_id)
                wait_until(lambda: alliance.clients[1].get_session(session_id).is_final)
            assert alliance.clients[1].get_session(session_id).status == "refused"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-unclosed-deadline-locks-period.md")
def test_member_with_too_few_clocks_records_that_it_has_no_input():
    simulation = Simulation(15, seed=1)
    member = 9
    engine = simulation.nodes[member].engine
    session = FreightSession(
        simulation, submitters=[], closes_at=engine.services.host.get_unix_seconds() + 60
    )
    simulation.run_for(10)
    for index in set(range(15)) - {member, *sorted(simulation.roster.neighbors[member])[-3:]}:
        simulation.crash(index)
    simulation.run_for(300)
    assert engine.lifecycle.registry.unfinished[bytes.fromhex(session.id)].is_closed_without_input
