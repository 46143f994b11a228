"""A session command loads only what it needs."""

import subprocess
import sys

SCRIPT = """
import sys
from peermean.cli.application import create_application
create_application("session")
print(*sys.modules)
"""


def test_session_commands_load_neither_numerical_code_nor_cluster_tools():
    output = subprocess.run(
        [sys.executable, "-c", SCRIPT], stdout=subprocess.PIPE, text=True, check=True
    ).stdout
    assert "peermean.cli.sessions" in output.split()
    assert not {"numpy", "numba", "rich.console", "peermean.crypto", "peermean.testing.cluster"}.intersection(
        output.split()
    )
