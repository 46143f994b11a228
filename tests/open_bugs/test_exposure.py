"""Open bugs in what an organizer or colluders learn, and in the rules on repeats."""

import numpy as np
from msgspec.structs import replace

from peermean.errors import RepeatedDataError
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk
from tests.open_bugs.test_statistics import expect_failure
from tests.protocol.test_exposure import COSTS, Member, generate_costs
from tests.protocol.test_renamed_lanes import rename_lanes


def is_rejected(error_class, submit, *arguments):
    try:
        submit(*arguments)
    except error_class:
        return True
    return False


@expect_failure("without names, costs that vary by more than their gaps look like unrelated ones")
def test_renamed_lanes_with_dense_varying_costs_share_one_exposure_budget():
    random = np.random.default_rng(1)
    varied_costs = random.uniform(1000, 3000, 2000) * random.uniform(0.995, 1.005, (70, 2000))
    cost_sets = [rename_lanes(dict(enumerate(row)), index) for index, row in enumerate(varied_costs)]
    assert Member().count_accepted(cost_sets) <= 60


@expect_failure("the summaries of earlier inputs are only on the member's own disk")
def test_exact_repeat_is_recognized_after_a_lost_disk():
    simulation = Simulation(9, seed=1)
    session = FreightSession(simulation, dense=True)
    session.close()
    session.wait_for_result(range(9))
    replace_disk(simulation, 5, {})
    simulation.wait_until_final(session.id, [5])
    repeat_id = simulation.announce(replace(session.spec, period="another"))
    assert is_rejected(RepeatedDataError, simulation.submit, 5, repeat_id, session.market.get_submission(5))


@expect_failure("one close cost in few catalogs looks like a lane that unrelated topics share")
def test_one_varying_lane_in_changing_small_catalogs_gets_one_budget():
    cost_sets = [
        dict(list(COSTS.items())[index // 40 :: 50]) | {"DAL-ATL": 1234 + index / 100} for index in range(80)
    ]
    assert Member().count_accepted(cost_sets) <= 60


@expect_failure("renamed and changed costs are compared only with a catalog of the same size")
def test_renamed_lanes_with_drifting_costs_in_shrinking_catalogs_share_one_exposure_budget():
    costs = np.array(list(generate_costs(0, 200).values()))
    cost_sets = [rename_lanes(dict(enumerate(costs[index:] * 1.0002**index)), index) for index in range(70)]
    assert Member().count_accepted(cost_sets) <= 60
