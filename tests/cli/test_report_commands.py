"""Announces three periods from a spreadsheet of lanes, and reads the reports of a member."""

import contextlib
import csv
import json
import signal
import socket
import stat
import time

import httpx
import openpyxl
import pytest

from peermean.cli.common import ExitCode
from tests.cli.support import run_command
from tests.node.support import TIMEOUT_SECONDS, run_cluster

CATALOG = """lane,min,max,miles,equipment,our cost
CHI-ATL,400,6000,500,Dry van,987.65
DAL-LAX,400,6000,1000,Reefer,987.65
SEA-PDX,400,6000,,Dry van,987.65
"""
COSTS_BY_PERIOD = {"Dec": (1000, 1700), "Jan": (1100, 1900), "Feb": (1500, 2300)}
"""The cost on CHI-ATL of six members, and that of the organizer. DAL-LAX costs twice as much."""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as running_cluster:
        yield running_cluster


@pytest.fixture(autouse=True)
def use_organizer(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PEERMEAN_CONFIG", cluster.nodes[0].config_file)
    monkeypatch.chdir(tmp_path)
    (tmp_path / "lanes.csv").write_text(CATALOG)


@pytest.fixture(scope="module")
def session_ids(cluster, tmp_path_factory):
    catalog_file = tmp_path_factory.mktemp("catalog") / "lanes.csv"
    catalog_file.write_text(CATALOG)
    clients, session_ids = [node.create_client() for node in cluster.nodes], {}
    for period, (peer_cost, own_cost) in COSTS_BY_PERIOD.items():
        options = (
            "--topic",
            "van",
            "--period",
            period,
            "--mode",
            "exact",
            "-c",
            cluster.nodes[0].config_file,
        )
        session_ids[period] = session_id = run_command("session", "create", catalog_file, *options).strip()
        for client, cost in zip(clients, [own_cost, *[peer_cost] * 6], strict=False):
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            client.submit_file(session_id, f"lane,cost\nCHI-ATL,{cost}\nDAL-LAX,{2 * cost}\n".encode())
        clients[0].close_session(session_id)
        clients[0].wait_for_result(session_id, TIMEOUT_SECONDS)
    return session_ids


def get_lanes(*arguments):
    return json.loads(run_command("session", *arguments, "--json"))["lanes"]


def test_comparison_has_own_cost_difference_change_and_rates(session_ids):
    first, _, withheld = get_lanes("compare", session_ids["Jan"])
    assert first == {
        "period": "Jan",
        "lane": "CHI-ATL",
        "count": 7,
        "attributes": {"equipment": "Dry van", "miles": 500},
        "benchmark": 1214.2857,
        "margin": 0,
        "benchmark_per_unit": 2.428571,
        "previous_benchmark": 1100,
        "change_percent": 10.39,
        "own_cost": 1900,
        "own_cost_per_unit": 3.8,
        "difference": 685.7143,
        "difference_percent": 56.47,
        "own_change_percent": 11.76,
    }
    assert withheld == {
        "period": "Jan",
        "lane": "SEA-PDX",
        "count": 0,
        "attributes": {"equipment": "Dry van"},
        "withheld_reason": "too_few_contributors",
    }
    row = run_command("session", "compare", session_ids["Jan"]).splitlines()[1]
    assert {"1,214.29", "1,900.00", "56.5", "10.4"} <= set(row.split())


def test_history_export_is_chronological_and_private(session_ids, tmp_path):
    run_command("session", "history", "van", "--lane", "CHI-ATL", "-o", "history.csv")
    rows = list(csv.DictReader((tmp_path / "history.csv").read_text().splitlines()))
    assert [(row["period"], row["own_cost_per_mile"], row["change_percent"]) for row in rows] == [
        ("Dec", "3.4", ""),
        ("Jan", "3.8", "10.39"),
        ("Feb", "4.6", "32.94"),
    ]
    assert stat.S_IMODE((tmp_path / "history.csv").stat().st_mode) == 0o600
    assert {lane["period"] for lane in get_lanes("history", "van", "--periods", 2)} == {"Jan", "Feb"}


@pytest.mark.parametrize(
    ("options", "expected_lanes"),
    [
        (("--filter", "equipment=dry van"), ["CHI-ATL", "SEA-PDX"]),
        (
            ("--filter", "equipment=reefer", "--filter", "Equipment=dry van"),
            ["CHI-ATL", "DAL-LAX", "SEA-PDX"],
        ),
        (("--filter", "equipment=dry van", "--filter", "miles<=900"), ["CHI-ATL"]),
        (("--filter", "miles>=900"), ["DAL-LAX"]),
        (("--own-lanes",), ["CHI-ATL", "DAL-LAX"]),
    ],
)
def test_filters_select_lanes(session_ids, options, expected_lanes):
    assert [lane["lane"] for lane in get_lanes("compare", session_ids["Feb"], *options)] == expected_lanes


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (("--filter", "region=west"), "no attribute 'region'; they have equipment, miles"),
        (("--filter", "miles>=far"), "needs a number"),
        (("--statistic", "median"), "'median' was not published; use mean"),
        (("--shareable", "--own-lanes"), "cannot select your lanes"),
        (("-o", "report.pdf"), "needs the extension"),
    ],
)
def test_invalid_report_options_name_the_cause(session_ids, options, message):
    assert message in run_command("session", "history", "van", *options, expected_code=ExitCode.INVALID_INPUT)


def test_files_for_sharing_are_equal_on_every_member(cluster, session_ids, tmp_path):
    def read_workbook(node, *arguments):
        node.create_client().wait_for_result(session_ids["Feb"], TIMEOUT_SECONDS)
        run_command("session", *arguments, "-o", "report.xlsx", "-c", node.config_file)
        return [list(sheet.values) for sheet in openpyxl.load_workbook(tmp_path / "report.xlsx")]

    first, second = cluster.nodes[0], cluster.nodes[9]
    for arguments in (("result", session_ids["Feb"]), ("history", "van", "--shareable")):
        assert read_workbook(first, *arguments) == read_workbook(second, *arguments)
    assert read_workbook(first, "history", "van") != read_workbook(second, "history", "van")
    assert "987.65" not in repr(second.create_client().get_spec(session_ids["Feb"]))


def test_close_time_in_the_past_is_rejected_except_in_a_repeated_announcement(cluster):
    clients = [node.create_client() for node in cluster.nodes]
    lanes = [{"lane": "A", "min": 1, "max": 9}]
    document = {"topic": "late", "period": "1", "lanes": lanes, "closes_at": time.time() + 6}
    session_id = clients[0].create_session(document)
    for client in clients:
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        client.submit_file(session_id, b"lane,cost\nA,5\n")
    clients[0].wait_for_result(session_id, TIMEOUT_SECONDS)
    assert clients[0].create_session(document) == session_id
    arguments = ("lanes.csv", "--topic", "late", "--period", "3", "--closes-at", "2020-01-01T00:00Z")
    message = run_command("session", "create", *arguments, expected_code=ExitCode.INVALID_INPUT)
    assert "closes_at 2020-01-01 00:00:00 UTC is in the past" in message


def test_node_with_a_pending_sigterm_is_not_healthy_and_is_restarted(cluster):
    node = cluster.nodes[5]
    url = httpx.URL(node.api_url)
    with socket.create_connection((url.host, url.port), TIMEOUT_SECONDS) as connection:
        node.create_client().get_health()  # The node has accepted `connection` by now.
        node.send_signal(signal.SIGTERM)
        connection.sendall(b"GET /health HTTP/1.1\r\nHost: node\r\n\r\n")
        with contextlib.suppress(ConnectionResetError):
            assert b"200 OK" not in connection.recv(1000)
    output = run_command("cluster", "restart", "--directory", cluster.directory, "--node", node.name)
    assert output == "Nodes started: 1\n"
