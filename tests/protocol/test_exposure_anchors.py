"""The exposure ledger recognizes costs from which their set has moved away."""

import numpy as np
import pytest

from tests.protocol.test_exposure import COSTS, Member, generate_costs


def scale_costs(factor):
    return {name: factor * cost for name, cost in COSTS.items()}


@pytest.mark.parametrize("ending", ["corrected", "withdrawn", "counted"])
def test_small_steps_away_from_a_file_do_not_renew_its_budget(ending):
    member = Member()
    member.count_accepted([COSTS] * 50)
    records = (
        [member.create_record()] * 6 if ending == "corrected" else [member.create_record() for _ in range(6)]
    )
    for step, record in enumerate(records, 1):
        member.submit_costs(scale_costs(1.015**step), record)
    for record in records if ending == "withdrawn" else ():
        member.store.withdraw_submission(record)
    member.store = member.open_store()
    expected_count = {"corrected": 9, "withdrawn": 10, "counted": 4}[ending]
    assert member.count_accepted([COSTS] * 60) == expected_count
    assert [item.used_count for item in member.store.exposure.build_report().cost_sets] == [60]


def test_costs_that_a_set_left_a_year_ago_are_new():
    member = Member()
    for step in range(6):
        member.submit_costs(scale_costs(1.015**step))
    member.advance_days(200)
    member.submit_costs(scale_costs(1.015**5))
    member.advance_days(200)
    assert member.submit_costs().used_count == 1


def test_inputs_without_lanes_take_no_row_of_the_ledger():
    member = Member()
    member.submit_costs({}, is_standing=True)
    assert not member.node.host.list_keys("lock/exposure/set/")


def test_topic_that_reaches_the_earlier_costs_of_another_keeps_its_budget():
    weeks = [scale_costs(factor * (1 + 0.15 * week / 52)) for week in range(52) for factor in (1, 1.1)]
    assert Member().count_accepted(weeks) == 104


def test_independent_costs_on_few_lanes_do_not_accumulate_in_one_set():
    random, costs = np.random.default_rng(0), generate_costs(0, 5)
    weeks = [{name: cost * random.lognormal(0, 0.03) for name, cost in costs.items()} for _ in range(52)]
    assert Member().count_accepted(weeks, is_standing=True) == 52


def test_costs_of_a_set_that_has_moved_on_count_in_the_budget_and_the_report():
    member = Member()
    steps = [scale_costs(1.015**step) for step in range(1, 6)]
    assert member.count_accepted([COSTS] * 25 + steps + steps[-1:] * 25) == 55
    member.store = member.open_store()
    assert member.count_accepted([COSTS] * 60) == 34  # The first step is within 2% too.
    assert [item.used_count for item in member.store.exposure.build_report().cost_sets] == [60, 55]


@pytest.mark.parametrize("seed", range(5))
def test_no_withdrawn_random_walk_gets_a_file_beyond_its_budget(seed):
    member, random, accepted_count = Member(), np.random.default_rng(seed), 0
    for _ in range(25):
        accepted_count += member.count_accepted([COSTS] * 4)
        factors = np.exp(random.uniform(-0.019, 0.019, 8).cumsum())
        records = [member.create_record() for _ in factors]
        for factor, record in zip(factors, records, strict=True):
            member.submit_costs(scale_costs(factor), record, allow_repeat=True)
        for record in records:
            member.store.withdraw_submission(record)
    assert accepted_count == 60
