"""An amount that may cover several loads, or repeat on the rows of one, is an error without an option.

The ordinary files that resemble those need none. In the texts, `|` ends a row.
"""

import pytest

from peermean.errors import InvalidInputError
from tests.files.support import create_spec, read_costs

SPEC, MEAN = create_spec("CHI-ATL", "DAL-LAX"), {"duplicates": "mean"}
TOTAL, AMOUNT = {"cost_column": "Total Cost"}, {"cost_column": "Amount", "volume_source": "rows"}


def read_first_cost(text, options):
    return read_costs(text.replace("|", "\n"), SPEC, **options)["CHI-ATL"]


@pytest.mark.parametrize("name", ["Trucks", "Class 8 trucks", "Hauls", "No. of runs", "Viajes"])
def test_total_beside_an_unknown_count_needs_a_meaning(name):
    text = f"Lane,{name},Total Cost|CHI-ATL,3,5700|DAL-LAX,2,5000"
    entry = f"total cost=total of {name.lower()}"
    with pytest.raises(InvalidInputError, match=entry):
        read_first_cost(text, TOTAL)
    assert read_first_cost(text, TOTAL | {"value_meaning": entry}) == 1900
    assert read_first_cost(text, TOTAL | {"value_meaning": "total cost=count"}) == 5700


@pytest.mark.parametrize(
    "text",
    [
        "Weekly cost for 2 loads per lane|Lane,Cost|CHI-ATL,3800",
        "Budget (2 truckloads each)|Lane,Cost|CHI-ATL,3800",
        "Cost per week 2 loads|Lane,Cost|CHI-ATL,3800",
        "Week 12 cost for 2 loads|Lane,Cost|CHI-ATL,3800",
        "Lane,Cost|CHI-ATL,3800||Each price covers 2 trips",
    ],
)
def test_caption_with_a_load_count_needs_a_meaning(text):
    with pytest.raises(InvalidInputError, match="cost=times NUMBER"):
        read_first_cost(text, {})
    assert read_first_cost(text, {"value_meaning": "cost=times 0.5"}) == 1900


@pytest.mark.parametrize(
    "text",
    [
        "load,lane,cost|,CHI-ATL,1800|,CHI-ATL,1800|,CHI-ATL,2100",
        "date,lane,cargo,cost|3/2/27,CHI-ATL,Paper,1800|3/2/27,CHI-ATL,Ink,1800|3/2/27,CHI-ATL,Ink,2100",
        "date,lane,weight,cost|3/2/27,CHI-ATL,41000,1800|3/2/27,CHI-ATL,42500,1800|3/4/27,CHI-ATL,900,2100",
    ],
)
def test_amount_that_may_repeat_on_the_items_of_a_load_needs_an_option(text):
    with pytest.raises(InvalidInputError, match=r"row 3, .* set load_amounts to separate"):
        read_first_cost(text, MEAN)
    assert read_first_cost(text, MEAN | {"load_amounts": "separate"}) == 1900


def test_total_that_repeats_under_one_load_number_is_an_error():
    with pytest.raises(InvalidInputError, match="load '71' has several rows"):
        read_first_cost("load,lane,cost|71,CHI-ATL,1800|71,CHI-ATL,1800|,CHI-ATL,2100", MEAN)


@pytest.mark.parametrize(
    ("text", "options"),
    [
        ("Lane,Stops,Transit days,Miles,Week,Total Cost|CHI-ATL,3,2,716,5,1900", TOTAL),
        ("Load,Lane,Axles,Total Cost|48211,CHI-ATL,5,1900", TOTAL),
        ("Lane,Class,Kms,Axles,Total Cost|CHI-ATL,70,950,5,1900", TOTAL),
        ("Week 12 loads|Lane,Cost|CHI-ATL,1900", {}),
        ("Acme Freight - Week 12 loads|Lane,Cost|CHI-ATL,1900", {}),
        ("Lane,Trucks,Cost|CHI-ATL,3,1900", {}),
        ("Means of 1,240 loads|Lane,Cost|CHI-ATL,1900", {}),
        ("Rates for 2027 loads on 53' trucks|Lane,Cost|CHI-ATL,1900", {}),
        ("Report of 2 loads|Lane,Cost|CHI-ATL,1800|CHI-ATL,2000", MEAN),
        ("date,lane,cost|3/2/27,CHI-ATL,1800|3/3/27,CHI-ATL,1800|3/4/27,CHI-ATL,2100", MEAN),
        ("lane,mkt fare,cost|CHI-ATL,$1750.10,1800|CHI-ATL,$1810.25,2000", MEAN),
        ("lane,x3sh,cost|CHI-ATL,0.0000,1800|CHI-ATL,0.0125,2000", MEAN),
        ("lane,city1,cost|CHI-ATL,Chicago,1900|DAL-LAX,Dallas,2000", MEAN),
        ("load,lane,cost|,CHI-ATL,1900|,CHI-ATL,1900|,DAL-LAX,2100", MEAN),
        ("lane,max weight,cost|CHI-ATL,250,1800|CHI-ATL,500,1800|CHI-ATL,2000,2100", MEAN),
        ("Cancelled and void loads are excluded||Load,Lane,Amount|48211,CHI-ATL,1900", AMOUNT),
        (
            "Load,Lane,Amount|CHI-1001,CHI-ATL,1800|CHI-1002,CHI-ATL,2000|DAL-2001,DAL-LAX,2400"
            "|DAL-2002,DAL-LAX,2600",
            AMOUNT,
        ),
    ],
)
def test_ordinary_file_needs_no_further_option(text, options):
    assert read_first_cost(text, options) == 1900


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (
            "Cancelled - not billed|Load,Lane,Amount|48211,CHI-ATL,1900|Hauled,,|48244,DAL-LAX,2400",
            "Cancelled - not billed",
        ),
        ("Load,Lane,Amount|CHI-1001,CHI-ATL,1800|CM-2001,CHI-ATL,1500|DAL-3001,DAL-LAX,2400", "'CM-2001'"),
        ("Lane,Amount,Abzug|CHI-ATL,1900,1900.00|CHI-ATL,1800,0.00", "'abzug'"),
        ("Lane,Amount,Abzug|CHI-ATL,1800,0.00" + "|CHI-ATL,1900,1900.00" * 3, "'abzug'"),
        ("Lane,Amount,Abzug|CHI-ATL,1900,0.05|CHI-ATL,1800,0.00", "'abzug'"),
        ("Load,Lane,Amount|CHI-1001,CHI-ATL,1800|CM-2001,CHI-ATL,1500|CM-2002,CHI-ATL,1400", "'CM-2001'"),
    ],
)
def test_similar_file_with_rows_that_may_not_count_is_an_error(text, cause):
    with pytest.raises(InvalidInputError, match=cause):
        read_first_cost(text, AMOUNT)
