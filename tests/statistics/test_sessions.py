"""Every session type through the whole protocol, with a liar and with faults at seeded moments."""

import msgspec
import pytest

from peermean.protocol.sessions.outcome import verify_outcome
from peermean.statistics.curves import tabulate_curves
from peermean.statistics.spec import Constraint, Objective, decode_spec
from peermean.statistics.submission import create_extreme_submission
from peermean.testing.cheaters import get_engine_class
from peermean.testing.cheaters.trials import SETTLING_SECONDS
from peermean.testing.freight import MAX_VOLUME, generate_market
from peermean.testing.simulator import Simulation
from tests.statistics.support import aggregate_submissions

MEMBER_COUNT = 24
LIAR, PAUSED, RESTARTED = 5, 11, 17
LINKS = (Constraint({"CHI-ATL": 1, "ATL-CHI": -1}, 10, 10),)
SESSIONS = {
    "weighted mean": {"statistics": ("mean", "weighted_mean")},
    "ranks": {"statistics": ("mean", "trimmed_mean", "quartiles"), "bucket_count": 25},
    "asymmetric": {"objective": Objective("quadratic", below_cost_penalty=3)},
    "linked quadratic": {"objective": Objective("quadratic", constraints=LINKS)},
    "linked curves": {"objective": Objective("curve", max_slope=100, constraints=LINKS)},
}


def create_submission(spec, market, member):
    if member == LIAR:
        return create_extreme_submission(spec)
    submission = market.get_submission(member)
    if not spec.needs_curves:
        return submission
    curves = {
        name: [(cost - 100, 300), (cost, 0), (cost + 100, 100)]
        for name, cost, is_served in zip(
            spec.lane_names, submission.costs / 100, submission.present, strict=True
        )
        if is_served
    }
    return tabulate_curves(spec, curves)


@pytest.mark.parametrize("fault_seconds", [0.0, 0.2, 0.33])
@pytest.mark.parametrize("name", SESSIONS)
def test_every_node_publishes_the_statistics_of_the_counted_inputs(name, fault_seconds):
    market = generate_market(MEMBER_COUNT, 8, seed=1)
    document = market.get_spec_document("topic", "period", max_volume=MAX_VOLUME, **SESSIONS[name])
    spec = decode_spec(msgspec.json.encode(document))
    submissions = [create_submission(spec, market, member) for member in range(MEMBER_COUNT)]
    simulation = Simulation(MEMBER_COUNT, seed=len(name))
    session_id = simulation.announce(spec)
    for member, submission in enumerate(submissions):
        simulation.submit(member, session_id, submission)
    simulation.run_for(0.05)

    simulation.close(session_id)
    simulation.run_for(fault_seconds)
    simulation.pause(PAUSED)
    simulation.crash(RESTARTED)
    simulation.wait_until_final(session_id, simulation.list_live_members())
    simulation.resume(PAUSED)
    simulation.restart(RESTARTED)
    simulation.wait_until_final(session_id, range(MEMBER_COUNT))

    result = simulation.get_result(0, session_id)
    assert all(simulation.get_result(member, session_id) == result for member in range(MEMBER_COUNT))
    verify_outcome(simulation.roster, simulation.nodes[RESTARTED].engine.owner.get_outcome(session_id))
    counted = {simulation.roster.get_index(name) for name in result.counted}
    assert set(range(MEMBER_COUNT)) - counted <= {PAUSED, RESTARTED}, result.excluded
    expected = aggregate_submissions(spec, [submissions[member] for member in counted], MEMBER_COUNT)
    assert result.lanes == expected.decode_lanes(simulation.roster.byzantine_bound)
    assert result.lanes[0].mean is not None


@pytest.mark.parametrize("strategies", [("out-of-range", "drift"), ("equivocate", "withhold")])
@pytest.mark.parametrize("name", SESSIONS)
def test_cheaters_do_not_change_the_statistics_of_the_counted_inputs(name, strategies):
    member_count = 12
    market = generate_market(member_count, 4, seed=2, dense=True)
    document = market.get_spec_document("topic", "period", max_volume=MAX_VOLUME, **SESSIONS[name])
    spec = decode_spec(msgspec.json.encode(document))
    submissions = [create_submission(spec, market, member) for member in range(member_count)]
    cheaters = dict(zip((3, 8), map(get_engine_class, strategies), strict=True))
    simulation = Simulation(member_count, seed=len(name), cheaters=cheaters)
    session_id = simulation.announce(spec)
    for member, submission in enumerate(submissions):
        simulation.submit(member, session_id, submission)
    simulation.run_for(0.05)

    simulation.close(session_id)
    honest_members = set(range(member_count)) - cheaters.keys()
    simulation.wait_until_final(session_id, honest_members)
    simulation.run_for(SETTLING_SECONDS)

    statuses = (simulation.nodes[member].engine.owner.get_status(session_id) for member in honest_members)
    observed_names = {item.member for status in statuses for item in status.observations}
    for member, strategy in zip(cheaters, strategies, strict=True):
        if strategy == "out-of-range":  # A failed proof names its owner only if that was its own issuer.
            assert any(
                simulation.nodes[peer].engine.counters["entry_invalid_proofs"] for peer in honest_members
            )
        else:
            assert (simulation.roster.members[member].name in observed_names) == (strategy != "withhold")
    result = simulation.get_result(0, session_id)
    assert all(simulation.get_result(member, session_id) == result for member in honest_members)
    counted = {simulation.roster.get_index(name) for name in result.counted}
    assert counted >= honest_members
    assert "out-of-range" not in strategies or 3 not in counted
    expected = aggregate_submissions(spec, [submissions[member] for member in counted], member_count)
    assert result.lanes == expected.decode_lanes(simulation.roster.byzantine_bound)
