"""Standing submissions and the exposure budget over many periods, on running nodes."""

import json
import os
from pathlib import Path

import pytest

from peermean.errors import ConflictError
from tests.cli.support import run_command
from tests.node.support import MEMBER_COUNT, TIMEOUT_SECONDS, run_cluster, wait_until
from tests.node.test_consent import has_warning

REGIONAL_INDEX = 9
"""This member serves only the lane A."""
TOPICS = ("exact", "protected", "flooded")


def write_cost_file(cluster, index, topic, costs):
    file = Path(cluster.nodes[index].config_file).with_name(f"{topic}.csv")
    file.write_text("lane,cost\n" + "".join(f"{lane},{cost}\n" for lane, cost in costs.items()))
    os.utime(file, (0, 0))
    return file


def configure_standing_submissions(cluster):
    rules = "".join(
        f'\n[[standing_submissions]]\ntopic = "{name}"\nfile = "{name}.csv"\nreuse_file = true\n'
        for name in TOPICS
    )
    for node in cluster.nodes:
        Path(node.config_file).write_text(Path(node.config_file).read_text() + rules)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), configure_standing_submissions) as running_cluster:
        yield running_cluster


@pytest.fixture
def clients(cluster):
    return [node.create_client() for node in cluster.nodes]


def announce_session(clients, topic, period, lane_names, **fields):
    """A lowercase letter stands for the same lane with a narrower range."""
    lanes = [
        {"lane": name.upper(), "min": 400, "max": 6000 if name.isupper() else 5000} for name in lane_names
    ]
    session_id = clients[0].create_session({"topic": topic, "period": str(period), "lanes": lanes} | fields)
    for client in clients:
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
    return session_id


@pytest.mark.parametrize("mode", ["exact", "protected"])
def test_standing_submissions_continue_on_the_unchanged_lanes(cluster, clients, mode):
    def compute_costs(index, period):
        lane_names = "A" if index == REGIONAL_INDEX else "ABCDE"
        return {name: 20 * ord(name) + 10 * period + index for name in lane_names}

    def run_period(period, lane_names, is_approved=False):
        """Return the lanes that the members contributed to."""
        files = [write_cost_file(cluster, i, mode, compute_costs(i, period)) for i in range(MEMBER_COUNT)]
        session_id = announce_session(clients, mode, period, lane_names, mode=mode)
        for client, file in zip(clients, files, strict=True):
            if is_approved:
                client.submit_file(session_id, file)
            wait_until(lambda client=client: client.get_session(session_id).has_input)
        clients[0].close_session(session_id)
        result = clients[0].wait_for_result(session_id, TIMEOUT_SECONDS)
        assert len(result.counted) == MEMBER_COUNT  # Also the regional member, when A is dropped.
        submitted = {lane.lane: lane.cost for lane in clients[0].get_input(session_id)}
        assert submitted.items() <= compute_costs(0, period).items()
        for lane in result.lanes:
            if lane.lane not in submitted:
                assert (lane.count, lane.mean) == (0, None)
            elif mode == "exact":
                assert lane.mean == submitted[lane.lane] + (4.5 if lane.lane == "A" else 4)
        return "".join(submitted)

    assert run_period(0, "ABCD") == "ABCD"
    assert run_period(1, "EDCBA") == "DCBA"
    wait_until(lambda: has_warning(clients[1], "1 new or changed lanes are omitted"))
    assert run_period(2, "BCd") == "BC"
    assert run_period(3, "ABCdE", is_approved=True) == "ABCDE"
    assert run_period(4, "ACdEF") == "ACDE"
    probe_id = announce_session(clients, mode, 5, "B", mode=mode)
    wait_until(lambda: has_warning(clients[1], f"{probe_id}: the session's lanes, ranges"))
    assert not clients[1].get_session(probe_id).has_input


def test_owner_keeps_half_of_the_budget_when_an_organizer_floods_a_topic(cluster, clients):
    client, config_file = clients[2], cluster.nodes[2].config_file
    file = write_cost_file(cluster, 2, "flooded", {"X": 1000, "Y": 2000, "Z": 3000})
    session_ids = [announce_session(clients[:3], "flooded", period, "XYZ") for period in range(35)]
    wait_until(lambda: has_warning(client, f"{session_ids[-1]}: standing submissions have sent"))
    assert (
        sum(client.wait_for_input(session_id, TIMEOUT_SECONDS).has_input for session_id in session_ids) == 30
    )

    price_id = announce_session(clients[:3], "prices", 0, "XYZ", objective={"type": "quadratic"})
    assert client.preview_file(price_id, file).exposure.remaining_count == 29
    assert "29 of 60 sessions a year remain" in run_command(
        "session", "submit", price_id, file, "--config", config_file
    )
    for period in range(1, 30):
        client.submit_file(announce_session(clients[:3], "prices", period, "XYZ"), file)
    with pytest.raises(ConflictError, match="exposure_budget is 60"):
        client.submit_file(session_ids[-1], file)
    assert client.submit_file(session_ids[-1], file, allow_repeat=True).exposure.used_count == 61
    cost_set = client.get_exposure().cost_sets[0]
    assert (cost_set.topics, cost_set.used_count, cost_set.remaining_count) == (["flooded", "prices"], 61, 0)
    assert json.loads(run_command("node", "exposure", "--json", "--config", config_file))["budget"] == 60
    assert "flooded, prices" in run_command("node", "exposure", "--config", config_file)
