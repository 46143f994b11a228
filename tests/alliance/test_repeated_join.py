"""A repeated `join` keeps the configuration of the first."""

from tests.cli.support import run_command
from tests.open_bugs.clusters import capture_output, run_members


def test_repeated_join_reports_another_listen_address(tmp_path):
    with run_members(tmp_path / "cluster") as (cluster, _):
        invitation = run_command("roster", "invite", "acme", "--config", cluster.nodes[0].config_file).strip()
        options = "--directory", tmp_path, "--outbound-only", "--timeout", 0, "--listen-address"
        outputs = [  # The guest starts no node.
            capture_output("join", invitation, *options, f"127.0.0.1:{port}") for port in (9001, 9001, 9002)
        ]
    assert all("awaits approvals" in output for output in outputs)
    assert ["keeps listen_address 127.0.0.1:9001" in output for output in outputs] == [False, False, True]
