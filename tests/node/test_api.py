import io
import socket
from pathlib import Path

import httpx
import jsonschema
import numpy as np
import openpyxl
import pytest

from peermean.api.config import DEFAULT_MAX_UPLOAD_BYTES
from peermean.api.documents import SUBMISSION_MEDIA_TYPE
from peermean.api.proposals import ProposalRequest
from peermean.client import Client, SessionRefusedError, WaitTimeoutError
from peermean.errors import (
    ConflictError,
    ForbiddenError,
    InvalidInputError,
    LimitExceededError,
    NotFoundError,
)
from peermean.files.options import ReadOptions
from peermean.owner.endpoints import ENDPOINTS
from peermean.statistics.profit.fleet import Fleet, FleetLane
from tests.node.support import (
    TIMEOUT_SECONDS,
    finish_session,
    open_session,
    read_log_events,
    run_cluster,
    wait_until,
)

UPLOAD_LIMIT = 50_000


def create_spec(topic, **fields):
    lanes = [{"lane": name, "min": 400, "max": 6000} for name in ("CHI-ATL", "ATL-CHI")]
    return {
        "topic": topic,
        "period": "2027-01",
        "decimals": 2,
        "statistics": ["mean"],
        "lanes": lanes,
        **fields,
    }


def limit_uploads(cluster):
    path = Path(cluster.nodes[0].config_file)
    path.write_text(path.read_text().replace(str(DEFAULT_MAX_UPLOAD_BYTES), str(UPLOAD_LIMIT)))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), limit_uploads) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def clients(cluster):
    return [node.create_client() for node in cluster.nodes]


@pytest.fixture(scope="module")
def http(cluster):
    node = cluster.nodes[0]
    with httpx.Client(
        base_url=node.api_url, headers={"Authorization": f"Bearer {node.token}"}, trust_env=False
    ) as client:
        yield client


@pytest.fixture(scope="module")
def done_session(clients):
    session_id, market = open_session(clients, seed=1)
    return session_id, market, finish_session(clients, session_id, market)


@pytest.mark.parametrize("authorization", ["", "Bearer wrong", "Basic {token}", "{token}"])
def test_every_route_but_health_needs_the_token(cluster, http, authorization):
    headers = {"Authorization": authorization.format(token=cluster.nodes[0].token)}
    for endpoint in ENDPOINTS:
        response = http.request(endpoint.method, endpoint.path.format(id="00"), headers=headers)
        assert response.status_code == (200 if endpoint.path == "/health" else 401)


def test_another_members_token_is_refused(cluster):
    with pytest.raises(ForbiddenError, match="token"):
        Client(cluster.nodes[0].api_url, cluster.nodes[1].token).list_sessions()


@pytest.mark.parametrize(
    ("method", "path", "body", "expected_status"),
    [
        ("GET", "/v1/missing", None, 404),
        ("DELETE", "/v1/sessions", None, 405),
        ("GET", "/v1/sessions/not-hex", None, 404),
        ("PUT", f"/v1/sessions/{'0' * 64}/input", b"lane,cost\n", 404),
        ("GET", "/v1/sessions/00?wait=soon", None, 400),
        ("GET", "/v1/sessions/00?wait=nan", None, 400),
        ("POST", "/v1/sessions", b"{", 400),
        ("POST", "/v1/sessions", b'{"topic": 1}', 400),
    ],
)
def test_errors_are_json(http, method, path, body, expected_status):
    response = http.request(method, path, content=body)
    assert (response.status_code, list(response.json())) == (expected_status, ["error"])


def test_upload_limit_applies_with_and_without_a_declared_length(clients, http):
    session_id = clients[0].create_session(create_spec("limit"))
    file = b"lane,cost\nCHI-ATL,777\n"
    assert clients[0].submit_file(session_id, file.ljust(UPLOAD_LIMIT, b"\n")).lane_count == 1
    with pytest.raises(LimitExceededError, match=f"max_upload_bytes \\({UPLOAD_LIMIT}\\)"):
        clients[0].submit_file(session_id, file.ljust(UPLOAD_LIMIT + 1, b"\n"))
    assert (
        http.put(f"/v1/sessions/{session_id}/input", content=iter([bytes(UPLOAD_LIMIT)] * 2)).status_code
        == 413
    )


def test_only_an_organizer_announces_and_a_retry_returns_the_same_session(clients):
    spec = create_spec("retry")
    session_id = clients[0].create_session(spec)
    assert clients[0].create_session(spec) == session_id
    with pytest.raises(ForbiddenError):
        clients[1].create_session(spec)
    clients[1].wait_for_announcement(session_id, TIMEOUT_SECONDS)
    with pytest.raises(ForbiddenError):
        clients[1].close_session(session_id)
    with pytest.raises(ConflictError):
        clients[0].get_result(session_id)
    with pytest.raises(WaitTimeoutError, match="open"):
        clients[0].wait_for_result(session_id, timeout_seconds=0.05)


def test_preview_correction_and_invalid_input(clients, http):
    client = clients[0]
    session_id = client.create_session(create_spec("correction"))
    options = ReadOptions(cost_column="rate")
    assert client.preview_file(session_id, b"lane;rate\nCHI-ATL;1200,50\n", options).lanes[0].cost == 1200.5
    with pytest.raises(NotFoundError):
        client.get_input(session_id)
    client.submit_file(session_id, b"lane,cost\nCHI-ATL,1000\n")
    client.submit_file(session_id, b"lane,rate\nATL-CHI,1100\n", options)
    with pytest.raises(InvalidInputError, match=r"row 2.*CHI-ATL.*9999"):
        client.submit_file(session_id, b"lane,cost\nCHI-ATL,9999\n")
    headers = {"Content-Type": SUBMISSION_MEDIA_TYPE}
    assert http.put(f"/v1/sessions/{session_id}/input", content=b"\xff", headers=headers).status_code == 400
    assert [(lane.lane, lane.cost) for lane in client.get_input(session_id)] == [("ATL-CHI", 1100)]


def test_repeated_data_needs_allow_repeat(clients, done_session):
    _, market, _ = done_session
    session_id = clients[0].create_session(market.get_spec_document("repeat", "2027-02"))
    with pytest.raises(ConflictError, match="repeats"):
        clients[0].submit_file(session_id, market.get_csv(0))
    assert clients[0].submit_file(session_id, market.get_csv(0), allow_repeat=True).lane_count > 0


def test_result_counts_everyone_and_exports_in_each_format(cluster, clients, done_session):
    session_id, market, result = done_session
    assert result.counted == [node.name for node in cluster.nodes]
    assert len({client.export_result(session_id) for client in clients}) == 1
    assert clients[3].get_dataframe(session_id)["lane"].tolist() == market.lane_names
    assert clients[3].export_result(session_id, "csv").startswith(b"lane,count,mean")
    workbook = openpyxl.load_workbook(io.BytesIO(clients[3].export_result(session_id, "xlsx")))
    assert workbook["Lanes"]["B2"].value == result.lanes[0].count


def test_session_without_inputs_is_refused(clients):
    session_id = clients[0].create_session(create_spec("empty"))
    clients[0].close_session(session_id)
    with pytest.raises(SessionRefusedError):
        clients[0].wait_for_result(session_id, TIMEOUT_SECONDS)
    with pytest.raises(ConflictError, match="refused"):
        clients[0].get_result(session_id)


def test_curves_from_python_functions_give_the_joint_minimum(clients):
    session_id = clients[0].create_session(
        create_spec("curves", mode="exact", objective={"type": "curve", "max_slope": 12_000})
    )
    for index, client in enumerate(clients):
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        client.submit_curves(session_id, {"CHI-ATL": lambda price, i=index: (price - 2000 - 100 * i) ** 2})
    clients[0].close_session(session_id)
    lane = clients[4].wait_for_result(session_id, TIMEOUT_SECONDS).lanes[0]
    assert lane.count == len(clients)
    assert lane.price == pytest.approx(2450, abs=min(lane.price_tolerance, 25))


def test_metrics_count_the_work_and_neither_they_nor_logs_hold_a_cost(cluster, clients, http, done_session):
    metrics = clients[0].get_metrics()
    for name in (
        "peermean_peer_bytes_sent_total",
        "peermean_store_commits_total",
        "process_cpu_seconds_total",
        "process_proportional_memory_bytes",
        'peermean_sessions{status="done"}',
        'peermean_engine_events_total{event="completed_sessions"}',
    ):
        assert metrics[name] > 0
    assert {client.get_metrics()["peermean_job_failures_total"] for client in clients} == {0}
    assert "node started" in read_log_events(cluster.nodes[0])
    text = cluster.nodes[0].log_file.read_text() + http.get("/metrics").text
    costs = [row.split(",")[1] for row in done_session[1].get_csv(0).decode().splitlines()[1:]]
    assert [cost for cost in costs if f"{cost}\n" in text or f"{cost} " in text or f'{cost}"' in text] == []


def open_later_pass(clients):
    """Return a profit session whose second pass awaits the function of the first member."""
    spec = create_spec("openapi-5", mode="protected", max_volume=500)
    session_id = clients[0].create_session(spec | {"objective": {"type": "profit", "pass_count": 2}})
    fleet = Fleet([FleetLane("CHI-ATL", 1500, 40, 2200, 3)])
    for client in clients:
        client.wait_for_announcement(session_id)
        client.submit_fleet(session_id, fleet, np.sum if client is clients[0] else None)
    clients[0].close_session(session_id)
    wait_until(lambda: clients[0].get_prices(session_id).current_session)
    return session_id


def test_every_operation_answers_as_the_openapi_description_says(clients, http, done_session):
    description = http.get("/v1/openapi.json").json()
    open_id = clients[0].create_session(create_spec("openapi"))
    proposal_id = clients[0].propose_changes(ProposalRequest(settings={"max_volume": 7})).id
    file = {"content": b"lane,cost\nCHI-ATL,4321\n"}
    profit_id = open_later_pass(clients)
    requests = {
        **dict.fromkeys(("get_prices", "get_pass_question"), (profit_id, {})),
        "answer_pass": (profit_id, {"json": {"number": 2, "marginal_costs": [1.0]}}),
        "create_session": (None, {"json": create_spec("openapi-2", closes_at="2100-01-01T00:00:00Z")}),
        "get_history": (None, {"params": {"topic": clients[0].get_session(done_session[0]).topic}}),
        "preview_input": (open_id, file),
        "submit_input": (open_id, file),
        "withdraw_input": (clients[0].create_session(create_spec("openapi-3")), {}),
        "cancel_session": (clients[0].create_session(create_spec("openapi-4")), {}),
        "get_turnout": (open_id, {}),
        "schedule_topic": (open_id, {"params": {"every": "quarter", "open_hours": 0.001}}),
        "unschedule_topic": (None, {"params": {"topic": "openapi"}}),
        "get_roster": (None, {"params": {"version": 1}}),
        "create_proposal": (None, {"json": {"settings": {"max_volume": 7}}}),
        **dict.fromkeys(("get_proposal", "approve_proposal", "veto_proposal"), (proposal_id, {})),
        "create_invitation": (None, {"params": {"name": "acme"}}),
    }

    def validate(document, content):
        schema = content["application/json"]["schema"] | {"components": description["components"]}
        jsonschema.Draft202012Validator(schema).validate(document)

    operations = [(path, *item) for path, methods in description["paths"].items() for item in methods.items()]
    assert len(operations) == len(ENDPOINTS)
    for path, method, operation in operations:
        session_id, arguments = requests.get(operation["operationId"], (done_session[0], {}))
        if "json" in arguments:
            validate(arguments["json"], operation["requestBody"]["content"])
        response = http.request(method, path.format(id=session_id), **arguments)
        assert response.status_code == 200, (path, response.text)
        media_type = response.headers["Content-Type"].partition(";")[0]
        assert media_type in operation["responses"]["200"]["content"]
        if media_type == "application/json":
            validate(response.json(), operation["responses"]["200"]["content"])
        if "{id}" in path:
            failure = http.request(method, path.format(id="00"), **arguments)
            assert failure.status_code == 404
            validate(failure.json(), operation["responses"]["default"]["content"])


def test_slow_upload_does_not_replace_a_later_acknowledged_one(cluster, clients):
    session_id = clients[0].create_session(create_spec("overtaken"))
    node, body = cluster.nodes[0], b"lane,cost\nCHI-ATL,4111\n"
    url = httpx.URL(node.api_url)
    head = (
        f"PUT /v1/sessions/{session_id}/input HTTP/1.1\r\nHost: node\r\nExpect: 100-continue\r\n"
        f"Authorization: Bearer {node.token}\r\nContent-Length: {len(body)}\r\n\r\n"
    )
    with socket.create_connection((url.host, url.port), TIMEOUT_SECONDS) as connection:
        connection.sendall(head.encode())
        assert connection.recv(4096).startswith(b"HTTP/1.1 100")
        clients[0].submit_file(session_id, b"lane,cost\nCHI-ATL,4222\n")
        connection.sendall(body)
        assert connection.recv(4096).startswith(b"HTTP/1.1 409")
    assert [lane.cost for lane in clients[0].get_input(session_id)] == [4222]
