"""The fault load's cut-off isolates a running node, and ends without a restart."""

import os
from pathlib import Path
from unittest.mock import patch

import pytest

from benchmarks.fault_load.cut_off import CUT_OFF_SIGNAL, RECONNECT_SIGNAL, enable_cut_offs
from peermean.addresses import parse_address
from peermean.api.config import load_config
from peermean.errors import UnavailableError
from tests.alliance.support import create_document, create_file
from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until


def enable_for_cluster(cluster):
    enable_cut_offs(parse_address(load_config(Path(cluster.nodes[0].config_file)).listen_address)[1])


def test_submission_of_a_cut_off_node_is_acknowledged_only_after_it_is_reconnected(tmp_path):
    with patch.dict(os.environ), run_cluster(tmp_path, enable_for_cluster) as cluster:
        node = cluster.nodes[3]
        with cluster.nodes[0].create_client() as organizer, node.create_client() as client:
            session_id = wait_until(lambda: organizer.create_session(create_document("van")))
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            node.send_signal(CUT_OFF_SIGNAL)
            wait_until(lambda: set(client.get_node().neighbors.values()) == {"down"})
            with pytest.raises(UnavailableError):  # It outlasts the node's attempts to connect again.
                client.submit_file(session_id, create_file(2000))
            assert set(client.get_node().neighbors.values()) == {"down"}
            assert client.get_session(session_id).input_state != "committed"
            node.send_signal(RECONNECT_SIGNAL)
            wait_until(lambda: client.submit_file(session_id, create_file(2000)))
            assert client.get_session(session_id).input_state == "committed"
