"""A session gets its topic's newest history, whatever its organizer and its proposer claim."""

import pytest
from msgspec.structs import replace

from peermean.protocol.core.timeouts import MAX_LAG_SECONDS
from peermean.testing.scenario import FreightSession
from tests.protocol.chain_support import (
    MEMBERS,
    create_composition,
    create_simulation,
    get_slot_leader,
    get_slot_number,
    send_composition,
)

pytestmark = pytest.mark.dealing_only


@pytest.fixture
def simulation():
    return create_simulation()


def run_period(simulation, number, **fields):
    session = FreightSession(simulation, number, **fields)
    session.close()
    simulation.wait_until_final(session.id, simulation.list_live_members())
    return session


def test_next_period_uses_the_history_and_a_member_without_it_fetches_it(simulation):
    first, second = run_period(simulation, 0), FreightSession(simulation, 1)
    simulation.nodes[(get_slot_leader(simulation, 1) + 1) % len(MEMBERS)].host.delete_prefix("lock/history/")
    second.close()
    result = second.wait_for_result(MEMBERS)
    assert (len(result.counted), result.history_session) == (len(MEMBERS), first.id)


@pytest.mark.parametrize("has_old_history", [False, True])
@pytest.mark.parametrize("is_announced_early", [False, True])
def test_proposer_cannot_choose_an_old_or_empty_history(simulation, has_old_history, is_announced_early):
    early_session = FreightSession(simulation, 2) if is_announced_early else None
    first, second = run_period(simulation, 0), run_period(simulation, 1)
    simulation.run_for(MAX_LAG_SECONDS * is_announced_early)
    third = early_session or FreightSession(simulation, 2)
    send_composition(
        simulation, create_composition(third, history=first if has_old_history else None), MEMBERS
    )
    third.close()
    assert third.wait_for_result(MEMBERS).history_session == second.id
    assert get_slot_number(third) == 3


def test_proposer_that_lacks_a_recent_result_causes_no_retry(simulation):
    second = FreightSession(simulation, 1)
    run_period(simulation, 0)
    send_composition(simulation, create_composition(second), MEMBERS)
    second.close()
    assert second.wait_for_result(MEMBERS).history_session is None
    assert get_slot_number(second) == 1


def test_proposer_cannot_name_a_deferred_history_of_another_topic(simulation):
    """No member could load it after a restart, so the consumed session might never end."""
    second = FreightSession(simulation, 1)
    other = FreightSession(simulation, 0, submitters=())
    other.id = simulation.announce(replace(other.spec, topic="other"))
    for member in MEMBERS:
        simulation.submit(member, other.id, other.market.get_submission(member))
    other.close()
    simulation.wait_until_final(other.id, MEMBERS)
    send_composition(simulation, create_composition(second, history=other), MEMBERS)
    second.close()
    chains = [node.engine.chain for node in simulation.nodes]
    simulation.run_until(lambda: any(chain.head.number > 1 for chain in chains), step_seconds=0.001)
    for member in MEMBERS:
        simulation.restart(member)
    assert len(second.wait_for_result(MEMBERS).counted) == len(MEMBERS)
