"""A manual submission that has failed, and so left the input unchanged, does not stop the standing rule."""

import os

import pytest

from peermean.api.config import StandingSubmission
from peermean.errors import UnavailableError
from tests.alliance.support import create_file
from tests.node.support import wait_until
from tests.open_bugs.clusters import announce_session, run_members, update_config

MEMBER = 1
FAILURE_MODULE = """
from peermean.protocol.entry.submitter import Rank, Submitter, WriteResult

certify_if_promised = Submitter._certify_if_promised

def fail_manual_calls(submitter, attempt):
    manual_calls = [call for call in submitter._list_calls(attempt) if call.rank is Rank.MANUAL]
    if not manual_calls:
        certify_if_promised(submitter, attempt)
    elif attempt.is_promised:
        for call in manual_calls:
            submitter._fail_call(call, WriteResult.UNAVAILABLE)

Submitter._certify_if_promised = fail_manual_calls
"""
"""Fails each manual call once the holders have promised its version, which outranks every standing one."""


@pytest.mark.parametrize("has_earlier_export", [False, True])
def test_export_counts_after_a_manual_submission_has_failed(tmp_path, monkeypatch, has_earlier_export):
    def add_rule(cluster):
        rule = StandingSubmission(topic="van", file=tmp_path / "{period}.csv")
        update_config(cluster.nodes[MEMBER], standing_submissions=(rule,))

    def submit_export(cost):
        (tmp_path / "2026-12.csv").write_bytes(create_file(cost))
        wait_until(lambda: client.get_session(session_id).input_state == "committed")
        wait_until(lambda: [lane.cost for lane in client.get_input(session_id)] == [cost])
        wait_until(lambda: client.get_session(session_id).input_state == "committed")

    (tmp_path / "sitecustomize.py").write_text(FAILURE_MODULE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with run_members(tmp_path / "cluster", prepare=add_rule) as (_, clients):
        client, session_id = clients[MEMBER], announce_session(clients, "van")
        if has_earlier_export:
            submit_export(1200)
        with pytest.raises(UnavailableError, match="unchanged"):
            client.submit_file(session_id, create_file(1800))
        assert client.get_session(session_id).latest_request.state == "failed"
        submit_export(2400)
        assert client.get_session(session_id).committed_request.is_standing
