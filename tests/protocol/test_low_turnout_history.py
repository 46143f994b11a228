"""A session below `min_history_share` places no band, but ages and removes bands and records its prices."""

from dataclasses import replace

import numpy as np
import pytest

from peermean.protocol.sessions.outcome import verify_outcome
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.protected.history import MAX_AGE, History
from peermean.statistics.protected.history_merging import merge_histories
from peermean.statistics.protected.low_turnout import restrict_summary
from peermean.statistics.spec import Objective, SessionSpec
from peermean.statistics.submission import Submission
from peermean.testing.simulator import Simulation

MEMBER_COUNT = 32
LOW_TURNOUT = 7
"""The simulator's `min_history_share` asks for 8."""
LANES = [LaneSpec(name, 400, 6000) for name in "AB"]


class Topic:
    def __init__(self, member_count=MEMBER_COUNT):
        self.simulation = Simulation(member_count, seed=1)
        self.period = 0

    def run_session(self, input_count, costs, **fields):
        """Return the result, and the bands with which the session ran."""
        simulation = self.simulation
        self.period += 1
        spec = SessionSpec("topic", str(self.period), LANES, objective=Objective("quadratic"), **fields)
        session_id = simulation.announce(spec)
        for member in range(input_count):
            member_costs = np.array(costs) * (100 + member % 3)
            simulation.submit(member, session_id, Submission(np.ones(2, bool), member_costs))
        simulation.run_for(1)
        simulation.close(session_id)
        simulation.wait_until_final(session_id, range(MEMBER_COUNT))
        verified = verify_outcome(simulation.roster, simulation.nodes[0].engine.owner.get_outcome(session_id))
        layout = verified.outcome.create_part(simulation.roster).layout
        return simulation.get_result(0, session_id), getattr(layout, "bands", None)


def test_band_that_a_low_turnout_contradicts_is_removed_and_its_prices_are_recorded():
    topic = Topic()
    first, _ = topic.run_session(MEMBER_COUNT, [1000, 1000])
    second, _ = topic.run_session(LOW_TURNOUT, [1050, 1500])
    _, bands = topic.run_session(LOW_TURNOUT, [1050, 1500])
    assert bands.has_band.tolist() == [True, False]
    assert bands.centers[0] == pytest.approx(100 * first.lanes[0].mean, abs=1)
    assert bands.prices == pytest.approx([100 * lane.price for lane in second.lanes])


def test_large_move_at_a_low_turnout_withholds_a_lane_for_one_period():
    topic = Topic()
    topic.run_session(MEMBER_COUNT, [500, 500])
    assert topic.run_session(LOW_TURNOUT, [500, 5000])[0].lanes[1].mean is None
    assert topic.run_session(LOW_TURNOUT, [500, 5000])[0].lanes[1].mean == pytest.approx(5050, rel=0.1)


def test_low_turnout_places_no_band_and_renews_none():
    topic = Topic()
    topic.run_session(LOW_TURNOUT, [1000, 1000])
    assert not topic.run_session(MEMBER_COUNT, [1000, 1000])[1].has_band.any()
    has_bands = [topic.run_session(LOW_TURNOUT, [1000, 1000])[1].has_band.any() for _ in range(MAX_AGE + 1)]
    assert has_bands == [True] * MAX_AGE + [False]


def test_exact_session_with_the_minimum_of_inputs_records_its_prices():
    topic = Topic(member_count=48)
    topic.run_session(48, [1000, 1000])
    result, _ = topic.run_session(5, [2000, 2000], mode="exact")
    _, bands = topic.run_session(48, [1200, 1200])
    assert bands.prices == pytest.approx([100 * lane.price for lane in result.lanes])


def test_concurrent_session_with_another_catalog_does_not_restore_a_removed_band():
    def update_history(lanes, history, center):
        previous = History(SessionSpec("topic", "1", lanes), history)
        values = np.ones(len(lanes))
        bands = replace(previous.read_bands(), centers=center * values, counts=10 * values)
        return previous.encode_update(bands, values > 0)

    history = update_history(LANES, b"", 100_000)
    summaries = [
        restrict_summary(SessionSpec("topic", "2", [lane]), history, update_history([lane], history, 240_000))
        for lane in LANES
    ]
    merged = History(SessionSpec("topic", "3", LANES), merge_histories(summaries, [2, 2]))
    assert not merged.read_bands().has_band.any()
