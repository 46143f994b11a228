"""Statistics that release 0.3.0 accepted together get no announcement and no input."""

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.errors import InvalidInputError
from peermean.protocol.sessions import announcement, submissions
from peermean.statistics.spec import Objective
from peermean.statistics.submission import Submission
from peermean.testing.simulator import Simulation
from tests.open_bugs.test_statistics import RANGE, create_inputs
from tests.statistics.support import create_spec
from tests.upgrade.support import stop_for_upgrade, store_inputs, suspend_chain

CURVE = Objective("curve", max_slope=50)
TRIMMED = create_spec([RANGE], trim_count=1, statistics=("trimmed_mean",))
SPECS = [
    *(replace(TRIMMED, statistics=("weighted_mean", "trimmed_mean"), max_volume=cap) for cap in (1, 2)),
    *(
        replace(TRIMMED, objective=item)
        for item in (Objective("quadratic"), Objective("quadratic", 1.001), CURVE)
    ),
    create_spec([RANGE], statistics=("weighted_mean",), max_volume=500, objective=CURVE),
]


@pytest.mark.parametrize("spec", SPECS)
def test_combination_is_rejected_but_its_stored_session_opens(monkeypatch, spec):
    simulation = Simulation(9, seed=1)
    with pytest.raises(InvalidInputError, match="weighted_mean"):
        simulation.announce(spec)
    with monkeypatch.context() as released:
        released.setattr(announcement, "check_combination", lambda _: None)
        session_id = simulation.announce(spec)
    simulation.run_for(5)
    simulation.restart(1)
    simulation.run_for(5)
    assert simulation.get_status(1, session_id) == "open"
    with pytest.raises(InvalidInputError, match=None if spec.needs_curves else "trim_count"):
        simulation.submit(1, session_id, create_inputs(1)[0])


@pytest.mark.parametrize(("spec", "expected_status"), [(SPECS[0], "refused"), (SPECS[-1], "done")])
def test_stored_inputs_are_withheld_only_if_the_result_would_expose_one(monkeypatch, spec, expected_status):
    simulation = Simulation(9, seed=1)
    slopes = np.linspace(-1, 1, CURVE.grid_size)[np.newaxis] if spec.needs_curves else None
    with monkeypatch.context() as released:
        for module in (announcement, submissions):
            released.setattr(module, "check_combination", lambda _: None)
        suspend_chain(simulation)
        session_id = simulation.announce(spec)
        submissions_by_member = {
            member: Submission(np.ones(1, bool), np.array([180_000 + member]), np.ones(1, int), slopes)
            for member in range(9)
        }
        store_inputs(simulation, session_id, submissions_by_member)
    stop_for_upgrade(simulation)
    for member in range(9):
        simulation.restart(member)
    simulation.close(session_id)
    simulation.wait_until_final(session_id, range(9))
    assert simulation.get_status(1, session_id) == expected_status
