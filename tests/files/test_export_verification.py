import io

import openpyxl
import pytest

from peermean.files.results import export_result, is_export_of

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
        ("Lanes", "A3", "=1+1"),
        ("Lanes", "A9", "extra"),
        ("Members", "B3", "counted"),
        ("Protections", "A2", None),
    ],
)
def test_workbook_with_a_changed_cell_does_not_match(title, coordinate, value):
    def is_match():
        stream = io.BytesIO()
        workbook.save(stream)
        return is_export_of(stream.getvalue(), NOISY_RESULT)

    workbook = openpyxl.load_workbook(io.BytesIO(export_result(NOISY_RESULT, "xlsx")))
    assert is_match()
    workbook[title][coordinate] = value
    assert not is_match()


def test_exports_of_a_result_with_noise_say_so():
    header, row, _ = export_result(NOISY_RESULT, "csv").decode().splitlines()
    assert (header.split(",")[-1], row.split(",")[-1]) == ("protections", "noise")
    workbook = openpyxl.load_workbook(io.BytesIO(export_result(NOISY_RESULT, "xlsx")))
    assert "noise of up to 2% of a lane's range" in workbook["Protections"]["A2"].value
