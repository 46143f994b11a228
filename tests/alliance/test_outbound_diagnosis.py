"""`peermean doctor` cannot probe an outbound-only neighbor, so it asks the node."""

from peermean.cli.common import ExitCode
from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import kill_nodes, open_directory, run_doctor
from tests.node.support import wait_until


def test_doctor_does_not_count_an_outbound_only_neighbor_that_is_down(tmp_path):
    with run_alliance(tmp_path, node_count=9) as alliance:
        outbound, observer = alliance.nodes[8], alliance.nodes[0]
        alliance.install_version(
            alliance.assemble_amendment(updated=[open_directory(outbound).create_request(None)])
        )
        kill_nodes(alliance.nodes[5:])
        wait_until(lambda: alliance.clients[0].get_node().neighbors[outbound.name] == "down")
        findings = run_doctor(observer, ExitCode.FAILURE)
        assert (findings[outbound.name], findings["neighbors"]) == ("unreachable-peer", "too-few-neighbors")
