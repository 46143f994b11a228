"""Exports with one row per load: filters, dates, row counts, outliers and saved options."""

from datetime import date, datetime

import pytest

from peermean.errors import InvalidInputError
from peermean.files.costs.submissions import parse_file
from peermean.files.options import ReadOptions, parse_option_pairs
from peermean.statistics.periods import parse_period
from tests.files.support import SPEC, create_spec, create_workbook, preview_file, read_costs

LOADS = """Load,Shipped,Equipment,Month,O City,O State,D City,D State,Linehaul
1,2/27/2027,Reefer,Feb,Portland,OR,Boise,ID,900
2,3/1/2027,Reefer,Mar,Portland,OR,Boise,ID,1000
3,3/31/2027 11:30 PM,Reefer,Mar,Portland,OR,Boise,ID,1100
4,3/9/2027,Van,Mar,Portland,OR,Boise,ID,600
5,3/9/2027,Reefer,Mar,Portland,ME,Boise,ID,7000
6,4/1/2027,Reefer,Apr,Portland,OR,Boise,ID,1300
Total,,,,,,,,11900
"""
OREGON, MAINE = "Portland, OR - Boise, ID", "PORTLAND ME-BOISE ID"
MAPPING = {
    "origin_column": ("O City", "O State"),
    "destination_column": ("D City", "D State"),
    "cost_column": "Linehaul",
    "volume_source": "rows",
}
ALL_DATES = {"value_meaning": ("Shipped:*=count", "Month:*=count")}
REEFER = {"filter_column": "Equipment", "filter_value": "reefer"}


def create_load_spec(period="2027-03"):
    return create_spec(OREGON, MAINE, period=period, statistics=("weighted_mean",), max_volume=100)


def read_loads(period="2027-03", saved=None, **options):
    preview = preview_file(LOADS, create_load_spec(period), saved, **options)
    return {lane.lane: (lane.cost, lane.volume) for lane in preview.lanes}


def save_options(data=LOADS, spec=None, **options):
    return parse_file(data.encode(), spec or create_load_spec(), ReadOptions(**options)).options_to_save


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (ALL_DATES, {OREGON: (980, 5), MAINE: (7000, 1)}),
        ({"duplicates": "max", **ALL_DATES}, {OREGON: (1300, 5), MAINE: (7000, 1)}),
        ({"date_column": "Shipped", **REEFER}, {OREGON: (1050, 2), MAINE: (7000, 1)}),
        ({"date_column": "Shipped", "date_from": "2027-03-31"}, {OREGON: (1100, 1)}),
        ({"date_column": "Shipped", "date_to": "2027-03-01"}, {OREGON: (1000, 1)}),
        ({"date_column": "Shipped", "date_from": "2027-03-31", "date_to": "2027-04-30"}, {OREGON: (1200, 2)}),
        (
            {"filter_column": ("Equipment", "O State"), "filter_value": ("Reefer", "OR"), **ALL_DATES},
            {OREGON: (1075, 4)},
        ),
        (
            {"filter_column": ("Month", "Month"), "filter_value": ("Feb", "Apr"), **ALL_DATES},
            {OREGON: (1100, 2)},
        ),
    ],
)
def test_rows_are_selected_and_counted(options, expected):
    assert read_loads(**MAPPING, **options) == expected


def test_report_accounts_for_every_row():
    preview = preview_file(LOADS, create_load_spec(), date_column="Shipped", **MAPPING, **REEFER)
    assert (preview.filtered_row_count, preview.row_count) == (3, 4)
    assert (len(preview.lanes), preview.merged_row_count, preview.skipped_row_count) == (2, 1, 1)


@pytest.mark.parametrize(
    ("period", "options", "message"),
    [
        ("2027-07", {"date_column": "Shipped"}, "no row has a date from 2027-07-01 to 2027-07-31"),
        ("spring", {"date_column": "Shipped"}, "period 'spring' is not a calendar period"),
        ("2027-03", {"date_from": "2027-03-01"}, "need date_column"),
        ("2027-03", {"date_column": "Load"}, "row 2: Load '1' is not a date"),
        ("2027-03", {"filter_column": "Month", "filter_value": "May"}, "no row has filter_value 'May'"),
    ],
)
def test_selection_error_names_the_cause(period, options, message):
    with pytest.raises(InvalidInputError, match=message):
        read_loads(period, **MAPPING, **options)


@pytest.mark.parametrize(
    "cell",
    [
        "2027-03-14T08:00:00Z",
        "14.03.2027",
        "3/14/27",
        "14-Mar-27",
        "March 14, 2027",
        20270314,
        46460.5,
        datetime(2027, 3, 14, 8),
    ],
)
def test_date_forms(cell):
    data = create_workbook(
        [["lane", "cost", "day"], ["SEA-PDX", 700, cell], ["DEN-SLC", 800, date(2027, 3, 15)]]
    )
    assert read_costs(data, date_column="day", date_from="2027-03-14", date_to="2027-03-14") == {
        "SEA-PDX": 700
    }


def test_ambiguous_dates_need_evidence_or_an_order():
    text = "lane,cost,day\nSEA-PDX,700,03/04/2027\nDEN-SLC,800,04/03/2027\n"
    with pytest.raises(InvalidInputError, match=r"ambiguous \(2027-03-04 or 2027-04-03\); set date_order"):
        read_costs(text, date_column="day")
    assert read_costs(text, date_column="day", date_order="mdy") == {"SEA-PDX": 700}
    assert read_costs(text + "HOU-MSY,900,25/04/2027\n", date_column="day") == {"DEN-SLC": 800}


@pytest.mark.parametrize(
    ("period", "expected"),
    [
        ("2028", ("2028-01-01", "2028-12-31")),
        ("2028-Q2", ("2028-04-01", "2028-06-30")),
        ("2028-02", ("2028-02-01", "2028-02-29")),
        ("2027-W01", ("2027-01-04", "2027-01-10")),
        ("2027-03-14", ("2027-03-14", "2027-03-14")),
        ("2027-13", ()),
    ],
)
def test_calendar_periods(period, expected):
    assert tuple(map(str, parse_period(period) or ())) == expected


def test_repeated_option_is_combined_or_rejected():
    pairs = [("filter_column", "a"), ("filter_value", "1"), ("filter_column", "b"), ("filter_value", "2")]
    assert parse_option_pairs(pairs).filters == [("a", "1"), ("b", "2")]
    with pytest.raises(InvalidInputError, match="equally often"):
        parse_option_pairs(pairs[:3])
    with pytest.raises(InvalidInputError, match="lane_column is set twice, to 'a' and 'b'"):
        parse_option_pairs([("lane_column", "a"), ("lane_column", "b")])
    assert parse_option_pairs([("cost_column", "a"), ("cost_column", "b")]).cost_columns == ["a", "b"]


def create_loads(*costs):
    return "lane,cost\n" + "".join(f"SEA-PDX,{cost}\n" for cost in costs)


@pytest.mark.parametrize("typo", [14000, 140, 0])
def test_typo_among_similar_loads_is_an_error_until_a_rule_is_set(typo):
    text = create_loads(*[1400] * 7, typo)
    with pytest.raises(InvalidInputError, match=f"row 9, lane 'SEA-PDX': cost {typo} is an outlier"):
        read_costs(text, duplicates="mean")
    for rule, cost in (("skip", 1400), ("keep", (9800 + typo) / 8)):
        preview = preview_file(text, duplicates="mean", outliers=rule)
        assert preview.lanes[0].cost == cost
        assert [(item.row, item.median, item.is_counted) for item in preview.outliers] == [
            (9, 1400, rule == "keep")
        ]


@pytest.mark.parametrize(
    ("costs", "rule", "expected_rows"),
    [
        ((1400, 1500, 2950), "mean", []),
        ((1400, 1500, 5000), "mean", [4]),
        ((1400, 14000), "mean", [3]),
        ((50, 100, 200, 450, 1600), "mean", [2, 6]),
        ((1400, 1500, 14000), "min", [4]),
    ],
)
def test_other_outliers_are_counted_and_reported(costs, rule, expected_rows):
    outliers = preview_file(create_loads(*costs), duplicates=rule).outliers
    assert [item.row for item in outliers if item.is_counted] == expected_rows


@pytest.mark.parametrize("dates", [{}, {"date_from": "2027-03-01", "date_to": "2027-03-31"}])
def test_saved_options_follow_the_period(dates):
    saved = save_options(date_column="Shipped", **dates, **MAPPING, **REEFER)
    assert read_loads("2027-04", saved) == {OREGON: (1300, 1)}
    assert read_loads("2027-03", saved, filter_column="Equipment", filter_value="Van") == {OREGON: (600, 1)}
    assert read_loads("2027-04", saved, **MAPPING, **ALL_DATES) == read_loads(**MAPPING, **ALL_DATES)
    with pytest.raises(InvalidInputError, match="no header row"):
        read_loads("2027-04", saved, saved_options="ignore")


@pytest.mark.parametrize(
    ("february", "march", "message"),
    [
        (
            {"date_column": "Shipped", "date_from": "2027-02-01", "date_to": "2027-02-28"},
            {"date_from": "2027-03-01", "date_to": "2027-03-31"},
            "had date_from 2027-02-01 and date_to 2027-02-28; set date_from and date_to for period '2027-04'",
        ),
        (
            {"filter_column": "Month", "filter_value": "Feb", **ALL_DATES},
            {"filter_column": "Month", "filter_value": "Mar"},
            "selected 'Feb' in column 'Month'; set all filters again",
        ),
    ],
)
def test_saved_selection_of_dates_does_not_carry_over(february, march, message):
    saved = save_options(**MAPPING, **february)
    assert read_loads("2027-03", saved) == {OREGON: (900, 1)}
    with pytest.raises(InvalidInputError, match=message):
        read_loads("2027-04", saved)
    assert read_loads("2027-04", saved, **march) == {OREGON: (900, 3), MAINE: (7000, 1)}


def test_saved_options_do_not_apply_to_another_kind_of_file():
    assert (
        preview_file("Lane;Cost\nSEA-PDX;700\n", saved=save_options(**MAPPING, **ALL_DATES)).saved_options
        == {}
    )
    text = "lane,load,cost\nSEA-PDX,1,700\nSEA-PDX,2,800\n"
    saved = save_options(text, SPEC, duplicates="mean")
    assert preview_file(text, saved=saved).saved_options == {"duplicates": "mean"}
    with pytest.raises(InvalidInputError, match="duplicate lane"):
        preview_file(text.replace("load", "week"), saved=saved)


def test_saved_encoding_does_not_reject_another_file():
    options = ReadOptions(encoding="utf-16", **MAPPING, **ALL_DATES)
    saved = parse_file(LOADS.encode("utf-16"), create_load_spec(), options).options_to_save
    assert read_costs("lane;cost\nSEA-PDX;1700\n", saved=saved) == {"SEA-PDX": 1700}


def test_sheet_and_kept_outliers_are_not_saved():
    assert save_options(
        sheet="March", outliers="keep", hidden_cells="keep", **MAPPING, **ALL_DATES
    ) == save_options(**MAPPING, **ALL_DATES)
