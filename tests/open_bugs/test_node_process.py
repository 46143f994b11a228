"""Operator errors that a running node handles badly."""

import pytest

from peermean.api.config import load_config
from tests.cli.support import run_command
from tests.open_bugs.clusters import capture_output, run_members
from tests.open_bugs.support import expect_failure


@pytest.fixture(scope="module")
def members(tmp_path_factory):
    with run_members(tmp_path_factory.mktemp("cluster"), node_count=10) as running_members:
        yield running_members


@expect_failure("only the first run of `join` writes the configuration")
def test_repeated_join_applies_or_reports_another_listen_address(members, tmp_path):
    invitation = run_command("roster", "invite", "acme", "--config", members[0].nodes[0].config_file).strip()
    for address in ("127.0.0.1:9001", "127.0.0.1:9002"):  # The guest starts no node.
        options = "--directory", tmp_path, "--outbound-only", "--listen-address", address, "--timeout", 0
        output = capture_output("join", invitation, *options)
    assert load_config(tmp_path / "peermean.toml").listen_address == address or "listen_address" in output
