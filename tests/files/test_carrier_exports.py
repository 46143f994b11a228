"""Files as carriers export them give the costs of a clean file, or an error that names the cause."""

import re
from pathlib import Path

import pytest

from peermean.errors import InvalidInputError
from tests.files.support import create_spec, create_workbook, preview_file, read_costs

EXPECTED_COSTS = {"SEA-PDX": 1412.5, "DEN-SLC": 880}
ACCOUNTING_FORMAT = '_("$"* #,##0.00_);_("$"* \\(#,##0.00\\);_("$"* "-"??_);_(@_)'
WEIGHTED_SPEC = create_spec(statistics=("weighted_mean",), max_volume=100)


def list_skipped_rows(data, **options):
    return [(skipped.row, skipped.reason) for skipped in preview_file(data, **options).skipped_rows]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16", "cp1252"])
@pytest.mark.parametrize("title", ["", "€\r\n", "Été\r\n"])
def test_excel_encodings_need_no_option(encoding, title):
    text = f"{title}lane\tcost\r\nMontréal\u2013Québec\t1.412,50 €\r\n"
    assert read_costs(text.encode(encoding), create_spec("Montréal-Québec")) == {"Montréal-Québec": 1412.5}


@pytest.mark.parametrize(
    "text",
    [
        "Origin,Destination,Cost (USD)\nSEA,PDX,1412.5\nDEN,SLC,880\n",
        "from;to;cost\nSEA;PDX;1 412,50 Kč\nDEN;SLC;880,- Kč\n",
        "lane,cost\nsea \u2014 pdx,US$1412.50\nDEN > SLC,880 usd\n",
        "lane;cost\nSEA-PDX;kr. 1.412,50\nDEN-SLC;880 kr\n",
        "lane,cost\nSEA-PDX,₩1412.5\nDEN-SLC,KRW 880\n",
        "lane,cost,currency\nSEA-PDX,$1412.5,CAD\nDEN-SLC,880,cad\n",
        "lane,cost\nSEA-PDX,1412.5000000000002\nDEN-SLC,879.9999999999999\n",
        "lane,cost,miles\nSEA-PDX,1412.5,174,\nDEN-SLC,880,520,\n",
        "lane,cost,miles\nSEA-PDX,1412.5,174\nDEN-SLC,880,520\n",
        "lane,cost\nSEA-PDX,1412.5,\nDEN-SLC,880\n",
    ],
)
def test_spelling_variants_give_the_same_costs(text):
    assert read_costs(text) == EXPECTED_COSTS
    assert list_skipped_rows(text) == []


@pytest.mark.parametrize(
    ("row", "reason"),
    [
        ("HOU-MSY,-", "no cost"),
        ("HOU-MSY, $-   ", "no cost"),
        ("HOU-MSY,- €", "no cost"),
        ("HOU-MSY,N/A", "no cost"),
        ("HOU-MSY,#N/A", "no cost"),
        ("Grand Total,2292.5", "a total row"),
        ("Total West,2292.5", "a total row"),
        ("SEA-PDX Total,1412.5", "a total row"),
        ("Average:,1146.25", "a total row"),
        (",2292.5", "a total row"),
        ("Rates exclude fuel, tolls, and detention", "a note"),
        ("Printed March 3, 2027", "a note"),
        ("Source: TMS export, 2027", "a note"),
        ("Page 1 of 1", "a note"),
        ("Lane,Cost", "a repeated header"),
    ],
)
def test_row_without_data_is_skipped_and_reported(row, reason):
    text = f"lane,cost\nSEA-PDX,1412.5\nDEN-SLC,880\n{row}\n"
    assert read_costs(text) == EXPECTED_COSTS
    assert list_skipped_rows(text) == [(4, reason)]


@pytest.mark.parametrize("row", ["Total,,,2292.5", ",Total,,2292.5", ",,TOTAL,2292.5", "9,SEA Total,,1412.5"])
def test_total_label_may_be_in_any_column(row):
    text = f"id,origin,destination,cost\n1,SEA,PDX,1412.5\n{row}\n2,DEN,SLC,880\n"
    assert read_costs(text) == EXPECTED_COSTS
    assert list_skipped_rows(text) == [(3, "a total row")]


@pytest.mark.parametrize(
    "rows",
    [
        "SEA-PDX,A,1400\nSEA-PDX,B,1425\nSEA-PDX,Sub-total,9",
        "SEA-PDX,A,1400\nSEA-PDX,B,1425\nSEA-PDX,Total,2825",
        "SEA-PDX,Total,2825\nSEA-PDX,A,1400\nSEA-PDX,B,1425",
        "SEA-PDX,A,1400\nSEA-PDX,B,1425\nSEA-PDX,Average,1412.50",
        "SEA-PDX,A,1400\nSEA-PDX,B,1425\nSEA-PDX,,2825",
        "SEA-PDX,A,1400\nSEA-PDX,Week 1 total,1400\nSEA-PDX,B,1425\nSEA-PDX,Week 2 total,1425",
        "SEA-PDX,Total Freight Inc,1400\nSEA-PDX,,1425",
    ],
)
def test_subtotals_that_repeat_the_lane_do_not_count(rows):
    [lane] = preview_file(f"lane,customer,cost\n{rows}\n", WEIGHTED_SPEC, volume_source="rows").lanes
    assert (lane.cost, lane.volume) == (1412.5, 2)


def test_other_windows_code_page_needs_its_encoding():
    data = "lane;cost\nSEA-PDX;700,50 zł\n".encode("cp1250")
    with pytest.raises(InvalidInputError, match="set encoding"):
        read_costs(data)
    assert read_costs(data, encoding="cp1250") == {"SEA-PDX": 700.5}


def test_rows_with_empty_cells_do_not_hide_a_total():
    text = "lane,customer,cost\nSEA-PDX,A,1400\nSEA-PDX,,1425\nSEA-PDX,Total,2825\nDEN-SLC,Subtotal,99\n"
    assert read_costs(text, duplicates="mean") == {"SEA-PDX": 1412.5}


@pytest.mark.parametrize("lane", ["*SEA-PDX", "#12", "Page AZ-Reno NV"])
def test_unknown_lane_with_a_cost_is_no_note(lane):
    with pytest.raises(InvalidInputError, match="not in the session's catalog"):
        read_costs(f"lane,cost\nDEN-SLC,880\n{lane},1412.5\n")


def test_label_that_the_amounts_contradict_is_ambiguous():
    text = "lane,customer,cost\nSEA-PDX,Acme,1400\nSEA-PDX,Total,1425\n"
    with pytest.raises(InvalidInputError, match=r"row 3, .* label 'Total', but 1425 is not the total"):
        read_costs(text, duplicates="mean")
    assert read_costs(text, duplicates="mean", total_rows="keep") == {"SEA-PDX": 1412.5}


@pytest.mark.parametrize("unknown_lanes", ["error", "skip"])
@pytest.mark.parametrize(
    "text",
    [
        "lane,cost,note\nSEA-PDX,1,412.50,\nDEN-SLC,880,\n",
        "lane,cost,miles\nSEA-PDX,1,412.50,\n",
        "lane,cost,note\nSEA-PDX,1,412.50\nDEN-SLC,880,\n",
        "lane,cost,miles\nSEA-PDX,1,412\nDEN-SLC,880\n",
        "lane,cost,miles\nSEA-PDX,1412,50,\nDEN-SLC,880,\n",
        "lane,cost,note\nSEA-PDX,,1412.50\nDEN-SLC,880,\n",
        "lane,cost,miles\nSEA-PDX,,1412.50,\nDEN-SLC,880,\n",
        "lane,weight,cost\nSEA-PDX,9,500,\nDEN-SLC,900,880\n",
        "lane,cost,note\n,SEA-PDX,1412.50\nDEN-SLC,880,\n",
        "lane,cost,note\n,,SEA-PDX\nDEN-SLC,880,\n",
        "customer,lane,cost,note\nAcme, Inc,SEA-PDX,1412.50\nB,DEN-SLC,880,\n",
        "lane,cost\nSEA-PDX;1412.50\nDEN-SLC,880\n",
        "lane,cost\nSEA-PDX 1412.50,\nDEN-SLC,880\n",
    ],
)
def test_stray_delimiter_is_an_error(text, unknown_lanes):
    with pytest.raises(InvalidInputError, match=r"^row 2[,:]"):
        read_costs(text, unknown_lanes=unknown_lanes)


@pytest.mark.parametrize(
    "data",
    [
        "lane,cost\nSEA-PDX,$1412.5\nDEN-SLC,880 CAD\n",
        "lane,Rate Currency,cost\nSEA-PDX,USD,1412.5\nDEN-SLC,MXN,880\n",
        "lane,cost,unit\nSEA-PDX,1412.5,USD\nDEN-SLC,880,EUR\n",
        "lane,cost,ccy\nSEA-PDX,1412.5,USD\nDEN-SLC,€880,USD\n",
        *(
            create_workbook(
                [["lane", "cost"], ["SEA-PDX", 1412.5], ["DEN-SLC", 880]], B2=ACCOUNTING_FORMAT, B3=code
            )
            for code in (
                "#,##0.00\\ [$€-407]",
                '0.00" zł"',
                "[$CAD]\\ 0",
                "\\£#,##0;[Red]-\\£#,##0",
                "[$$-1009]0",
            )
        ),
    ],
    ids=lambda data: "xlsx" if isinstance(data, bytes) else None,
)
def test_mixed_currencies_are_an_error(data):
    with pytest.raises(InvalidInputError, match=r"^row 3, lane 'DEN-SLC': cost .* has currency"):
        read_costs(data)


def test_merged_cells_apply_to_every_row_that_they_span():
    rows = [
        ["origin", "destination", "cost"],
        ["SEA", "PDX", 700],
        [None, "BOI"],
        [None, "GEG", 900],
        ["Draft"],
    ]
    data = create_workbook(rows, ["A2:A4", "C2:C3", "A5:C5"])
    spec = create_spec("SEA-PDX", "SEA-BOI", "SEA-GEG")
    assert read_costs(data, spec) == {"SEA-PDX": 700, "SEA-BOI": 700, "SEA-GEG": 900}


def test_merged_volume_is_an_error():
    data = create_workbook([["lane", "cost", "volume"], ["SEA-PDX", 700, 9], ["DEN-SLC", 800]], ["C2:C3"])
    with pytest.raises(InvalidInputError, match="row 3, lane 'DEN-SLC': volume '9' is in a merged cell"):
        read_costs(data, WEIGHTED_SPEC)


def test_display_format_decides_zeros_dashes_and_hidden_decimals():
    rows = [["origin", "destination", "cost"], [1605, 4101, 700.125], [4101, 1605, 0]]
    data = create_workbook(rows, A2="00000", B2="00000", C2=ACCOUNTING_FORMAT, C3=ACCOUNTING_FORMAT)
    assert read_costs(data, create_spec("01605-04101", "1605-4101", "4101-1605")) == {"01605-04101": 700.13}


def test_zip_codes_that_lost_their_leading_zeros_match():
    assert read_costs("origin,destination,cost\n1605,98101,700\n", create_spec("01605-98101")) == {
        "01605-98101": 700
    }


@pytest.mark.parametrize(("code", "message"), [("0.000", "more than 2 decimals"), ("0%", "a percentage")])
def test_displayed_value_that_is_no_cost_is_an_error(code, message):
    with pytest.raises(InvalidInputError, match=re.escape(message)):
        read_costs(create_workbook([["lane", "cost"], ["SEA-PDX", 700.125]], B2=code))


def test_workbook_saved_by_libreoffice():
    """`data/README.md` describes the workbook."""
    data = (Path(__file__).parent / "data/libreoffice_rates.xlsx").read_bytes()
    preview = preview_file(data, create_spec("01605-04101", "01605-98101", "98101-01605", "98101-04101"))
    costs = {lane.lane: lane.cost for lane in preview.lanes}
    assert costs == {"01605-04101": 407.82, "01605-98101": 6442.1, "98101-01605": 5900}
    assert [(row.row, row.reason) for row in preview.skipped_rows] == [
        (7, "no cost"),
        (8, "a total row"),
        (10, "a note"),
    ]
