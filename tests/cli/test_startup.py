"""A command loads only what it needs."""

import subprocess
import sys

SCRIPT = """
import importlib, sys
from peermean.cli.application import create_application
create_application(sys.argv[1])
list(map(importlib.import_module, sys.argv[2:]))
print(*sys.modules)
"""


def list_loaded_modules(command, *imported_names):
    arguments = [sys.executable, "-c", SCRIPT, command, *imported_names]
    return set(subprocess.run(arguments, stdout=subprocess.PIPE, text=True, check=True).stdout.split())


def test_session_commands_load_neither_numerical_code_nor_cluster_tools():
    modules = list_loaded_modules("session")
    assert "peermean.cli.sessions" in modules
    assert not {"numpy", "numba", "rich.console", "peermean.crypto", "peermean.cluster"} & modules


def test_cluster_commands_load_no_simulator_fuzzer_or_checker():
    modules = list_loaded_modules("cluster", "peermean.cluster.processes")
    assert "peermean.cli.cluster" in modules
    assert {name for name in modules if name.startswith("peermean.testing.")} == {
        "peermean.testing.cheaters",
        "peermean.testing.freight",
        "peermean.testing.placement",
    }


def test_node_loads_neither_cheaters_nor_test_data():
    modules = list_loaded_modules("node", "peermean.node.process", "peermean.protocol.engine.engine")
    assert "peermean.cli.node" in modules
    assert not {"peermean.testing", "peermean.cluster"} & modules
