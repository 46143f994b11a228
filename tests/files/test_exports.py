import io
import json

import openpyxl
import pytest

from peermean.errors import InvalidInputError
from peermean.files.costs.submissions import read_submission
from peermean.files.reports.results import export_dataframe, export_result
from peermean.files.reports.templates import export_template
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.spec import SessionSpec

LANE_NAMES = ["00123", "=1+1", "1-2", "São Paulo"]
SPEC = SessionSpec("dry-van", "2027-01", tuple(LaneSpec(name, 400, 6000.5) for name in LANE_NAMES))
RESULT = {
    "counted": ["member-0000"],
    "excluded": {"member-0003": "no input"},
    "lanes": [
        {"lane": "00123", "count": 6, "mean": 1873.25, "median": None},
        {"lane": "=1+1", "count": 2, "mean": None, "median": None},
    ],
}


def test_csv_escapes_formulas_and_leaves_withheld_cells_empty():
    assert export_result(RESULT, "csv") == b"lane,count,mean,median\r\n00123,6,1873.25,\r\n'=1+1,2,,\r\n"


def test_workbook_stores_lane_names_as_text_and_lists_members():
    workbook = openpyxl.load_workbook(io.BytesIO(export_result(RESULT, "xlsx")))
    assert [(cell.value, cell.data_type) for cell in workbook["Lanes"]["A"][1:]] == [
        ("00123", "s"),
        ("=1+1", "s"),
    ]
    assert workbook["Lanes"]["C2"].value == 1873.25
    assert list(workbook["Members"].values)[1:] == [
        ("member-0000", "counted", None),
        ("member-0003", "excluded", "no input"),
    ]


def test_json_round_trips():
    assert json.loads(export_result(RESULT, "json")) == RESULT


def test_dataframe_has_numeric_statistics_and_text_lanes():
    frame = export_dataframe(RESULT)
    assert frame["lane"].tolist() == ["00123", "=1+1"]
    assert frame["mean"].sum() == 1873.25
    assert frame["median"].dtype == float


def test_unknown_format_is_rejected():
    with pytest.raises(InvalidInputError, match="format 'pdf' is not supported"):
        export_result(RESULT, "pdf")


def test_filled_csv_template_is_a_valid_submission():
    template = export_template(SPEC, "csv")
    assert template.decode("utf-8-sig").splitlines()[:2] == ["lane,cost,min,max", "00123,,400.00,6000.50"]
    with pytest.raises(InvalidInputError, match="no cost for any lane"):
        read_submission(template, SPEC)
    assert read_submission(template.replace(b",,", b",500,"), SPEC).costs.tolist() == [50000] * 4


def test_filled_workbook_template_is_a_valid_submission():
    workbook = openpyxl.load_workbook(io.BytesIO(export_template(SPEC, "xlsx")))
    workbook.active["B3"] = 512.5
    stream = io.BytesIO()
    workbook.save(stream)
    assert read_submission(stream.getvalue(), SPEC).costs.tolist() == [0, 51250, 0, 0]


def test_csv_names_unapplied_constraints_except_for_a_result_of_the_previous_release():
    protections = {"unapplied_constraints": [f"constraints[{index}]" for index in range(23)]}
    old, new = (
        export_result(RESULT | {"protections": protections | fields}, "csv").splitlines()[1]
        for fields in ({}, {"substitute_prices": {}})
    )
    assert old == b"00123,6,1873.25,,unapplied constraints"
    assert b"unapplied constraints: constraints[0], constraints[1], " in new
    assert new.endswith(b'constraints[19] and 3 more"')


def test_dataframe_types_do_not_depend_on_the_withheld_lanes():
    published = {"lane": "A", "margin": 2.5, "outside_count": 1, "withheld_reason": None}
    withheld = {"lane": "B", "margin": None, "outside_count": None, "withheld_reason": "too_few_contributors"}
    for lanes in ([published], [withheld], [published, withheld]):
        assert list(map(str, export_dataframe({"lanes": lanes}).dtypes))[1:] == ["float64", "Int64", "string"]
