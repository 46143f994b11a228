"""Writes the exports of a release for the results in the other fixtures.

Run it with that release's interpreter: `python generate_exports.py 0.2.0 version1 version2`.
"""

import io
import json
import sys
import tarfile
from pathlib import Path

from peermean.files.reports.results import export_result

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
SELECTED_NAMES = ("mean", "prices", "mean 1", "weighted price 1")


def write_exports(release_name, fixture_names):
    with tarfile.open(FIXTURE_DIRECTORY / f"exports-{release_name}.tar.xz", "w:xz") as target:

        def add_file(name, data):
            entry = tarfile.TarInfo(name)
            entry.size = len(data)
            target.addfile(entry, io.BytesIO(data))

        for fixture_name in fixture_names:
            with tarfile.open(FIXTURE_DIRECTORY / f"{fixture_name}.tar.xz") as source:
                paths = [Path(name) for name in source.getnames() if name.endswith(".json")]
                for path in paths:
                    if path.stem in SELECTED_NAMES and path.parent.name != "large":
                        document = json.load(source.extractfile(str(path)))
                        for file_format in ("csv", "json", "xlsx"):
                            name = f"{fixture_name}/{path.with_suffix('')}.{file_format}"
                            add_file(name, export_result(document, file_format))


if __name__ == "__main__":
    write_exports(sys.argv[1], sys.argv[2:])
