"""A command loads only what it needs."""

import subprocess
import sys

SCRIPT = """
import sys
from peermean.cli.application import create_application
create_application(sys.argv[1])
print(*sys.modules)
"""


def list_loaded_modules(command):
    arguments = [sys.executable, "-c", SCRIPT, command]
    return set(subprocess.run(arguments, stdout=subprocess.PIPE, text=True, check=True).stdout.split())


def test_session_commands_load_neither_numerical_code_nor_cluster_tools():
    modules = list_loaded_modules("session")
    assert "peermean.cli.sessions" in modules
    assert not {"numpy", "numba", "rich.console", "peermean.crypto", "peermean.cluster"} & modules


def test_cluster_commands_load_no_simulator_fuzzer_or_checker():
    modules = list_loaded_modules("cluster")
    assert "peermean.cluster.processes" in modules
    assert {name for name in modules if name.startswith("peermean.testing.")} == {
        "peermean.testing.cheaters",
        "peermean.testing.freight",
        "peermean.testing.placement",
    }
