"""A footer or a sheet of voided loads that cites a counted load needs an answer."""

import pytest

from peermean.errors import InvalidInputError
from tests.files.support import build_workbook, create_spec, read_costs, save_workbook

SPEC, OPTIONS = create_spec("CHI-ATL"), {"cost_column": "Amount", "volume_source": "rows"}
TABLE = "Load,Lane,Amount\n48211,CHI-ATL,1800.00\n48215,CHI-ATL,2000.00\n48301,CHI-ATL,2900.00\n"


def add_sheet(title, number):
    rows = [line.split(",") for line in TABLE.splitlines()]
    return save_workbook(build_workbook(Loads=rows, **{title: [["Load"], [number]]}))


CITING_FILES = {
    "footer": (f"{TABLE}\nNote: load 48301 was not hauled and will be reversed\n", "48301"),
    "footnote": (TABLE.replace("48301", "48301*") + "\n* duplicate entry - do not pay\n", "48301*"),
    "sheet": (add_sheet("Voided", "48301"), "48301"),
    "sheet with number cells": (add_sheet("Cancelled loads", 48301), "48301"),
}
ORDINARY_FILES = {
    "footer about another load": f"{TABLE}\nNote: load 48302 is in the next report\n",
    "footnote without a marked load": f"{TABLE}\n* amounts include fuel\n",
    "total of a load": f"{TABLE}Total for 48301,,\n",
    "other voided loads": add_sheet("Voided", "48302"),
    "sheet of details": add_sheet("Stops", "48301"),
}


@pytest.mark.parametrize("name", CITING_FILES)
def test_cited_load_is_an_error_until_it_has_a_meaning(name):
    data, number = CITING_FILES[name]
    with pytest.raises(InvalidInputError, match="may cancel row 4") as raised:
        read_costs(data, SPEC, **OPTIONS)
    for meaning, expected in (("skip", 1900), ("count", 2233.33)):
        entry = f"load:{number}={meaning}"
        assert entry in str(raised.value)
        costs = read_costs(data, SPEC, value_meaning=(entry, "footer:*=count"), **OPTIONS)
        assert costs == {"CHI-ATL": pytest.approx(expected, abs=0.01)}


@pytest.mark.parametrize("name", ORDINARY_FILES)
def test_other_remark_cancels_no_load(name):
    options = OPTIONS | ({"value_meaning": "footer:*=count"} if name.startswith("foot") else {})
    assert read_costs(ORDINARY_FILES[name], SPEC, **options) == {"CHI-ATL": pytest.approx(2233.33, abs=0.01)}
