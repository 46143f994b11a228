"""A pivot table's function, a format's currency and a rate's expiry apply in each of their usual forms."""

import pytest

from peermean.errors import InvalidInputError
from tests.files.support import create_spec, create_workbook, read_costs

SPEC = create_spec("CHI-ATL", "ATL-CHI", period="2026-12", currency="USD")


def create_pivot_table(caption):
    return f"{caption},Destination,\nOrigin,ATL,CHI\nCHI,4000.00,\nATL,,2000.00\n"


@pytest.mark.parametrize(
    "caption",
    [
        "Sum of Cost",
        "SUM of Rate",
        "Max of Cost",
        "StdDev of Cost",
        "Summe von Kosten",
        "Average of Fuel Surcharge",
    ],
)
def test_pivot_table_of_other_values_than_mean_costs_needs_a_meaning(caption):
    with pytest.raises(InvalidInputError, match=f"{caption}.*'cost=count'"):
        read_costs(create_pivot_table(caption), SPEC)
    assert read_costs(create_pivot_table(caption), SPEC, value_meaning="cost=count")["CHI-ATL"] == 4000


@pytest.mark.parametrize("caption", ["Average of Cost", "Summary of rates", "Total cost"])
def test_matrix_of_costs_needs_no_option(caption):
    assert read_costs(create_pivot_table(caption), SPEC)["CHI-ATL"] == 4000


def test_list_of_sums_without_a_count_needs_a_meaning():
    text, options = "Lane,Sum of Cost\nCHI-ATL,4000\n", {"cost_column": "Sum of Cost"}
    with pytest.raises(InvalidInputError, match="'sum of cost=count'"):
        read_costs(text, SPEC, **options)
    assert read_costs(text, SPEC, **options, value_meaning="sum of cost=count") == {"CHI-ATL": 4000}


@pytest.mark.parametrize(
    "code",
    ['"$"#,##0.00" CAD"', '[$$-409]#,##0.00" CAD"', '"CDN$"#,##0', '#,##0" CDN"', '$0" Canadian dollars"'],
)
def test_currency_beside_a_dollar_sign_in_a_format_applies(code):
    data = create_workbook([["lane", "cost"], ["CHI-ATL", 2800]], B2=code)
    with pytest.raises(InvalidInputError, match="has currency CAD"):
        read_costs(data, SPEC)
    assert read_costs(data, create_spec("CHI-ATL", currency="CAD")) == {"CHI-ATL": 2800}


def read_rates(column, text, **options):
    return read_costs(f'lane,cost,{column}\nCHI-ATL,1100,"{text}"\nATL-CHI,2000,\n', SPEC, **options)


@pytest.mark.parametrize(
    ("column", "text"),
    [
        *(("expires", text) for text in ("Jun-26", "2026-06", "06/2026", "June 2026", "2026-Q2", "2025")),
        *(("expires", text) for text in ("30JUN2026", "June 30th, 2026", "Expired")),
        *(("expires", text) for text in ("Q3 2026", "Q4 FY26", "Never signed", "Open bid")),
        *(("effective", text) for text in ("Q1 2027", "Open", "Never")),
        ("thru", "Nov-26"),
        ("effective", "Jan-27"),
    ],
)
def test_rate_that_may_not_apply_needs_a_meaning(column, text):
    with pytest.raises(InvalidInputError, match=f"'{column}:{text}=skip'"):
        read_rates(column, text)
    assert read_rates(column, text, value_meaning=f"{column}:{text}=skip") == {"ATL-CHI": 2000}
    assert read_rates(column, text, value_meaning=f"{column}:{text}=count")["CHI-ATL"] == 1100


@pytest.mark.parametrize(
    ("column", "text"),
    [
        ("expires", "Dec-26"),
        ("expires", "2026"),
        ("expires", "N/A"),
        *(("expires", text) for text in ("Open", "Evergreen", "Q4 2026", "Q4 2027")),
        ("effective", "Q4 2026"),
        ("effective", "12/2026"),
        ("end", "Dock 12"),
    ],
)
def test_rate_that_applies_needs_no_option(column, text):
    assert read_rates(column, text)["CHI-ATL"] == 1100
