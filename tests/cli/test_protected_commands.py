"""Three periods of a default session on node processes: limits, contributions and the check of the bands."""

import json
import math

import httpx
import numpy as np
import pytest
from msgspec.structs import replace

from peermean.cli import results
from peermean.cli.common import ExitCode
from peermean.errors import ConflictError
from peermean.membership.roster import load_roster
from peermean.protocol.sessions.contributions import OpenedSession
from peermean.testing.winsorizing import WinsorizedLane
from tests.cli.support import run_command
from tests.node.support import TIMEOUT_SECONDS, run_cluster

MEMBER_COUNT, SUBMITTER_COUNT, MAX_VOLUME = 16, 15, 1000
OUTLIER_FILE = b"lane,cost,volume\nCHI-ATL,5000,5000\n"
SPEC = {
    "topic": "dry-van",
    "statistics": ["mean", "weighted_mean"],
    "max_volume": MAX_VOLUME,
    "lanes": [{"lane": "CHI-ATL", "min": 400, "max": 6000}],
}


class Periods:
    """The organizer submits a cost outside the band, and a volume above `max_volume`."""

    def __init__(self, cluster):
        self.cluster, self.ids, self.previews, self.receipts = cluster, [], [], []
        self.clients = [node.create_client() for node in cluster.nodes]
        for period in range(3):
            session_id = self.clients[0].create_session(SPEC | {"period": str(period)})
            self.ids.append(session_id)
            self.previews.append(self.clients[0].preview_file(session_id, OUTLIER_FILE))
            self.receipts.append(self.clients[0].submit_file(session_id, OUTLIER_FILE))
            for index, client in enumerate(self.clients[1:SUBMITTER_COUNT]):
                client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
                client.submit_file(session_id, b"lane,cost,volume\nCHI-ATL,%d,20\n" % (1800 + 10 * index))
            self.clients[0].close_session(session_id)
            for client in self.clients:
                client.wait_for_result(session_id, TIMEOUT_SECONDS)
            (cluster.directory / f"{period}.outcome").write_bytes(self.clients[0].get_outcome(session_id))

    def verify_period(self, period, previous_period, expected_code=ExitCode.SUCCESS):
        directory = self.cluster.directory
        arguments = "--roster", directory / "rosters", "--previous", directory / f"{previous_period}.outcome"
        return run_command("verify", directory / f"{period}.outcome", *arguments, expected_code=expected_code)


@pytest.fixture(scope="module")
def periods(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), node_count=MEMBER_COUNT) as cluster:
        yield Periods(cluster)


def test_first_period_reports_unknown_bands_and_then_the_applied_limits(periods):
    receipt = periods.receipts[0]
    assert receipt.lane_count_without_band == 1
    assert [(limit.field, limit.limited) for limit in receipt.limits] == [("volume", MAX_VOLUME)]
    report = periods.clients[0].get_contribution(periods.ids[0])
    (lane,) = report.lanes
    assert (lane.submitted_cost, lane.submitted_volume) == (5000, 5000)
    assert lane.band_max < 3000 < lane.cost
    expected = [lane.band_max, math.ceil(lane.volume_cap)]
    assert [limit.limited for limit in report.limits] == pytest.approx(expected, abs=0.01)
    assert lane.volume_cap < MAX_VOLUME / 4


def test_preview_and_receipt_state_the_limits_that_then_apply(periods):
    receipt, report = periods.receipts[2], periods.clients[0].get_contribution(periods.ids[2])
    assert receipt.lane_count_without_band == 0
    assert [limit.field for limit in report.limits] == ["cost", "volume"]
    assert periods.previews[2].limits == receipt.limits == report.limits
    assert periods.clients[1].get_contribution(periods.ids[2]).limits == []


def test_published_mean_follows_from_the_owners_contributions(periods):
    (roster,) = map(load_roster, (periods.cluster.directory / "rosters").glob("*.json"))
    for session_id in periods.ids:
        result = periods.clients[0].get_result(session_id)
        clients = [periods.clients[int(name[-4:])] for name in result.counted]
        lanes = [client.get_contribution(session_id).lanes[0] for client in clients]
        costs = np.array([100 * lane.cost for lane in lanes if lane.count])
        opened = OpenedSession(roster, periods.clients[0].get_outcome(session_id))
        lane_class = opened.layout.encodings[0].lane_class
        expected = WinsorizedLane(lane_class.knots[:, 0], 0, lane_class.format.core, costs, costs, np.nan)
        assert result.lanes[0].count == len(costs)
        assert result.lanes[0].mean == pytest.approx(expected.mean / 100, rel=1e-12)


def test_contribution_needs_the_token_and_a_counted_input(periods):
    url = f"{periods.cluster.nodes[0].api_url}/v1/sessions/{periods.ids[0]}/contribution"
    headers = {"Authorization": f"Bearer {periods.cluster.nodes[1].token}"}
    assert httpx.get(url, headers=headers, trust_env=False).status_code == 401
    with pytest.raises(ConflictError, match="does not count member-0015"):
        periods.clients[-1].get_contribution(periods.ids[0])


def test_commands_show_limits_and_protections(periods, monkeypatch):
    monkeypatch.setenv("PEERMEAN_CONFIG", periods.cluster.nodes[0].config_file)
    output = run_command("session", "contribution", periods.ids[2][:8])
    assert "band to" in output
    assert "lane 'CHI-ATL': cost 5,000 counts as 2," in output
    assert len(json.loads(run_command("session", "contribution", periods.ids[2], "--json"))["limits"]) == 2
    output = run_command("session", "result", periods.ids[2])
    assert all(word in output for word in ("clamped to a band", "secret noise", "were capped"))
    assert "your values" not in output
    assert "worst-case bounds" in output


def test_verify_accepts_only_the_outcome_that_the_bands_derive_from(periods):
    assert "history is the summary of" in periods.verify_period(2, 1)
    assert f"history is that of session {periods.ids[1]}" in periods.verify_period(2, 0, ExitCode.FAILURE)
    assert "has no history" in periods.verify_period(0, 1, ExitCode.FAILURE)


def test_verify_rejects_a_certified_history_that_is_not_the_summary(periods):
    directory = periods.cluster.directory
    _, verified = results._verify_outcome((directory / "2.outcome").read_bytes(), directory / "rosters")
    progress = verified.outcome.progress
    verified.outcome.progress = replace(progress, history=progress.history[:-1] + b"\xff")
    with pytest.raises(results.VerificationError, match="is not the summary"):
        results._verify_history(verified, [directory / "1.outcome"], directory / "rosters")
