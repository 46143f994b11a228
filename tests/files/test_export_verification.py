import io
import re
import zipfile

import openpyxl
import pytest

from peermean.files.reports.export import export_tables
from peermean.files.reports.results import export_result, is_export_of

LANES_PART = "xl/worksheets/sheet1.xml"
LEGACY_RESULT = {
    "counted": ["member-0000"],
    "excluded": {"member-0003": "no input"},
    "lanes": [{"lane": "00123", "count": 6, "mean": 5620 / 3}, {"lane": "=1+1", "count": 2, "mean": None}],
}
NOISY_RESULT = LEGACY_RESULT | {"protections": {"mode": "exact", "noise": 0.02}}
PROTECTED_RESULT = LEGACY_RESULT | {"protections": {"mode": "protected", "has_random_weights": True}}


@pytest.mark.parametrize("file_format", ["csv", "xlsx", "json"])
def test_export_matches_only_its_own_result(file_format):
    assert is_export_of(export_result(PROTECTED_RESULT, file_format), PROTECTED_RESULT)
    assert not is_export_of(export_result(LEGACY_RESULT, file_format), PROTECTED_RESULT)
    assert is_export_of(export_result(LEGACY_RESULT, file_format), NOISY_RESULT)


@pytest.mark.parametrize(
    ("title", "coordinate", "value"),
    [
        ("Lanes", "C2", 1873.34),
        ("Lanes", "C3", 1000),
        ("Lanes", "A9", "extra"),
        ("Members", "B3", "counted"),
        ("Protections", "A2", None),
    ],
)
def test_workbook_with_a_changed_cell_does_not_match(title, coordinate, value):
    def is_match():
        tables = {sheet.title: list(sheet.values) for sheet in workbook}
        return is_export_of(export_tables(tables, "xlsx"), NOISY_RESULT)

    workbook = openpyxl.load_workbook(io.BytesIO(export_result(NOISY_RESULT, "xlsx")))
    assert is_match()
    workbook[title][coordinate] = value
    assert not is_match()


def rewrite_workbook(part, pattern, replacement):
    """Return the export of NOISY_RESULT with the first match of `pattern` in `part` replaced."""
    stream = io.BytesIO()
    with (
        zipfile.ZipFile(io.BytesIO(export_result(NOISY_RESULT, "xlsx"))) as source,
        zipfile.ZipFile(stream, "w") as target,
    ):
        for name in source.namelist():
            data = source.read(name)
            if name == part:
                data, match_count = re.subn(pattern, replacement, data, count=1)
                assert match_count == 1
            target.writestr(name, data)
    return stream.getvalue()


@pytest.mark.parametrize(
    ("part", "pattern", "replacement"),
    [
        (LANES_PART, b"</sheetData>", b'<row r="2"><c r="C2"><v>2999</v></c></row></sheetData>'),
        (LANES_PART, b'<c r="A3".*?</c>', b'<c r="A3"><f>1+1</f></c>'),
        (LANES_PART, b'<row r="2"', b'<row r="2" hidden="1"'),
        (LANES_PART, b"<v>1873", b"<v><!---->1873"),
        ("xl/styles.xml", b'(<cellXfs[^>]*><xf) numFmtId="0"', rb'\1 numFmtId="14"'),
        ("xl/workbook.xml", b'state="visible"', b'state="hidden"'),
    ],
)
def test_workbook_that_displays_other_content_does_not_match(part, pattern, replacement):
    assert not is_export_of(rewrite_workbook(part, pattern, replacement), NOISY_RESULT)


def test_workbook_with_another_serialization_or_export_time_matches():
    assert is_export_of(rewrite_workbook(LANES_PART, b'<row r="2"', b"<row  r='2'"), NOISY_RESULT)
    assert is_export_of(rewrite_workbook("docProps/core.xml", rb">20\d\d-", b">1999-"), NOISY_RESULT)


def test_workbook_behind_another_archive_does_not_match():
    forged = rewrite_workbook(LANES_PART, b"<v>1873", b"<v>2999")
    assert not is_export_of(forged + export_result(NOISY_RESULT, "xlsx"), NOISY_RESULT)


def test_json_with_a_duplicate_key_does_not_match():
    data = export_result(NOISY_RESULT, "json")
    assert is_export_of(data.replace(b"\n", b""), NOISY_RESULT)
    assert not is_export_of(data.replace(b'"mean":', b'"mean": 2999, "mean":', 1), NOISY_RESULT)


@pytest.mark.parametrize("file_format", ["csv", "xlsx", "json"])
def test_only_a_result_of_version_1_may_lack_its_protections(file_format):
    document = LEGACY_RESULT | {"history_session": None}
    assert not is_export_of(export_result(document, file_format), NOISY_RESULT | document)


def test_exports_of_a_result_with_noise_say_so():
    header, row, _ = export_result(NOISY_RESULT, "csv").decode().splitlines()
    assert (header.split(",")[-1], row.split(",")[-1]) == ("protections", "noise")
    workbook = openpyxl.load_workbook(io.BytesIO(export_result(NOISY_RESULT, "xlsx")))
    assert "noise of up to 2% of a lane's range" in workbook["Protections"]["A2"].value
