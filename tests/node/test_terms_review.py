"""A member reviews and approves a session's terms through the API and the command line."""

import pytest

from peermean.api.terms import MarketAssignment, TermChange
from peermean.cli.common import ExitCode
from peermean.errors import InvalidInputError
from tests.cli.support import run_command
from tests.node.support import run_cluster

FILE = b"origin,destination,cost\n60601,30303,1500\n"


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster.nodes[0]


def announce_session(client, topic, period, maximum, locations):
    markets = [{"market": "CHI", "locations": locations}, {"market": "ATL", "locations": ["303"]}]
    lanes = [{"lane": "CHI-ATL", "min": 400, "max": maximum}]
    return client.create_session({"topic": topic, "period": period, "lanes": lanes, "markets": markets})


def test_terms_are_compared_with_the_last_submission_and_approved_for_one_session(node):
    client = node.create_client()
    first_id = announce_session(client, "api", "2027-01", 6000, ["606"])
    assert client.get_terms(first_id).needs_review
    assert TermChange("Allowed cost", None, "400 to 6,000", "CHI-ATL") in client.get_terms(first_id).changes
    assert not client.approve_terms(first_id).needs_review
    client.submit_file(first_id, FILE)
    assert not client.get_terms(announce_session(client, "api", "2027-02", 6000, ["606"])).needs_review

    session_id, other_id = (
        announce_session(client, "api", period, maximum, ["606", "607"])
        for period, maximum in (("2027-03", 1800), ("2027-04", 1700))
    )
    review = client.get_terms(session_id)
    assert (review.previous_session, review.needs_review) == (first_id, True)
    assert review.changes == [TermChange("Allowed cost", "400 to 6,000", "400 to 1,800", "CHI-ATL")]
    assert review.markets[0] == MarketAssignment("607", None, "CHI")
    client.approve_terms(session_id)
    with pytest.raises(InvalidInputError, match="max of lane 'CHI-ATL'"):
        client.submit_file(other_id, FILE)
    assert client.submit_file(session_id, FILE).lane_count == 1


def test_command_prints_the_difference_and_a_dry_run_approves_nothing(node, tmp_path):
    def run_session_command(*arguments, **options):
        return run_command("session", *arguments, "--config", node.config_file, **options)

    client = node.create_client()
    client.submit_file(
        announce_session(client, "cli", "2027-01", 9000, ["600"]), b"lane,cost\nCHI-ATL,4500\n"
    )
    session_id = announce_session(client, "cli", "2027-02", 5000, ["600", "601"])
    (file := tmp_path / "costs.csv").write_text("origin,destination,cost\n60101,30303,4600\n")
    run_session_command("submit", session_id, file, "--dry-run", "--approve-terms", session_id)
    error = run_session_command("submit", session_id, file, expected_code=ExitCode.INVALID_INPUT)
    assert "peermean session terms" in error
    lines = [" ".join(line.split()) for line in run_session_command("terms", session_id[:8]).splitlines()]
    assert lines[:2] == ["term lane before (2027-01) now", "Allowed cost CHI-ATL 400 to 9,000 400 to 5,000"]
    assert {"601 - CHI", "303 ATL ATL"} <= set(lines)  # The approval covers the whole table.
    assert not client.get_terms(session_id).is_approved
    assert "You have approved" in run_session_command("terms", session_id, "--approve")
    assert "Submitted 1 lane" in run_session_command("submit", session_id, file)
