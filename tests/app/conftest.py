from pathlib import Path

import pytest

from tests.app.support import run_app
from tests.light.test_light_commands import cluster  # noqa: F401


@pytest.fixture
def config_file(cluster):  # noqa: F811
    return Path(cluster.light_members[0].config_file)


@pytest.fixture
def app(config_file):
    with run_app(config_file) as running_app:
        running_app.wait_for_state("running")
        yield running_app
