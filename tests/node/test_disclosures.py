"""A node publishes no column that its organizer has removed, and its diagnostics have no cost."""

import json
from pathlib import Path

import httpx
import pytest

from peermean.api.config import load_config
from peermean.api.documents import SUBMISSION_MEDIA_TYPE, AnnouncementQuery
from peermean.errors import InvalidInputError
from peermean.owner.private_text import mark_private, render_message
from tests.cli.support import run_command
from tests.node import test_standing_rules as rules
from tests.node.support import run_cluster, wait_until
from tests.node.test_consent import has_warning

ATTRIBUTES = {"Miles": 716, "city, state": "Atlanta, GA", "our_cost": 1873.25}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), rules.configure_rules) as running_cluster:
        yield running_cluster


@pytest.mark.parametrize("is_copy", [False, True])
def test_attributes_select_the_columns_of_a_document_or_copy(cluster, is_copy):
    organizer = cluster.nodes[0].create_client()
    lanes = [{"lane": "A", "min": 1, "max": 9, "attributes": ATTRIBUTES, "default_price": 5}]
    document = {"topic": f"columns {is_copy}", "period": "source", "lanes": lanes}
    source_id = organizer.create_session(document) if is_copy else None

    def announce_lane(**fields):
        query = AnnouncementQuery(period=str(len(str(fields))), copy_from=source_id, **fields)
        body = b"" if is_copy else json.dumps(document).encode()
        return organizer.get_spec(organizer.create_session_from_file(body, query)).lanes[0]

    assert announce_lane().attributes == ATTRIBUTES
    assert announce_lane(attributes="miles, city, state").attributes.keys() == {"Miles", "city, state"}
    lane = announce_lane(attributes="")
    assert (lane.attributes, lane.default_price) == ({}, 5)
    with pytest.raises(InvalidInputError, match="'km', but no lane has"):
        announce_lane(attributes="miles,km")
    with pytest.raises(InvalidInputError, match="only to a spreadsheet"):
        announce_lane(sheet="public")


@pytest.mark.parametrize(
    ("method", "path", "expected"),
    [
        ("GET", "node?own_costs=true&own_costs=false", "own_costs has several values"),
        ("POST", "sessions?attributes=cost&attributes=miles", "attributes has several values"),
        ("PUT", "sessions/00/input?cost_column=rate", "cost_column applies only to a spreadsheet"),
    ],
)
def test_parameter_without_effect_is_an_error(cluster, method, path, expected):
    config = load_config(Path(cluster.nodes[0].config_file))
    headers = {"Authorization": f"Bearer {config.token}", "Content-Type": SUBMISSION_MEDIA_TYPE}
    response = httpx.request(method, f"{config.api_url}/v1/{path}", headers=headers, trust_env=False)
    assert expected in response.json()["error"]


def test_diagnostics_name_the_row_but_not_its_cost(cluster):
    node = cluster.nodes[1]
    member, costs = node.create_client(), {"notices": "18731.25", "late": "4873.75x"}
    for topic, cost in costs.items():
        rules.write_file(cluster, topic, f"lane,cost\nA,{cost}\n")
        rules.announce_session(cluster, topic)
    wait_until(lambda: all(has_warning(member, cost) for cost in costs.values()))
    commands = [("doctor",), ("doctor", "--json"), ("node", "status"), ("node", "status", "--json")]
    outputs = [run_command(*command, "--config", node.config_file) for command in commands]
    assert all("row 2" in output for output in outputs)
    for output in (*outputs, str(member.get_metrics()), str(member.get_health()), node.log_file.read_text()):
        assert not [text for text in ("18731.25", "4873.75", "'A'") if text in output]
    output = run_command("node", "status", "--own-costs", "--config", node.config_file)
    assert all(cost in output for cost in costs.values())


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("rows 2, 13, lane 'A-1': '1.873,25' or -1e+03", "rows 2, 13, lane ***: *** or -***e+***"),
        (
            "the row's cells ('A-B', 'Acme') in column 'status'",
            "the row's cells (***, ***) in column 'status'",
        ),
        (
            'row 7 (1 873): lane "O\'Hare"\nand 1,200 more errors',
            "row 7 (*** ***): lane ***\nand 1,200 more errors",
        ),
    ],
)
def test_redaction_keeps_only_row_numbers_and_counts(text, expected):
    message = f"session 12: {mark_private(text)}"
    assert render_message(message, shows_own_costs=False).startswith(f"session 12: {expected} (")
    assert render_message(message, shows_own_costs=True) == f"session 12: {text}"
