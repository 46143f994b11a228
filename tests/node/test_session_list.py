"""Pages of the session list, copied announcements and the own participation, over HTTP and the CLI."""

import json
import signal

import httpx
import msgspec
import pytest

from peermean.api.documents import AnnouncementQuery, SessionListQuery
from peermean.cli.common import ExitCode
from peermean.cli.progress import describe_state
from peermean.cli.results import show_result
from peermean.errors import InvalidInputError, NotFoundError
from peermean.statistics.spec import Objective
from tests.cli.support import run_command
from tests.node.support import TIMEOUT_SECONDS, finish_session, open_session, run_cluster

LANES = [{"lane": name, "min": 100, "max": 5000, "attributes": {"miles": 700}} for name in ("A-B", "B-A")]
CATALOG = b"lane,min,max\nA-B,100,5000\nB-A,100,5000\nC-D,100,5000\n"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as running_cluster:
        yield running_cluster


@pytest.fixture
def client(cluster, monkeypatch):
    monkeypatch.setenv("PEERMEAN_CONFIG", cluster.nodes[0].config_file)
    with cluster.nodes[0].create_client() as organizer_client:
        yield organizer_client


def create_session(client, topic, period, **fields):
    return client.create_session({"topic": topic, "period": period, "lanes": LANES, **fields})


def list_ids(page):
    return [session.id for session in page.sessions]


def test_pages_cover_the_list_once_while_sessions_are_announced(client):
    for index in range(7):
        create_session(client, "pages", str(index))
    expected = client.list_sessions()
    pages = [client.get_session_page(SessionListQuery(limit=3))]
    assert pages[0].sessions == expected[-3:]
    while pages[-1].next_cursor is not None:
        create_session(client, "later", str(len(pages)))
        pages.append(client.get_session_page(SessionListQuery(limit=3, cursor=pages[-1].next_cursor)))
    assert [session for page in reversed(pages) for session in page.sessions] == expected


def test_filters_apply_before_the_limit(client):
    labels = [("Reefer", "1"), ("Reefer", "11"), ("Reefer-west", "1"), ("other", "1")]
    ids = [create_session(client, *label) for label in labels]
    page = client.get_session_page(SessionListQuery(limit=2, topic="Reefer"))
    assert (list_ids(page), page.next_cursor) == (ids[:2], None)
    assert list_ids(client.get_session_page(SessionListQuery(topic="Reefer", period="1"))) == ids[:1]
    assert list_ids(client.get_session_page(SessionListQuery(search="OPEN west reefer"))) == ids[2:3]
    listed = run_command("session", "list", "--limit", 1, "--cursor", ids[2], "--search", "reefer", "--json")
    assert [session["id"] for session in json.loads(listed)] == ids[1:2]


def test_list_without_limit_has_no_cursor(cluster):
    node = cluster.nodes[0]
    headers = {"Authorization": f"Bearer {node.token}"}
    assert list(httpx.get(f"{node.api_url}/v1/sessions", headers=headers, trust_env=False).json()) == [
        "sessions"
    ]


@pytest.mark.parametrize(("name", "value"), [("limit", 0), ("limit", 10**30), ("cursor", "ab")])
def test_invalid_page_parameter_is_named(client, name, value):
    assert name in run_command("session", "list", f"--{name}", value, expected_code=ExitCode.INVALID_INPUT)


def test_copy_keeps_every_field_except_period_and_close_time(client):
    objective = {"type": "quadratic", "constraints": [{"terms": {"A-B": 1, "B-A": 1}, "max": 4000}]}
    fields = {"statistics": ["mean", "median"], "decimals": 1, "grace_seconds": 9, "trim_count": 4}
    source_id = create_session(client, "copy", "1", objective=objective, closes_at=4e9, **fields)
    expected = msgspec.structs.replace(client.get_spec(source_id), period="2", closes_at=None)
    copy_id = client.copy_session(source_id, "2")
    assert client.get_spec(copy_id) == expected
    assert run_command("session", "create", "--copy-from", source_id[:8], "--period", 2).strip() == copy_id

    query = AnnouncementQuery(period="3", copy_from=source_id, objective="curve", max_slope=50)
    spec = client.get_spec(client.create_session_from_file(CATALOG, query))
    assert (spec.lane_count, spec.statistics) == (3, expected.statistics)
    assert spec.objective == Objective("curve", max_slope=50, constraints=expected.objective.constraints)
    query = AnnouncementQuery(period="4", copy_from=source_id, objective="none")
    assert client.get_spec(client.create_session_from_file(b"", query)).objective is None


def test_incomplete_announcement_names_the_parameter(client):
    source_id = create_session(client, "incomplete", "1")
    for data, query, message in [
        (CATALOG, AnnouncementQuery(period="2"), "needs topic$"),
        (b"", AnnouncementQuery(copy_from=source_id), "needs period$"),
        (b"{}", AnnouncementQuery(copy_from=source_id), "missing required field `period`"),
        (CATALOG, AnnouncementQuery("incomplete", "2", max_slope=3), "max_slope applies only"),
    ]:
        with pytest.raises(InvalidInputError, match=message):
            client.create_session_from_file(data, query)
    with pytest.raises(NotFoundError):
        client.copy_session("00" * 32, "2")


def test_excluded_member_sees_the_reason_on_its_own_node(cluster, capsys):
    clients = [node.create_client() for node in cluster.nodes]
    session_id, market = open_session(clients[:-1], seed=3)
    clients[-1].wait_for_announcement(session_id, TIMEOUT_SECONDS)
    assert clients[-1].get_session(session_id).is_counted is None
    cluster.nodes[-1].send_signal(signal.SIGKILL)
    reason = finish_session(clients[:-1], session_id, market).excluded[cluster.nodes[-1].name]
    cluster.start()
    session = clients[-1].wait_until_final(session_id, TIMEOUT_SECONDS)
    assert (session.has_input, session.is_counted, session.exclusion_reason) == (False, False, reason)
    assert "you were not counted" in describe_state(msgspec.structs.replace(session, has_input=True))
    session = clients[0].get_session(session_id)
    assert (session.is_counted, session.exclusion_reason) == (True, None)
    config = ("--config", cluster.nodes[-1].config_file)
    assert f"Counted:   no ({reason})" in run_command("session", "status", session_id, *config)
    show_result(session_id, config_file=cluster.nodes[-1].config_file)
    assert f"Your costs were not counted: {reason}" in capsys.readouterr().err
