"""The `_xHHHH_` escape of workbook texts, and the number formats that a workbook names only by their ID."""

from pathlib import Path

import pytest

from peermean.files.readers.worksheets import open_worksheets
from peermean.files.reports.export import export_tables
from tests.files.support import create_workbook, replace_in_workbook


def read_first_cell(data):
    return next(open_worksheets(data, [])[0].read_rows())[1][0]


@pytest.mark.parametrize(
    "text", ["DC_x0041_ATL", "_x0041_x0042_", "A_x005F_B", "_x000d_", "Ax005F_B", "A_x41_"]
)
def test_exported_text_is_read_back_unchanged(text):
    assert read_first_cell(export_tables({"lanes": [[text]]}, "xlsx")) == text


@pytest.mark.parametrize("format_id", [14, 15, 22, 27, 28, 30, 31, 34, 36, 50, 55, 57, 58, 71, 77, 81])
def test_built_in_date_format_gives_a_date(format_id):
    data = create_workbook([[46402]], A1="mm-dd-yy")
    data = replace_in_workbook(data, "xl/styles.xml", b'numFmtId="14"', b'numFmtId="%d"' % format_id)
    assert read_first_cell(data) == "2027-01-15 00:00:00"


def test_shared_string_is_decoded_once():
    data = (Path(__file__).parent / "data/libreoffice_rates.xlsx").read_bytes()
    escaped = replace_in_workbook(data, "xl/sharedStrings.xml", b"</t>", b"_x005F_x0041_</t>")
    assert read_first_cell(escaped) == read_first_cell(data) + "_x0041_"
