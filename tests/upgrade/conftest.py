import fcntl
import json
import tarfile
import tempfile
from pathlib import Path

import pytest

from peermean.cluster.processes import Cluster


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


@pytest.fixture
def cluster(release):
    """The roster fixes the ports, so a lock keeps concurrent test runs apart."""
    directory = release / "cluster"
    document = json.loads((directory / "cluster.json").read_text())
    for node in document["nodes"]:
        node["state_directory"] = str(directory / "nodes" / node["name"] / "state")
        node["config_file"] = str(directory / "nodes" / node["name"] / "peermean.toml")
    (directory / "cluster.json").write_text(json.dumps(document))
    with Path(tempfile.gettempdir(), "peermean-released-cluster.lock").open("a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        try:
            yield Cluster(directory)
        finally:
            Cluster(directory).stop()
