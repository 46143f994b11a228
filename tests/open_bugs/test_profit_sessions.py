"""Profit sessions whose report is wrong, never final, or misleading."""

import pytest

from peermean.owner.passes.progress import ProgressReader
from tests.alliance.test_live_changes import kill_nodes
from tests.node.support import wait_until
from tests.node.test_pass_order import (
    StoredSessions,
    create_attempt,
    decode_slot_numbers,  # noqa: F401
    read_report,
)
from tests.open_bugs.clusters import (
    run_first_pass,
    run_members,
)
from tests.open_bugs.support import (
    expect_failure,
    parametrize_trigger,
    require_condition,
)


@pytest.fixture
def members(tmp_path):
    with run_members(tmp_path, node_count=10) as running_members:
        yield running_members


@parametrize_trigger("roster_version", 1, 2, "a lagging node learns of the overriding pass after the stop")
def test_organizer_cannot_resume_a_stopped_session(roster_version):
    sessions = StoredSessions([create_attempt(1, "cancelled")])
    require_condition(
        read_report(ProgressReader(sessions)).status == "stopped", "the session has not stopped"
    )
    sessions.attempts.append(create_attempt(2, "done", roster_version))
    assert read_report(ProgressReader(sessions)).status == "stopped"


@expect_failure("only the organizer's node announces and closes a pass")
def test_passes_end_without_their_organizer(members):
    cluster, clients = members
    session_id = run_first_pass(clients, "van", pass_count=30, pass_seconds=1)
    kill_nodes(cluster.nodes[:1])
    wait_until(lambda: clients[1].get_prices(session_id).status != "running")
    assert clients[1].get_prices(session_id).is_final
