from decimal import Decimal

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from peermean.files.readers.numbers import NumberFormatError, NumberParser


def parse_cells(*cells, decimal_separator=None):
    parser = NumberParser(cells, decimal_separator)
    return [parser.parse_cell(cell) for cell in cells]


@pytest.mark.parametrize(
    ("cell", "expected"),
    [
        ("1873.25", "1873.25"),
        ("1873,25", "1873.25"),
        ("$1,873.25", "1873.25"),
        ("$ 1,873", "1873"),
        ("1.873,25 €", "1873.25"),
        ("1\u202f873,25", "1873.25"),
        ("CHF 1'873.25", "1873.25"),
        ("CAD $1,873.25", "1873.25"),
        ("1873.25 USD", "1873.25"),
        ("12,34,567.5", "1234567.5"),
        ("1,234,567", "1234567"),
        ("0.125", "0.125"),
        ("1234,567", "1234.567"),
        (".5", "0.5"),
        ("5.", "5"),
        ("+5", "5"),
        ("-$5.10", "-5.1"),
        ("$-5.10", "-5.1"),
        ("\u22125", "-5"),
        ("($5.10)", "-5.1"),
        ("$(5.10)", "-5.1"),
        ("1.87325E+03", "1873.25"),
        ("0.1000000000000000000000000000000001", "0.1000000000000000000000000000000001"),
    ],
)
def test_formatted_number_is_parsed_exactly(cell, expected):
    assert parse_cells(cell) == [Decimal(expected)]


@pytest.mark.parametrize(
    "cell",
    [
        "",
        "NaN",
        "inf",
        "n/a",
        "-",
        "$",
        "1_000",
        "12%",
        "1,23,4",
        "1.2.3",
        "12 34",
        "--5",
        "(-5)",
        "1e999",
        "9" * 99,
    ],
)
def test_malformed_number_is_rejected(cell):
    with pytest.raises(NumberFormatError, match="is not a number"):
        parse_cells(cell)


@pytest.mark.parametrize("cells", [("1.234",), ("1,234", "950"), ("1,234", "1,000.5", "2.000,5")])
def test_ambiguous_number_is_rejected_with_both_readings(cells):
    with pytest.raises(NumberFormatError, match=r"ambiguous \(1.234 or 1234\); set decimal_separator"):
        parse_cells(*cells)


def test_other_cells_resolve_ambiguity():
    assert parse_cells("1.234", "9,5")[0] == 1234
    assert parse_cells("1.234", "9.5")[0] == Decimal("1.234")


def test_decimal_separator_resolves_ambiguity_and_is_enforced():
    assert parse_cells("1.234", decimal_separator=",") == [1234]
    with pytest.raises(NumberFormatError, match="decimal_separator ','"):
        parse_cells("12.5", decimal_separator=",")


def test_mixed_currencies_are_rejected():
    with pytest.raises(NumberFormatError, match=r"has currency €, but an earlier row has \$"):
        parse_cells("$5", "6", "€7")


@settings(derandomize=True, deadline=None)
@given(st.integers(-(10**14), 10**14), st.sampled_from([",.", ".,", " ,", "'."]))
def test_grouped_amount_round_trips(cents, separators):
    value = Decimal(cents).scaleb(-2)
    assert parse_cells(f"{value:,.2f}".translate(str.maketrans(",.", separators))) == [value]


@settings(derandomize=True, deadline=None, max_examples=500)
@given(st.text("0123456789.,-+()$€e '", max_size=12))
def test_arbitrary_text_is_finite_or_rejected(cell):
    try:
        [value] = parse_cells(cell)
    except NumberFormatError:
        return
    assert value.is_finite()
