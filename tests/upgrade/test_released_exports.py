"""`verify --result` accepts what each release exported; see `generate_exports.py`."""

import json

import pytest

from peermean.files.reports.results import is_export_of


@pytest.mark.parametrize("release", ["exports-0.1.0", "exports-0.2.0", "exports-0.3.0"], indirect=True)
def test_unmodified_exports_match_their_result(release):
    paths = [path for path in release.rglob("*") if path.is_file()]
    assert {path.suffix for path in paths} == {".csv", ".json", ".xlsx"}
    for path in paths:
        assert is_export_of(path.read_bytes(), json.loads(path.with_suffix(".json").read_bytes())), path
