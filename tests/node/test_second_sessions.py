"""A second session of a period wastes no input without a word."""

import msgspec
import pytest

from peermean.cli.common import ExitCode
from peermean.errors import ConflictError
from tests.cli.support import run_command
from tests.node.support import TIMEOUT_SECONDS
from tests.open_bugs.clusters import amend_roster, finish_session, run_members

FILE = b"lane,cost\nA,1800\n"


@pytest.fixture(scope="module")
def members(tmp_path_factory):
    with run_members(tmp_path_factory.mktemp("cluster"), node_count=10, organizer_count=2) as running_members:
        yield running_members


def create_document(topic, maximum=6000, **fields):
    return {
        "topic": topic,
        "period": "2026-01",
        "lanes": [{"lane": "A", "min": 400, "max": maximum}],
    } | fields


def announce_session(clients, document):
    session_id = clients[0].create_session(document)
    for client in clients:
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
    return session_id


def test_open_period_is_not_announced_again_by_any_organizer(members, tmp_path):
    cluster, clients = members
    session_id = announce_session(clients, document := create_document("dry van"))
    assert clients[0].create_session(document) == session_id
    for organizer, other in ((0, create_document("Dry-Van", 5000, period="2026-1")), (1, document)):
        with pytest.raises(ConflictError, match=f"open session {session_id}"):
            clients[organizer].create_session(other)
    (file := tmp_path / "session.json").write_bytes(msgspec.json.encode(document))
    arguments = "session", "create", file, "--config", cluster.nodes[1].config_file
    assert session_id in run_command(*arguments, expected_code=ExitCode.CONFLICT)
    assert session_id not in run_command(*arguments, "--allow-repeat")


def test_cancelled_session_is_replaced_and_an_exact_one_is_repeated(members):
    _, clients = members
    clients[0].cancel_session(announce_session(clients, create_document("cancelled")))
    documents = create_document("cancelled", 5000), create_document("cancelled", 4000, mode="exact")
    assert [clients[0].get_session(announce_session(clients, item)).status for item in documents] == [
        "open"
    ] * 2


@pytest.mark.parametrize("late_count", [4, 5])
def test_late_members_can_submit_only_if_they_can_reach_the_minimum(members, late_count):
    _, clients = members
    topic, late_clients = f"late {late_count}", clients[-late_count:]
    first_id = announce_session(clients, create_document(topic))
    for client in clients[:-late_count]:
        client.submit_file(first_id, FILE)
    finish_session(clients, first_id)
    second_id = announce_session(clients, create_document(topic, grace_seconds=1))
    if late_count < 5:
        with pytest.raises(ConflictError, match=r"cannot get a result.*needs 5 .* only 4"):
            late_clients[0].submit_file(second_id, FILE)
        assert not late_clients[0].get_session(second_id).has_input
    else:
        for client in late_clients:
            client.submit_file(second_id, FILE)
        assert len(finish_session(clients, second_id).counted) == late_count


def test_session_that_a_stricter_policy_has_blocked_is_replaced(tmp_path):
    with run_members(tmp_path) as (_, clients):
        first_id = announce_session(clients, create_document("stricter"))
        amend_roster(clients, settings={"minimum_inputs": 6})
        assert announce_session(clients, create_document("stricter", grace_seconds=1)) != first_id
