"""A slow summation adds neither slots nor result votes, and a stalled one blocks no other session."""

from functools import partial
from unittest.mock import patch

import pytest

from peermean.protocol.chain.admitted_sessions import MAX_SUMMING_SLOT_COUNT, SATURATION_SECONDS
from peermean.protocol.core.timeouts import JOINT_RESULT_ROUND_TRIPS, MIN_ROUND_TRIP_SECONDS
from peermean.protocol.summation.component import SummationComponent
from tests.protocol.chain_support import (
    assert_all_counted,
    close_in_one_slot,
    create_sessions,
    create_simulation,
    get_slot_number,
    list_statuses,
    record_openings,
)


def publish_shares(simulation, withheld_calls):
    for component, *arguments in withheld_calls:
        node = simulation.nodes[component.services.own_index]
        node.execute(node.host, partial(component._publish_shares, *arguments))


@pytest.mark.parametrize("is_stalled_forever", [False, True])
def test_manifests_wait_for_a_bounded_time_while_the_summation_is_saturated(monkeypatch, is_stalled_forever):
    simulation, openings, withheld_calls = create_simulation(), record_openings(monkeypatch), []
    sessions = create_sessions(simulation, MAX_SUMMING_SLOT_COUNT + 3)
    first_sessions, later_sessions = sessions[:MAX_SUMMING_SLOT_COUNT], sessions[MAX_SUMMING_SLOT_COUNT:]
    with patch.object(SummationComponent, "_publish_shares", lambda *call: withheld_calls.append(call)):
        for session in sessions:
            session.close()
            simulation.run_for(0.5)
    assert openings.keys() == {session.id for session in first_sessions}

    if is_stalled_forever:
        simulation.run_for(SATURATION_SECONDS)
    else:
        publish_shares(simulation, withheld_calls)
        simulation.run_for(1)
    assert all(list_statuses(simulation, session) == {"done"} for session in later_sessions)
    assert_all_counted(later_sessions if is_stalled_forever else sessions)
    assert len(set(map(get_slot_number, later_sessions))) == 1


@pytest.mark.parametrize("is_last_session_stalled", [False, True])
def test_joint_result_splits_only_once_totals_stop_arriving(is_last_session_stalled):
    simulation, withheld_calls = create_simulation(), []
    sessions = create_sessions(simulation, 4)
    with patch.object(SummationComponent, "_publish_shares", lambda *call: withheld_calls.append(call)):
        close_in_one_slot(*sessions)
        simulation.run_for(0.5)
    published_sessions = sessions[:-1] if is_last_session_stalled else sessions
    for session in published_sessions:
        publish_shares(simulation, [call for call in withheld_calls if call[1].hex() == session.id])
        simulation.run_for(0.6 * JOINT_RESULT_ROUND_TRIPS * MIN_ROUND_TRIP_SECONDS)
    assert_all_counted(published_sessions)
    runs = [node.engine.counters["separate_result_runs"] for node in simulation.nodes]
    assert set(runs) == {len(published_sessions) if is_last_session_stalled else 0}
