"""Ordinary files that the reader takes for ambiguous ones."""

import pytest

from peermean.errors import InvalidInputError
from tests.files.support import create_spec, read_costs
from tests.open_bugs.support import expect_failure

SPEC, LOAD_OPTIONS = (
    create_spec("CHI-ATL", "DAL-LAX", "MEM-IND"),
    {"cost_column": "Amount", "volume_source": "rows"},
)
HEADER = "Load,Lane,Amount\n"
ROWS = "48211,CHI-ATL,1800.00\n48215,CHI-ATL,2000.00\n48244,DAL-LAX,2400.00\n48263,MEM-IND,900.00\n"


def add_columns(header, values):
    return HEADER.replace("\n", f",{header}\n") + ROWS.replace("\n", f",{values}\n")


ORDINARY_FILES = {
    "fuel economy": (add_columns("Gallons,MPG", "110.25,6.49"), LOAD_OPTIONS),
    "cost breakdown": (
        add_columns("Driver Pay,Diesel,Maint,Ins", "601.20,410.55,101.15,55.10"),
        LOAD_OPTIONS,
    ),
    "customer headings": (f"{HEADER}Acme Foods,,\n{ROWS}Globex,,\n48310,DAL-LAX,2600.00\n", LOAD_OPTIONS),
    "unknown plural beside a total": (
        "Lane,Doors,Total Cost\nCHI-ATL,2,1900\n",
        {"cost_column": "Total Cost"},
    ),
    "week inside a title": ("Report for week 12 loads\nLane,Cost\nCHI-ATL,1900\n", {}),
    "matrix of whole dollars": ("Origin,ATL,LAX,IND\nCHI,1900,,\nDAL,,2500,\nMEM,,,1000\n", {}),
}


def read_first_cost(data, options):
    """Return None if the file is rejected."""
    try:
        return read_costs(data, SPEC, **options)["CHI-ATL"]
    except InvalidInputError:
        return None


def test_loads_without_remarks_are_read():
    assert read_first_cost(HEADER + ROWS, LOAD_OPTIONS) == 1900


@expect_failure("the checks against misreads ask for an option")
@pytest.mark.parametrize("name", ORDINARY_FILES)
def test_ordinary_file_needs_no_further_option(name):
    assert read_first_cost(*ORDINARY_FILES[name]) == 1900
