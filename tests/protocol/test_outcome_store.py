"""A stored outcome refers to its announcement and history, and its own history is computed after it."""

import pytest

from peermean.errors import UnavailableError
from peermean.protocol.core.frames import HistoryReply
from peermean.protocol.core.timeouts import PROPAGATION_SECONDS
from peermean.protocol.engine.history_scheduler import MAX_HISTORY_DELAY_SECONDS
from peermean.protocol.sessions.outcome import decode_outcome
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import DAMAGED_VALUE
from peermean.testing.simulator import Simulation
from tests.protocol.frame_support import decode_frame
from tests.protocol.test_repair import MEMBER, MEMBERS, finish_session, restart_with_damage
from tests.protocol.transfer_support import create_spec


@pytest.fixture
def simulation():
    return Simulation(len(MEMBERS), seed=1)


def run_periods(simulation, count):
    sessions = []
    for number in range(count):
        sessions.append(FreightSession(simulation, number, dense=True))
        finish_session(sessions[-1])
    return sessions


def find_history_key(simulation, session, member=MEMBER):
    return next((key for key in simulation.nodes[member].disk if key.endswith(f"{session.id}/record")), None)


@pytest.mark.parametrize("is_history_served", [True, False])
def test_outcome_returns_after_damage_to_the_history_that_it_refers_to(simulation, is_history_served):
    first, second = run_periods(simulation, 2)
    node, transmit = simulation.nodes[MEMBER], simulation.transmit
    expected, stored = (
        decode_outcome(node.engine.owner.get_outcome(second.id)),
        node.disk[f"outcome/{second.id}"],
    )
    assert expected.progress.history not in stored
    assert expected.announcement.encoded_spec not in stored

    def transmit_unless_withheld(source, destination, data):
        if is_history_served or not isinstance(decode_frame(data), HistoryReply):
            transmit(source, destination, data)

    simulation.transmit = transmit_unless_withheld
    restart_with_damage(simulation, find_history_key(simulation, first))
    with pytest.raises(UnavailableError, match="being fetched"):
        node.engine.owner.get_outcome(second.id)
    simulation.run_for(10)
    assert decode_outcome(node.engine.owner.get_outcome(second.id)).progress == expected.progress
    assert (node.disk[find_history_key(simulation, first)] != DAMAGED_VALUE) == is_history_served


@pytest.mark.parametrize("is_outcome_damaged", [False, True])
def test_history_is_computed_after_a_crash_that_follows_the_result(simulation, is_outcome_damaged):
    (session,) = run_periods(simulation, 1)
    assert find_history_key(simulation, session) is None
    if is_outcome_damaged:
        restart_with_damage(simulation, "outcome/")
    else:
        simulation.restart(MEMBER)
        assert (
            simulation.nodes[MEMBER].engine.lifecycle.histories.get_latest_id("freight").hex() == session.id
        )
    simulation.run_for(10 * PROPAGATION_SECONDS)
    key = find_history_key(simulation, session, member=0)
    assert simulation.nodes[MEMBER].disk[key] == simulation.nodes[0].disk[key]
    assert not [key for key in simulation.nodes[MEMBER].disk if key.startswith("deferred-history/")]


def test_history_waits_for_a_bounded_time_while_another_session_is_closed(simulation):
    other_id = bytes.fromhex(simulation.announce(create_spec(1)))
    (session,) = run_periods(simulation, 1)
    simulation.partition({MEMBER}, set(MEMBERS) - {MEMBER})
    simulation.nodes[MEMBER].engine.lifecycle.registry.mark_closed(other_id)
    simulation.run_for(2 * PROPAGATION_SECONDS)
    assert find_history_key(simulation, session, member=0)
    assert not find_history_key(simulation, session)
    simulation.run_for(MAX_HISTORY_DELAY_SECONDS)
    assert find_history_key(simulation, session)
