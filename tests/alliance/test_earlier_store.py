"""A node with a replaced key refuses the store of its earlier key, also if that store is not encrypted."""

import shutil
import subprocess
import sys
from functools import partial
from pathlib import Path

import pytest

from peermean.api.config import load_config
from peermean.cluster.plan import create_plan
from tests.alliance import support
from tests.alliance.support import install_roster, run_alliance
from tests.alliance.test_live_changes import kill_nodes
from tests.alliance.test_periods_across_versions import create_node
from tests.node.support import TIMEOUT_SECONDS


@pytest.mark.parametrize("protocol_version", [6, 7])
def test_replaced_key_on_the_earlier_store_exits_with_advice(tmp_path, monkeypatch, protocol_version):
    """The member has no submission, so its store has no encrypted value under either protocol."""
    monkeypatch.setattr(support, "create_plan", partial(create_plan, protocol_version=protocol_version))
    with run_alliance(tmp_path, node_count=9) as alliance:
        node = alliance.nodes[-1]
        alliance.announce_session("van")
        new_node, request = create_node(alliance, tmp_path, node.name)
        roster = alliance.assemble_amendment(updated=[request])
        kill_nodes([node])
        shutil.copy(*(load_config(Path(item.config_file)).key_file for item in (new_node, node)))
        install_roster([node], roster)
        command = [sys.executable, "-m", "peermean", "node", "run", "--config", node.config_file]
        process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert process.returncode != 0
    assert "Traceback" not in process.stderr
    assert "a key that key_file lacks" in process.stderr
