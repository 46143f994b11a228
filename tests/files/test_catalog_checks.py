"""A catalog publishes all lanes that its organizer sees, and none of the organizer's own costs."""

import pytest

from peermean.errors import InvalidInputError
from peermean.files.catalogs import read_catalog
from peermean.files.options import DEFAULT_OPTIONS, ReadOptions
from tests.files.support import build_workbook, save_workbook

ROWS = [["Lane", "Min", "Max"], ["SEA-PDX", 400, 6000]]


@pytest.mark.parametrize(
    ("text", "name"),
    [
        (",,,Cost per\nlane,min,max,km\nSEA-PDX,400,6000,2.61\n", "km"),
        (",,,Our cost per,\nlane,min,max,load,mi\nSEA-PDX,400,6000,900,2.61\n", "mi"),
        ("lane,min,max,mi\nSEA-PDX,400,6000,$2.61\n", "mi"),
        ("lane,min,max,equipment\nSEA-PDX,400,6000,$412.75\n", "equipment"),
        ("lane,min,max,equipment\nSEA-PDX,400,6000,412\nDEN-SLC,400,6000,leased\n", "equipment"),
    ],
)
def test_column_that_may_hold_costs_is_published_only_on_request(text, name):
    with pytest.raises(InvalidInputError, match="may hold your own costs; set attributes"):
        read_catalog(text.encode(), None, DEFAULT_OPTIONS)
    assert read_catalog(text.encode(), [], DEFAULT_OPTIONS)[0].attributes == {}
    assert list(read_catalog(text.encode(), [name], DEFAULT_OPTIONS)[0].attributes) == [name]


def test_title_and_range_group_do_not_qualify_the_distance():
    data = b"Lanes,Range,,\nlane,min,max,miles\nSEA-PDX,400,6000,174\n"
    assert read_catalog(data, None, DEFAULT_OPTIONS)[0].attributes == {"miles": 174}


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("DEN-SLC,400,6000\nlane,min,max\nSEA-PDX,400,6000\n", "above the header"),
        ("lane,min,max\nSEA-PDX,400,6000\nTotal,400,6000\n", "may be a total"),
        ("lane,min,max,currency\nSEA-PDX,400,6000,USD\nDEN-SLC,400,6000,CAD\n", "has currency CAD"),
        ('lane,min,max,note\nSEA-PDX,400,6000,"\nDEN-SLC,400,6000,"\n', "a quoted field spans 2 lines"),
    ],
)
def test_ambiguous_row_is_an_error(text, message):
    with pytest.raises(InvalidInputError, match=message):
        read_catalog(text.encode(), None, DEFAULT_OPTIONS)


def test_lane_on_a_further_sheet_is_an_error():
    data = save_workbook(build_workbook(A=ROWS, B=[["DEN-SLC", 400, 6000]]))
    with pytest.raises(InvalidInputError, match="sheet 'B' may have a lane in row 1"):
        read_catalog(data, None, DEFAULT_OPTIONS)
    assert len(read_catalog(data, None, ReadOptions(sheet="A"))) == 1


@pytest.mark.parametrize(("dimensions", "key"), [("row_dimensions", 2), ("column_dimensions", "B")])
def test_hidden_range_is_an_error(dimensions, key):
    workbook = build_workbook(A=ROWS)
    getattr(workbook["A"], dimensions)[key].hidden = True
    with pytest.raises(InvalidInputError, match="hidden in the worksheet"):
        read_catalog(save_workbook(workbook), None, DEFAULT_OPTIONS)
