"""A light member approves terms as a node does."""

import numpy as np
import pytest

from peermean.client import SubmissionsError
from peermean.errors import InvalidInputError
from peermean.files.options import ReadOptions
from peermean.statistics.submission import Submission
from tests.light.test_light_commands import cluster, open_session  # noqa: F401
from tests.light.test_light_requests import client, config_file  # noqa: F401

# ruff: noqa: F811


def test_changed_ranges_and_markets_need_an_approval(cluster, client):
    def announce_session(maximum, **fields):
        lanes = [{"lane": "A-B", "min": 400, "max": maximum}]
        return open_session(cluster, f"up to {maximum}", slice(0), lanes=lanes, mode="protected", **fields)

    data, submission = b"lane,cost\nA-B,1500\n", Submission(np.array([True]), np.array([150100]))
    client.submit_file(announce_session(6000), data)
    lower_id, higher_id = announce_session(1400), announce_session(1600)
    for session_id in (lower_id, higher_id):
        with pytest.raises(InvalidInputError, match="max of lane 'A-B'"):
            client.submit_file(session_id, data)
        with pytest.raises(InvalidInputError, match="max of lane 'A-B'"):
            client.submit_input(session_id, submission)
    assert client.submit_input(higher_id, submission, approve_terms=True).lane_count == 1

    markets = [{"market": "A", "locations": ["L"]}, {"market": "B", "locations": ["M"]}]
    files = {announce_session(7000, markets=markets): b"lane,cost\nL-M,1500\n"}
    with pytest.raises(SubmissionsError, match="not approved the session's markets"):
        client.submit_files(files)
    assert client.submit_files(files, ReadOptions(approve_terms=tuple(files))).keys() == files.keys()


def test_terms_are_reviewed_and_approved_and_a_dry_run_approves_nothing(cluster, client):
    def announce_session(period, maximum):
        lanes = [{"lane": "C-D", "min": 400, "max": maximum}]
        return open_session(cluster, "reviewed", slice(0), lanes=lanes, mode="protected", period=period)

    data = b"lane,cost\nC-D,2900\n"
    client.submit_file(announce_session("1", 6000), data)
    session_id = announce_session("2", 3000)
    client.preview_file(session_id, data, ReadOptions(approve_terms=session_id))
    with pytest.raises(InvalidInputError, match="max of lane 'C-D'"):
        client.submit_file(session_id, data)
    assert [(item.old, item.new) for item in client.get_terms(session_id).changes] == [
        ("400 to 6,000", "400 to 3,000")
    ]
    assert client.approve_terms(session_id).is_approved
    assert client.submit_file(session_id, data).lane_count == 1
