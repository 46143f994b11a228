"""Manifests wait while three slots are summing, and then share a slot."""

from unittest.mock import patch

import pytest

from peermean.protocol.chain.admitted_sessions import MAX_SUMMING_SLOT_COUNT, SATURATION_SECONDS
from peermean.protocol.summation.component import SummationComponent
from tests.protocol.chain_support import (
    assert_all_counted,
    create_sessions,
    create_simulation,
    get_slot_number,
    list_statuses,
    record_openings,
)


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
        for component, *arguments in withheld_calls:
            node = simulation.nodes[component.services.own_index]
            node.execute(node.host, lambda call=(component, *arguments): call[0]._publish_shares(*call[1:]))
        simulation.run_for(1)
    assert all(list_statuses(simulation, session) == {"done"} for session in later_sessions)
    assert_all_counted(later_sessions if is_stalled_forever else sessions)
    assert len(set(map(get_slot_number, later_sessions))) == 1
