import pytest

from peermean.files.periods import sort_period_indexes


@pytest.mark.parametrize(
    "periods",
    [
        ["2026-12", "2027-01", "2027-02"],
        ["2026-Q4", "2027-Q1", "2027-Q2"],
        ["2026-W52", "2027-W9", "2027-W10"],
        ["202612", "202701", "202702"],
        ["Dec 2026", "January 2027", "FEB 2027"],
        ["12/2026", "01/2027", "02/2027"],
        ["Q4 2026", "Q1 2027", "Q2 2027"],
    ],
)
def test_periods_with_a_year_are_sorted_by_date(periods):
    announced = [periods[1], periods[2], periods[0]]
    assert [announced[index] for index in sort_period_indexes(announced)] == periods


@pytest.mark.parametrize(
    "periods",
    [
        ["Jan", "Feb", "Mar"],
        ["Nov", "Dec", "Jan"],
        ["week 52", "week 1"],
        ["12/01/2026", "01/02/2027"],
        ["2027-03", "2027-Q2"],
        [],
    ],
)
def test_other_periods_stay_in_announcement_order(periods):
    assert sort_period_indexes(periods) == list(range(len(periods)))
