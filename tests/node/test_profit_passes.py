"""Profit sessions on node processes."""

import json
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import httpx
import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from peermean.alliance.drafts import RosterChanges
from peermean.api.config import StandingSubmission, load_config, save_config
from peermean.api.documents import SessionListQuery
from peermean.cli.common import ExitCode
from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from peermean.errors import ConflictError, InvalidInputError, UnavailableError
from peermean.files.options import ReadOptions
from peermean.membership.policy import Policy, SessionPolicy
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.profit.search import PriceSearch
from peermean.statistics.spec import Objective, SessionSpec
from peermean.statistics.submission import Submission
from peermean.testing.fleet_market import FleetMarket
from tests.alliance.test_live_changes import adopt_changes, install_roster, wait_for_version
from tests.cli.support import run_command
from tests.node.support import TIMEOUT_SECONDS, archive_sessions, run_cluster, wait_until
from tests.node.test_recovery import stop_node

MEMBER_COUNT, LANE_COUNT = 12, 60
pytestmark = pytest.mark.xdist_group("profit passes")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), node_count=MEMBER_COUNT) as cluster:
        yield cluster


@pytest.fixture
def clients(cluster):
    cluster.start()
    return [node.create_client() for node in cluster.nodes]


def open_session(clients, seed, function_count=0, **objective):
    """The last `function_count` members have a function, so their nodes do not answer by themselves."""
    market = FleetMarket(MEMBER_COUNT, LANE_COUNT, 0.9, seed)
    spec = replace(market.create_spec("2027-01", Objective("profit", **objective)), topic=f"profit {seed}")
    session_id = clients[0].create_session(spec)
    for index, client in enumerate(clients):
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        if index < MEMBER_COUNT - function_count:
            client.submit_file(session_id, market.create_file(index))
        else:
            client.submit_fleet(session_id, market.create_fleet(index), lambda loads: 0.0)
    clients[0].close_session(session_id)
    return session_id, market


def wait_for_pass(client, session_id, number):
    def find_session():
        report = client.get_prices(session_id)
        return len(report.passes) == number - 1 and report.current_session

    return wait_until(find_session)


def are_inputs_committed(clients, session_id):
    return all(client.wait_for_announcement(session_id).input_state == "committed" for client in clients)


def count_uses(client, topic):
    return max(
        item.used_count for item in client.get_exposure().cost_sets if item.topics[0].startswith(topic)
    )


def test_passes_survive_a_restart_and_an_absent_member(cluster, clients, tmp_path):
    session_id, market = open_session(clients, seed=1, function_count=1, pass_count=5, pass_seconds=4)
    with ThreadPoolExecutor() as executor:
        future = executor.submit(
            clients[-1].wait_for_prices, session_id, 2 * TIMEOUT_SECONDS, lambda loads: 0.0
        )
        wait_for_pass(clients[0], session_id, 3)
        for node in cluster.nodes:
            node.send_signal(signal.SIGKILL)
        wait_until(lambda: not any(node.get_running_pid() for node in cluster.nodes))
        cluster.start([node.name for node in cluster.nodes if node is not cluster.nodes[5]])
        report = future.result()
    cluster.start()
    assert all(client.wait_for_prices(session_id, TIMEOUT_SECONDS) == report for client in clients)
    names = [node.name for node in cluster.nodes]
    assert (report.status, report.passes[0].counted) == ("done", names)
    assert names[5] not in report.passes[-1].counted
    assert any(names[-1] in item.counted for item in report.passes[1:])
    prices, starts = np.array([(lane.price, lane.starting_price) for lane in report.lanes]).T
    optimum = market.solve_centrally()
    assert (
        market.compute_lost_share(prices, optimum)
        < market.compute_lost_share(market.compute_unlinked_prices(), optimum) / 2
    )
    assert not np.allclose(prices, starts)
    assert {lane.count for lane in clients[1].get_result(report.passes[-1].session).lanes} == {
        len(report.passes[-1].counted)
    }
    assert count_uses(clients[1], "profit 1") == sum(names[1] in item.counted for item in report.passes)

    arguments = "session", "prices", session_id[:12], "--config", cluster.nodes[2].config_file
    assert json.loads(run_command(*arguments, "--json")) == msgspec.to_builtins(report)
    assert "Status: done, 5 of 5 passes" in run_command(*arguments, "--wait")
    run_command(*arguments, "-o", tmp_path / "prices.csv")
    assert (tmp_path / "prices.csv").read_text().splitlines()[1].split(",")[2] == repr(report.lanes[0].price)


def test_organizer_can_neither_choose_a_pass_nor_open_it_early(cluster, clients, tmp_path):
    session_id, _ = open_session(clients, seed=2, function_count=4, pass_count=3, pass_seconds=600)
    pass_id = wait_for_pass(clients[0], session_id, 2)
    wait_until(partial(are_inputs_committed, clients[:8], pass_id))
    with pytest.raises(ConflictError, match="is a later pass"):
        clients[9].submit_input(
            pass_id, Submission(np.ones(LANE_COUNT, bool), np.ones(LANE_COUNT, int)), True
        )
    arguments = (
        "session",
        "prices",
        session_id,
        "--config",
        cluster.nodes[2].config_file,
        "-o",
        tmp_path / "p.csv",
    )
    assert "no final prices" in run_command(*arguments, expected_code=ExitCode.CONFLICT)

    # Without noise, with a lower turnout, and as another pass.
    spec = clients[0].get_spec(pass_id)
    assert spec.later_pass.min_input_count == 9
    forged_specs = [
        replace(spec, topic="probe", noise=0.0),
        replace(
            spec, topic="profit 2 (pass 3)", later_pass=replace(spec.later_pass, number=3, min_input_count=1)
        ),
    ]
    forged_ids = list(map(clients[0].create_session, forged_specs))
    clients[3].withdraw_input(pass_id)
    clients[0].close_session(pass_id)
    assert clients[1].wait_until_final(pass_id, TIMEOUT_SECONDS).status == "refused"

    second_id = wait_until(
        lambda: (current := clients[1].get_prices(session_id).current_session) != pass_id and current
    )
    answering = clients[:3] + clients[4:8]
    wait_until(partial(are_inputs_committed, answering, second_id))
    assert count_uses(clients[1], "profit 2") == 2  # The refused pass has been refunded.
    assert not clients[3].wait_for_announcement(second_id).has_input
    assert not any(client.wait_for_announcement(item).has_input for client in clients for item in forged_ids)

    clients[0].cancel_session(second_id)
    report = clients[1].wait_for_prices(session_id, TIMEOUT_SECONDS)
    assert (report.status, len(report.passes)) == ("stopped", 1)
    assert "cancelled" in report.reason
    assert all(lane.price == lane.starting_price for lane in report.lanes)
    assert len(clients[0].get_session_page(SessionListQuery(topic="profit 2 (pass 2)")).sessions) == 2


def test_pass_that_differs_from_the_derived_one_is_not_answered(clients):
    """The forged session precedes the real one, and differs only in its noise."""
    market = FleetMarket(MEMBER_COUNT, LANE_COUNT, 0.9, seed=3)
    spec = replace(market.create_spec("2027-01", Objective("profit", pass_count=2)), topic="profit 3")
    session_id = clients[0].create_session(spec)
    for index, client in enumerate(clients):
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        client.submit_fleet(session_id, market.create_fleet(index))
    with pytest.raises(InvalidInputError, match="no header row"):
        clients[1].submit_file(session_id, b"lane,cost,volume\nM00-M01,1000,3")
    names = tuple(client.get_node().name for client in clients)
    search = PriceSearch(
        spec, (session_id,), MEMBER_COUNT, names, names, 9, *[np.zeros(0)] * 3, (np.zeros(0),)
    )
    forged_id = clients[0].create_session(replace(search.create_pass_spec(), noise=0.0))
    clients[0].close_session(session_id)
    first_pass = clients[1].wait_for_result(session_id, TIMEOUT_SECONDS)
    assert (
        PriceSearch.from_first_pass(spec, first_pass, names, 5).create_pass_spec()
        == search.create_pass_spec()
    )
    wait_until(lambda: all(client.get_prices(session_id).passes for client in clients))
    assert all(client.get_prices(session_id).current_session != forged_id for client in clients)
    assert not any(client.wait_for_announcement(forged_id).has_input for client in clients)
    report = clients[1].wait_for_prices(session_id, TIMEOUT_SECONDS)
    assert (report.status, len(report.passes[1].counted)) == ("done", MEMBER_COUNT)
    clients[0].cancel_session(forged_id)


def test_standing_files_answer_within_the_budget_of_a_strict_policy(tmp_path, monkeypatch):
    """The policy forbids exact sessions and a second session of a topic within an hour."""
    sessions = SessionPolicy(exposure_budget=6, min_period_hours=1.0)
    monkeypatch.setattr("peermean.cluster.plan.Policy", partial(Policy, sessions=sessions))
    market = FleetMarket(MEMBER_COUNT, LANE_COUNT, 0.9, seed=4)

    def add_standing_files(cluster):
        for index, node in enumerate(cluster.nodes[:2]):
            path, file = Path(node.config_file), tmp_path / f"{index}.csv"
            file.write_bytes(market.create_file(index))
            rule = StandingSubmission(topic="profit", file=file, max_repeats=(None, 6)[index])
            save_config(replace(load_config(path), standing_submissions=(rule,)), path)

    with run_cluster(tmp_path / "cluster", add_standing_files, MEMBER_COUNT) as cluster:
        clients = [node.create_client() for node in cluster.nodes]
        spec = market.create_spec("2027-01", Objective("profit", pass_count=7, pass_seconds=600))
        session_id = clients[0].create_session(spec)
        for index, client in list(enumerate(clients))[2:]:
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            client.submit_file(session_id, market.create_file(index))
        wait_until(partial(are_inputs_committed, clients, session_id))
        clients[0].close_session(session_id)
        for number in (4, 5, 6):  # Without `max_repeats`, a standing rule has half of the budget.
            pass_id = wait_for_pass(clients[0], session_id, number)
            wait_until(partial(are_inputs_committed, clients[1:], pass_id))
            wait_until(lambda: "raise the rule's max_repeats" in " ".join(clients[0].get_node().warnings))
            clients[0].close_session(pass_id)
        last_id = wait_for_pass(clients[0], session_id, 7)
        wait_until(lambda: "exposure_budget is 6" in " ".join(clients[2].get_node().warnings))
        assert not any(client.wait_for_announcement(last_id).has_input for client in clients)
        clients[0].cancel_session(last_id)
        report = clients[0].wait_for_prices(session_id, TIMEOUT_SECONDS)
    assert (report.status, len(report.passes)) == ("stopped", 6)
    assert [len(item.counted) for item in report.passes] == [12, 12, 12, 11, 11, 11]


def test_pending_answer_is_not_submitted_again(cluster, clients):
    """Each new version would restart the entry, so that a slow one never ends."""
    session_id, _ = open_session(clients, seed=5, function_count=1, pass_count=2, pass_seconds=600)
    wait_until(partial(are_inputs_committed, clients[:-1], wait_for_pass(clients[-1], session_id, 2)))
    node = cluster.nodes[-1]
    url, headers = (
        f"{node.api_url}/v1/sessions/{session_id}/current-pass",
        {"Authorization": f"Bearer {node.token}"},
    )
    with httpx.Client(headers=headers, timeout=TIMEOUT_SECONDS, trust_env=False) as http:
        answer = {"number": 2, "marginal_costs": [0.0] * len(http.get(url).json()["loads"])}
        assert http.put(url, json=answer | {"marginal_costs": [0.0]}).status_code == 400
        assert http.put(url, json=answer | {"number": 3}).status_code == 409
        try:
            for other in cluster.nodes[1:-1]:
                other.send_signal(signal.SIGSTOP)
            assert [http.put(url, json=answer).status_code for _ in range(2)] == [200, 409]
        finally:
            for other in cluster.nodes[1:-1]:
                other.send_signal(signal.SIGCONT)
    report = clients[-1].wait_for_prices(session_id, TIMEOUT_SECONDS, lambda loads: 0.0)
    assert node.name in report.passes[1].counted


def test_session_is_stalled_while_its_organizer_is_down(cluster, clients, tmp_path):
    """The organizer fails during a pass of one session, and before the first result of another."""
    session_id, market = open_session(clients, seed=8, function_count=4, pass_count=2, pass_seconds=1.5)
    spec = replace(
        market.create_spec("2027-01", Objective("profit", pass_count=2, pass_seconds=1.5)), topic="late"
    )
    wait_for_pass(clients[1], session_id, 2)
    late_id = clients[0].create_session(replace(spec, closes_at=time.time() + 25))
    stop_node(cluster.nodes[0], signal.SIGKILL)

    def submit_fleet(member):
        clients[member].wait_for_announcement(late_id, TIMEOUT_SECONDS)
        clients[member].submit_fleet(late_id, market.create_fleet(member))

    with ThreadPoolExecutor(MEMBER_COUNT) as executor:
        list(executor.map(submit_fleet, range(1, MEMBER_COUNT)))
    for stalled_id, action in ((session_id, "close"), (late_id, "announce")):
        with pytest.raises(UnavailableError, match=f"stalled: .* {cluster.nodes[0].name} {action} pass 2"):
            clients[1].wait_for_prices(stalled_id, 90)
        report = clients[1].get_prices(stalled_id)
        assert (report.status, report.is_final, len(report.lanes)) == ("stalled", False, LANE_COUNT)
        assert all(lane.price == lane.starting_price for lane in report.lanes)
    arguments = "session", "prices", late_id, "--config", cluster.nodes[1].config_file
    assert "is stalled" in run_command(*arguments, "--wait", expected_code=ExitCode.UNAVAILABLE)
    run_command(*arguments, "-o", tmp_path / "prices.csv", expected_code=ExitCode.UNAVAILABLE)
    assert not (tmp_path / "prices.csv").exists()
    run_command(*arguments, "-o", tmp_path / "prices.csv", "--allow-incomplete")
    assert len((tmp_path / "prices.csv").read_text().splitlines()) == 1 + LANE_COUNT

    cluster.start()
    wait_until(lambda: clients[1].get_prices(late_id).status == "done")
    wait_until(lambda: clients[1].get_prices(session_id).status != "stalled")


def test_standing_file_answers_only_on_the_approved_lanes(tmp_path):
    """The second period has a new lane, and another range on an old one. The file has both."""
    names = [f"A-{index}" for index in range(6)]
    rows = "".join(f"{name},1900,40,2600,3\n" for name in names)
    (file := tmp_path / "fleet.csv").write_text("lane,cost,volume,price,elasticity\n" + rows)
    options = ReadOptions(unknown_lanes="skip")

    def add_standing_file(cluster):
        path = Path(cluster.nodes[1].config_file)
        rule = StandingSubmission(
            topic="profit", file=file, read_options={"unknown_lanes": "skip"}, reuse_file=True
        )
        save_config(replace(load_config(path), standing_submissions=(rule,)), path)

    lanes = [LaneSpec(name, 1000, 5000) for name in names]
    spec = SessionSpec(
        "profit", "1", lanes[:-1], max_volume=1000, objective=Objective("profit", pass_count=2)
    )
    with run_cluster(tmp_path / "cluster", add_standing_file) as cluster:
        clients = [node.create_client() for node in cluster.nodes]
        approved_id = clients[0].create_session(spec)
        wait_until(partial(are_inputs_committed, clients[1:2], approved_id))
        clients[0].cancel_session(approved_id)
        lanes[0] = LaneSpec(names[0], 1000, 5001)
        session_id = clients[0].create_session(replace(spec, period="2", lanes=lanes))
        for client in clients[2:]:
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            client.submit_file(session_id, file.read_bytes().replace(b"1900", b"1200"), options)
        wait_until(partial(are_inputs_committed, clients[1:], session_id))
        clients[0].close_session(session_id)
        report = clients[1].wait_for_prices(session_id, TIMEOUT_SECONDS)
        answers = clients[1].get_input(report.passes[1].session)
    assert [lane.lane for lane in answers] == names
    assert [lane.lane for lane in answers if lane.cost] == names[1:-1]


@pytest.mark.parametrize("protocol_version", [6, 7])
def test_light_members_without_an_app_count_only_in_the_first_pass(tmp_path, protocol_version):
    """No pass waits `pass_seconds` for them. Under protocol 6, over a quarter of the inputs stop them."""
    cluster = create_cluster(
        tmp_path / "cluster", create_plan(10, seed=1, light_member_count=3, protocol_version=protocol_version)
    )
    market, reports = FleetMarket(13, 20, 1.0, seed=6), []
    try:
        cluster.start()
        clients = [node.create_client() for node in cluster.nodes]
        (file := tmp_path / "fleet.csv").write_bytes(market.create_file(12))
        for light_count in (1, 3) if protocol_version == 6 else (3,):
            objective = Objective("profit", pass_count=3, pass_seconds=600)
            session_id = clients[0].create_session(market.create_spec(str(light_count), objective))
            for index, client in enumerate(clients[:7]):
                client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
                client.submit_file(session_id, market.create_file(index))
            for member in cluster.light_members[:light_count]:
                output = run_command("session", "submit", session_id, file, "--config", member.config_file)
                assert "has 3 passes" in output
                assert "or a light member's app, running" in output
            clients[0].close_session(session_id)
            reports.append(clients[1].wait_for_prices(session_id, TIMEOUT_SECONDS))
    finally:
        cluster.stop()
    outcomes = [(report.status, [len(item.counted) for item in report.passes]) for report in reports]
    if protocol_version == 6:
        assert outcomes == [("done", [8, 7, 7]), ("stopped", [10])]
        assert "light members" in reports[1].reason
    else:
        assert outcomes == [("done", [10, 7, 7])]


def test_passes_survive_a_roster_change_a_lost_disk_and_archiving(tmp_path):
    """The second pass is refused once. Its second attempt waits for the four members with a function."""
    with run_cluster(tmp_path, node_count=MEMBER_COUNT) as cluster:
        clients, nodes = [node.create_client() for node in cluster.nodes], cluster.nodes
        session_id, _ = open_session(clients, seed=7, function_count=4, pass_count=3, pass_seconds=8)
        clients[0].close_session(refused_id := wait_for_pass(clients[0], session_id, 2))
        wait_until(lambda: clients[0].get_prices(session_id).current_session not in (None, refused_id))
        stop_node(nodes[3], signal.SIGKILL)
        shutil.rmtree(nodes[3].state_directory)
        remaining = nodes[:5] + nodes[6:]
        install_roster(remaining[:3], adopt_changes(nodes, RosterChanges(suspended=[nodes[5].name])))
        cluster.start()
        wait_for_version(remaining, 2)
        with ThreadPoolExecutor() as executor:
            arguments = session_id, TIMEOUT_SECONDS, lambda loads: 0.0
            report, *_ = executor.map(lambda client: client.wait_for_prices(*arguments), clients[-4:])
        assert report.status == "done"
        assert clients[0].get_session(report.passes[-1].session).roster_version == 2
        assert not {nodes[3].name, nodes[5].name}.intersection(report.passes[-1].counted)
        wait_until(lambda: all(client.get_prices(session_id) == report for client in clients[:5]))
        stop_node(nodes[4], signal.SIGTERM)
        archive_sessions(cluster, nodes[4])
        cluster.start([nodes[4].name])
        assert wait_until(lambda: clients[4].get_prices(session_id)) == report
