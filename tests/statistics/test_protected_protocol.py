"""Protected sessions through the whole protocol, over several periods, with a liar and an absent member."""

import msgspec
import numpy as np
import pytest

from peermean.protocol.sessions.outcome import verify_outcome
from peermean.statistics.spec import Constraint
from peermean.testing.cheaters import get_engine_class
from peermean.testing.simulator import Simulation
from tests.statistics.markets import SESSIONS, compute_errors, generate_table
from tests.statistics.support import get_column

LIAR, ABSENT = 17, 3
PERIOD_COUNT = 3


@pytest.mark.parametrize(
    ("kind", "is_linked", "max_error"),
    [
        ("mean", False, 3),
        ("median", False, 4),
        ("weighted price", True, 8),
        ("curve price", False, 8),
    ],
)
@pytest.mark.usefixtures("publish_unstable_prices")
def test_unchanged_files_give_a_protected_result_in_every_period(kind, is_linked, max_error):
    table = generate_table(17, 17, lane_count=600)
    spec = table.create_spec(kind)
    if is_linked:
        constraints = (Constraint({"L0": 1, "L1": 1}, max=10**6),)
        spec = table.create_spec(
            kind, objective=msgspec.structs.replace(spec.objective, constraints=constraints)
        )
    submissions = table.create_submissions(spec)
    simulation = Simulation(LIAR + 1, seed=1, cheaters={LIAR: get_engine_class("max-input")})
    for period in range(PERIOD_COUNT):
        session_id = simulation.announce(msgspec.structs.replace(spec, period=str(period)))
        for member, submission in enumerate(submissions):
            if (member, period) != (ABSENT, 1):
                simulation.submit(member, session_id, submission)
        simulation.run_for(0.05)
        simulation.close(session_id)
        simulation.wait_until_final(session_id, range(LIAR))

        result = simulation.get_result(0, session_id)
        assert all(simulation.get_result(member, session_id) == result for member in range(LIAR))
        verify_outcome(simulation.roster, simulation.nodes[ABSENT].engine.owner.get_outcome(session_id))
        assert simulation.roster.members[LIAR].name in result.counted
        assert result.protections.pass_count == 1
        assert result.protections.has_random_weights
        errors = compute_errors(get_column(result.lanes, SESSIONS[kind][0]), table.compute_statistic(kind))
        assert len(errors) == spec.lane_count
        assert np.median(errors) < max_error
