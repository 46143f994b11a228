"""A stream of announcements shares a few slots, and nothing else waits for their pauses."""

import pytest

from peermean.protocol.chain import admission_pacer
from peermean.testing.checked_network import CheckedNetwork
from tests.protocol.engine.support import MEMBER_COUNT

SESSION_COUNT = 16


@pytest.fixture(autouse=True)
def pace_small_alliances(monkeypatch):
    monkeypatch.setattr(admission_pacer, "MIN_PACED_MEMBER_COUNT", 0)


def list_admission_views():
    """Return the view of each slot that admits a stream of announcements."""
    network, views = CheckedNetwork(MEMBER_COUNT, seed=7, max_delay_seconds=0.02), []
    chain = network.get_engine(0).chain
    chain.decision_listeners.append(lambda _, decision, __: views.append(decision.view))
    for index in range(SESSION_COUNT):
        network.announce_session(topic=f"topic {index}")
        network.simulation.run_for(0.1)
    network.simulation.run_until(lambda: len(chain.sessions.states) == SESSION_COUNT)
    assert not any(network.get_engine(member).services.delays for member in network.members)
    return views


def test_pauses_save_a_third_of_the_slots_of_a_stream_and_change_no_view(monkeypatch):
    views = list_admission_views()
    monkeypatch.setattr(admission_pacer, "PAUSE_FACTOR", 0)
    assert 3 * len(views) <= 2 * len(list_admission_views())
    assert set(views) == {0}


def test_manifest_does_not_wait_for_a_pause(monkeypatch):
    monkeypatch.setattr(admission_pacer, "PAUSE_FACTOR", 1000)
    monkeypatch.setattr(admission_pacer, "MAX_PAUSE_ROUND_TRIPS", 1000)
    network, decisions = CheckedNetwork(MEMBER_COUNT, seed=7), []
    chain = network.get_engine(0).chain
    session_id = network.announce_session()
    network.simulation.run_until(lambda: chain.sessions.states)
    chain.decision_listeners.append(lambda _, decision, value: decisions.append((decision.view, value)))
    network.announce_session(topic="another topic")
    network.simulation.run_for(0.5)
    assert decisions == []
    network.close_session(session_id)
    network.simulation.run_until(lambda: decisions)
    ((view, value),) = decisions
    assert (view, len(value.agenda.closed_ids), len(value.agenda.participants)) == (0, 1, 1)
