"""The history checker reports a band that a session below `min_history_share` has placed."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from peermean.protocol.sessions import outcome
from peermean.protocol.sessions.contributions import OpenedSession
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission
from peermean.testing.history_checks import _iterate_merged_ancestors, _list_possible_sources
from peermean.testing.protection_checks import check_band_origin, check_band_sources
from peermean.testing.simulator import Simulation
from tests.protocol.test_low_turnout_history import LANES, LOW_TURNOUT, MEMBER_COUNT


@pytest.mark.parametrize(("is_restricted", "expected"), [(True, []), (False, ["protection"])])
@pytest.mark.parametrize("mode", ["protected", "exact"])
def test_band_of_a_lane_that_only_a_low_turnout_opened_is_reported(
    monkeypatch, mode, is_restricted, expected
):
    if not is_restricted:
        monkeypatch.setattr(outcome, "restrict_summary", lambda _spec, _history, summary: summary)
    simulation, results = Simulation(MEMBER_COUNT, seed=1), []
    periods = [(MEMBER_COUNT, LANES[:1]), (LOW_TURNOUT, LANES[1:]), (MEMBER_COUNT, LANES)]
    for period, (input_count, lanes) in enumerate(periods):
        session_mode = mode if input_count == LOW_TURNOUT else "protected"
        session_id = simulation.announce(SessionSpec("topic", str(period), lanes, mode=session_mode))
        for member in range(input_count):
            costs = np.full(len(lanes), 1000 * (100 + member % 3))
            simulation.submit(member, session_id, Submission(np.ones(len(lanes), bool), costs))
        simulation.run_for(1)
        simulation.close(session_id)
        simulation.wait_until_final(session_id, range(MEMBER_COUNT))
        results.insert(0, msgspec.to_builtins(simulation.get_result(0, session_id)))
    roster, ancestors = simulation.roster, results[1:]
    opened = OpenedSession(roster, simulation.nodes[0].engine.owner.get_outcome(session_id))
    failures = [*check_band_origin(opened, roster, ancestors), *check_band_sources(opened, roster, ancestors)]
    assert [check for check, _ in failures] == expected


def test_only_earlier_and_concurrent_results_can_be_the_source_of_a_band():
    parent_ids = {"first": None, "own": "first", "concurrent": "first", "next": "own", "last": "next"}
    results = {key: {"id": key, "topic": "van", "history_session": item} for key, item in parent_ids.items()}
    spec = SimpleNamespace(topic="van")
    sessions = {key: SimpleNamespace(spec=spec, list_results=[item].copy) for key, item in results.items()}
    sources = _list_possible_sources(SimpleNamespace(sessions=sessions), results["own"])
    assert [item["id"] for item in sources] == ["first", "concurrent"]


@pytest.mark.parametrize(
    ("own_parent_ids", "expected"),
    [
        (["b"], ["b", "a"]),
        (["b", "d", "c"], ["b", "d", "c", "a"]),
        (["e", "c"], ["e", "b", "c", "a"]),
    ],
)
def test_ancestors_are_ordered_by_age_and_then_by_parent_index(own_parent_ids, expected):
    parent_ids = {"a": [None], "b": ["a"], "c": ["a"], "d": ["a"], "e": ["b"], "own": own_parent_ids}
    results = {key: {"id": key, "history_session": item[0]} for key, item in parent_ids.items()}
    sessions = {
        key: SimpleNamespace(concurrent_ids=parent_ids[key][1:], list_results=[item].copy)
        for key, item in results.items()
    }
    ancestors = _iterate_merged_ancestors(SimpleNamespace(sessions=sessions), results["own"])
    assert [item["id"] for item in ancestors] == expected
