"""The exposure ledger recognizes costs from which their set has moved away."""

import pytest

from tests.protocol.test_exposure import COSTS, Member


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
