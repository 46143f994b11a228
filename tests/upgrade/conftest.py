import json
import tarfile
from pathlib import Path

import pytest


@pytest.fixture
def release(request, tmp_path):
    """A directory with what a release wrote, by default a40baf7; see `generate_*.py`."""
    name = getattr(request, "param", "version1")
    with tarfile.open(Path(__file__).parent / "fixtures" / f"{name}.tar.xz") as archive:
        archive.extractall(tmp_path)
    return tmp_path


@pytest.fixture
def sessions(release):
    """Per topic: the session's ID, the members' files, and the reason of a refusal."""
    return json.loads((release / "exports" / "sessions.json").read_text())
