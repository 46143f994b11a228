import io

import openpyxl
import pytest

from peermean.errors import InvalidInputError
from peermean.files.catalogs import read_catalog
from peermean.files.options import DEFAULT_OPTIONS
from peermean.statistics.catalog import LaneSpec

EXPECTED_LANES = [
    LaneSpec("CHI-ATL", 400, 6000.5, {"miles": 716, "equipment": "dry van"}),
    LaneSpec("ATL-SÃO", 1000, 2000, {}),
]


def create_workbook(rows):
    workbook, stream = openpyxl.Workbook(), io.BytesIO()
    for row in rows:
        workbook.active.append(row)
    workbook.save(stream)
    return stream.getvalue()


@pytest.mark.parametrize(
    "data",
    [
        "lane,min,max,miles,equipment\nCHI-ATL,400,6000.5,716,dry van\n\nATL-SÃO,1000,2000,,\n".encode(),
        "Lanes 2027\r\nOrigin;Destination;Miles;Equipment;Minimum;Maximum\r\n"
        "CHI;ATL;716;dry van;400;6.000,50\r\nATL;SÃO;;;1.000;2.000\r\n".encode("utf-8-sig"),
        create_workbook(
            [
                ["Lane", "Min", "Max", "Our cost", "Miles", "Equipment"],
                ["CHI-ATL", 400, 6000.5, 1873.25, 716, "dry van"],
                ["ATL-SÃO", "$1,000", 2000, 1500],
            ]
        ),
    ],
    ids=["csv", "european-csv", "xlsx-with-own-costs"],
)
def test_catalog_has_the_ranges_and_only_the_default_attributes(data):
    assert read_catalog(data, None, DEFAULT_OPTIONS) == EXPECTED_LANES


def test_requested_attributes_keep_codes_as_text():
    data = b"lane,min,max,Origin ZIP,Stops,miles\nA,1,2,02134,3,10\nB,1,2,60601,1,20\n"
    lanes = read_catalog(data, ["origin zip", "stops"], DEFAULT_OPTIONS)
    assert [lane.attributes for lane in lanes] == [
        {"origin zip": "02134", "stops": 3},
        {"origin zip": "60601", "stops": 1},
    ]


@pytest.mark.parametrize(
    ("text", "attribute_names", "message"),
    [
        ("lane,cost\nA,1\n", None, "no header row has the columns 'lane'"),
        ("lane,min,max\nA,1,\n", None, "row 2: max '' is not a number"),
        ("lane,min,max\n,1,2\n", None, "row 2: lane is empty"),
        ("lane,min,max\nA,1,400,6000\n", None, "row 2 has 4 fields, but the header has 3"),
        ("lane,min,max,miles\nA,1,2,far\n", None, "row 2: miles 'far' is not a number"),
        ("lane,min,max\nA,1,2\n", ["region"], "the attribute 'region' needs exactly one column"),
    ],
)
def test_invalid_catalog_names_the_cause(text, attribute_names, message):
    with pytest.raises(InvalidInputError, match=message):
        read_catalog(text.encode(), attribute_names, DEFAULT_OPTIONS)


def test_default_price_column_may_have_empty_cells():
    data = b"lane,min,max,Default_Price\nCHI-ATL,400,6000,1850.5\nATL-CHI,400,6000,\n"
    assert [lane.default_price for lane in read_catalog(data, None, DEFAULT_OPTIONS)] == [1850.5, None]
    with pytest.raises(InvalidInputError, match="row 2: default_price 'soon'"):
        read_catalog(data.replace(b"1850.5", b"soon"), None, DEFAULT_OPTIONS)
