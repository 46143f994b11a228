import json
import tarfile
from pathlib import Path

import pytest


@pytest.fixture
def release(tmp_path):
    """A directory with what release a40baf7 wrote; see `generate_fixtures.py`."""
    with tarfile.open(Path(__file__).parent / "fixtures" / "version1.tar.xz") as archive:
        archive.extractall(tmp_path)
    return tmp_path


@pytest.fixture
def sessions(release):
    """Per topic: the session's ID, the members' files, and the reason of a refusal."""
    return json.loads((release / "exports" / "sessions.json").read_text())
