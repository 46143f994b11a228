"""The exposure ledger recognizes costs from which their set has moved away."""

import numpy as np
import pytest

from peermean.protocol.sessions import exposure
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
        member.commit_withdrawal(record)
    member.store = member.open_store()
    expected_count = {"corrected": 10, "withdrawn": 10, "counted": 9}[ending]
    moved_count = {"corrected": 51, "withdrawn": 50, "counted": 56}[ending]
    assert member.count_accepted([COSTS] * 60) == expected_count
    assert [item.used_count for item in member.store.exposure.build_report().cost_sets] == [60, moved_count]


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
            member.commit_withdrawal(record)
    assert accepted_count == 60


@pytest.mark.parametrize("excursion", [[-1], [3.5, 5]])
@pytest.mark.parametrize("max_record_count", [exposure.MAX_RECORD_COUNT, 15 * len(COSTS)])
def test_files_between_nearly_equal_ones_do_not_renew_their_budget(excursion, max_record_count, monkeypatch):
    monkeypatch.setattr(exposure, "MAX_RECORD_COUNT", max_record_count)
    member, levels = Member(), [0, *np.linspace(1.7, 1.8, 55), *excursion]
    assert member.count_accepted([scale_costs(1 + level / 100) for level in levels]) == len(levels)
    assert member.count_accepted([scale_costs(1.022)] * 60) == 4


def find_repeated_lanes(costs, earlier):
    is_close = np.abs(costs - earlier) <= 0.02 * earlier
    return is_close & (2 * is_close.sum() > len(costs))


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(("lane_count", "deviation"), [(1, 0), (5, 0.01), (5, 0.03), (15, 0.005), (41, 0)])
def test_exposure_is_the_number_of_matching_files_unless_moving_sets_have_more(seed, lane_count, deviation):
    """The reference keeps every file, and the moving sets of release 0.3.0."""
    member, random = Member(), np.random.default_rng(seed)
    base_costs, level, records = generate_costs(seed, lane_count), 0, []
    contributions, set_costs = {}, {}
    for _ in range(150):
        action = random.choice(["submit", "correct", "withdraw", "restart"], p=[0.7, 0.1, 0.1, 0.1])
        is_new = not records or action in ("submit", "restart")
        record = member.create_record() if is_new else records.pop(random.integers(len(records)))
        used_set_ids = {set_id for _, set_id in contributions.values()}
        contributions.pop(record.topic, None)
        if action == "restart":
            member.store = member.open_store()
        if action == "withdraw" and not is_new:
            member.commit_withdrawal(record)
            continue
        level = level if random.random() < 0.3 else 0.9 * level + random.uniform(-0.025, 0.025)
        costs = np.round([*base_costs.values()] * random.lognormal(level, deviation, lane_count), 2)
        receipt = member.submit_costs(dict(zip(base_costs, costs, strict=True)), record, allow_repeat=True)

        file_counts = sum(find_repeated_lanes(costs, earlier) for earlier, _ in contributions.values())
        set_counts = sum(find_repeated_lanes(costs, set_costs[item]) for _, item in contributions.values())
        assert receipt.used_count == 1 + np.max([file_counts, set_counts])
        set_id = member.store.locks.get_lock(record).charge.set_id
        matching_ids = {item for item in used_set_ids if find_repeated_lanes(costs, set_costs[item]).any()}
        assert set_id in matching_ids if matching_ids else set_id not in set_costs
        contributions[record.topic], set_costs[set_id] = (costs, set_id), costs
        records.append(record)
