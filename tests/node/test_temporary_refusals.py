"""A request that a retry can complete gets no final error, and an adoption repeats no announcement."""

import asyncio
import json
from unittest.mock import AsyncMock, MagicMock

import pytest

from peermean.api.documents import SessionListQuery
from peermean.cli.sessions import resolve_session_id, show_status
from peermean.errors import ForbiddenError, NotFoundError, UnavailableError
from peermean.files.costs.approved_terms import Upload
from peermean.files.options import ReadOptions
from peermean.node.owner.sessions import SessionService
from peermean.node.runtime.engines import RosterEngine
from peermean.owner.inputs import InputRequest
from peermean.statistics.spec import decode_spec
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.alliance.support import create_document, create_file
from tests.faults.test_recovery import replace_disk
from tests.node.test_roster_transition import amend_roster


def create_service(engines):
    return SessionService(engines, MagicMock(error=None, read={}.get, list_lost_keys=lambda _: []))


@pytest.mark.parametrize(
    ("change", "expected"), [("replace key", UnavailableError), ("remove organizer", ForbiddenError)]
)
def test_announcement_before_the_reload_of_a_rotated_key_may_be_retried(change, expected):
    roster = Simulation(10, seed=1).roster
    engines = MagicMock(
        current=None, own_name=roster.members[0].name, latest_roster=amend_roster(roster, change)
    )
    spec = decode_spec(json.dumps(create_document("van")).encode())
    with pytest.raises(expected):
        asyncio.run(create_service(engines).announce_session(spec))


def test_announcement_that_is_resent_during_an_adoption_returns_the_first_session():
    simulation, next_simulation = Simulation(10, seed=1), Simulation(10, seed=2)
    session_id = FreightSession(simulation).id
    version, next_version = (
        RosterEngine(item.roster, item.nodes[0].engine) for item in (simulation, next_simulation)
    )
    service = create_service(
        engines := MagicMock(current=version, versions=[version], holds_announcements=False)
    )

    async def adopt_version(_spec):
        engines.current, engines.versions = next_version, [version, next_version]

    service._solver.check_feasibility, service._wait_until_replicated = adopt_version, AsyncMock()
    assert asyncio.run(service.announce_session(version.engine.owner.get_spec(session_id))) == session_id
    assert next_version.engine.owner.list_sessions() == []


@pytest.mark.parametrize("method_name", ["close_session", "cancel_session", "withdraw_input"])
def test_session_is_unknown_only_once_the_node_has_caught_up(method_name):
    simulation = Simulation(10, seed=1)
    session_id = FreightSession(simulation).id
    replace_disk(simulation, 0, {})
    version = RosterEngine(simulation.roster, simulation.nodes[0].engine)
    method = getattr(create_service(MagicMock(current=version, versions=[version])), method_name)
    arguments = [InputRequest(1, lambda: None)] * (method_name == "withdraw_input")
    with pytest.raises(UnavailableError):
        asyncio.run(method(session_id, *arguments))
    simulation.run_until(lambda: version.engine.owner.is_ready)
    with pytest.raises(NotFoundError):
        asyncio.run(method("0" * 64, *arguments))


def test_submission_to_an_unfetched_session_may_be_retried():
    simulation = Simulation(10, seed=1)
    session_id = FreightSession(simulation).id
    replace_disk(simulation, 0, {})
    version = RosterEngine(simulation.roster, simulation.nodes[0].engine)
    service = create_service(MagicMock(current=version, versions=[version]))
    upload, request = Upload(session_id, create_file(2000), ReadOptions()), InputRequest(1, lambda: None)
    with pytest.raises(UnavailableError):
        asyncio.run(service.submit_input(upload, False, request))
    simulation.run_until(lambda: version.engine.owner.is_ready)
    with pytest.raises(NotFoundError):
        asyncio.run(service.submit_input(upload._replace(session_id="0" * 64), False, request))


def test_search_for_the_prefix_of_an_unfetched_session_may_be_retried():
    simulation = Simulation(10, seed=1)
    session_id = FreightSession(simulation).id
    replace_disk(simulation, 0, {})
    version = RosterEngine(simulation.roster, simulation.nodes[0].engine)
    service = create_service(MagicMock(current=version, versions=[version]))
    service.find_rows = lambda _: []
    client = MagicMock(get_session_page=lambda query: asyncio.run(service.get_session_page(query)))
    with pytest.raises(UnavailableError):
        resolve_session_id(client, session_id[:8])
    assert client.get_session_page(SessionListQuery()).sessions == []
    simulation.run_until(lambda: version.engine.owner.is_ready)
    with pytest.raises(NotFoundError):
        resolve_session_id(client, "0" * 8)


def test_status_of_an_unfetched_session_may_be_retried(monkeypatch):
    simulation = Simulation(10, seed=1)
    session_id = FreightSession(simulation).id
    replace_disk(simulation, 0, {})
    version = RosterEngine(simulation.roster, simulation.nodes[0].engine)
    service = create_service(MagicMock(current=version, versions=[version]))
    service.find_rows = lambda _: []
    client = MagicMock(get_session_page=lambda query: asyncio.run(service.get_session_page(query)))
    client.get_session, client.__enter__.return_value = service.get_session, client
    monkeypatch.setattr("peermean.client.Client.from_config", lambda _: client)
    with pytest.raises(UnavailableError):
        show_status(session_id)
    simulation.run_until(lambda: version.engine.owner.is_ready)
    with pytest.raises(NotFoundError):
        show_status("0" * 64)
