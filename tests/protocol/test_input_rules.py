"""Which inputs a manifest must count before a protected session opens its counts."""

import pytest

from peermean.membership import policy
from peermean.protocol.sessions.migration import RELEASED_SESSIONS_KEY
from peermean.testing.cheaters.trials import get_first_leader, get_roster
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.upgrade.support import create_stored_session, stop_for_upgrade


def test_early_close_of_a_topic_with_history_is_refused():
    """Five inputs, three of them an organizer's and its colluders', would show two members' lanes."""
    simulation, members = Simulation(48, seed=1), range(48)
    statuses = []
    for number, input_count in enumerate((48, 5, 6)):
        session = FreightSession(simulation, number, submitters=range(input_count), mode="protected")
        session.close()
        simulation.wait_until_final(session.id, members)
        statuses.append(simulation.nodes[0].engine.owner.get_status(session.id))
    assert [status.status for status in statuses] == ["done", "refused", "done"]
    assert "too few inputs: 5 of the required 6" in statuses[1].reason


def test_early_close_of_a_new_topic_is_refused():
    simulation = Simulation(48, seed=1)
    for input_count, expected_status in ((5, "refused"), (6, "done")):
        session = FreightSession(simulation, input_count, submitters=range(input_count), mode="protected")
        session.close()
        simulation.wait_until_final(session.id, range(48))
        assert simulation.get_status(0, session.id) == expected_status


def test_default_policy_refuses_a_new_topic_below_a_quarter_of_the_members(monkeypatch):
    monkeypatch.setattr(policy, "IMPLIED_SESSION_POLICY", policy.SessionPolicy())
    simulation = Simulation(40, seed=1)
    for input_count, expected_status in ((5, "refused"), (9, "refused"), (10, "done")):
        session = FreightSession(simulation, input_count, submitters=range(input_count), mode="protected")
        session.close()
        simulation.wait_until_final(session.id, range(40))
        assert simulation.get_status(0, session.id) == expected_status


def upgrade_members(simulation, upgraded_members):
    """The other members have first run release 0.4.0, and only then received the unfinished sessions."""
    stop_for_upgrade(simulation)
    for node in simulation.nodes:
        if node.index in upgraded_members:
            del node.disk[RELEASED_SESSIONS_KEY]
        simulation.restart(node.index)
    simulation.run_for(10)


def run_upgraded_session(upgraded_members):
    """Run a new topic with 5 inputs, which `upgraded_members` have had under release 0.3.0."""
    simulation = Simulation(48, seed=1)
    session = create_stored_session(simulation, range(5), mode="protected")
    upgrade_members(simulation, upgraded_members)
    session.close()
    simulation.wait_until_final(session.id, range(48), timeout_seconds=600)
    return {simulation.get_status(member, session.id) for member in range(48)}


@pytest.mark.parametrize("has_first_coordinator", [True, False])
def test_session_from_before_the_upgrade_keeps_its_minimum(has_first_coordinator):
    coordinator = get_first_leader(get_roster(48), "manifest")
    members = [member for member in range(48) if has_first_coordinator or member != coordinator]
    assert run_upgraded_session(members) == {"done"}


@pytest.mark.parametrize("upgraded_count", [6, 24])
def test_session_that_too_few_members_had_before_the_upgrade_is_refused(upgraded_count):
    coordinator = get_first_leader(get_roster(48), "manifest")
    assert run_upgraded_session({coordinator, *range(upgraded_count)}) == {"refused"}


@pytest.mark.parametrize(("first_input_count", "expected_status"), [(5, "done"), (48, "refused")])
def test_only_bands_raise_the_minimum_of_a_session_from_before_the_upgrade(
    first_input_count, expected_status
):
    simulation, fields = Simulation(48, seed=1), {"mode": "protected", "objective": {"type": "quadratic"}}
    sessions = []
    for number, input_count in enumerate((first_input_count, 5)):
        sessions.append(
            create_stored_session(simulation, range(input_count), number=number, dense=True, **fields)
        )
        upgrade_members(simulation, range(48))
        sessions[-1].close()
        simulation.wait_until_final(sessions[-1].id, range(48), timeout_seconds=600)
    assert [simulation.get_status(0, session.id) for session in sessions] == ["done", expected_status]
