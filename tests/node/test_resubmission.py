"""An intact node submits its owner's input to the session that replaces a lost one."""

import itertools
import json
import shutil
import time
from unittest.mock import Mock

import pytest

from peermean.membership.policy import Policy
from peermean.membership.roster import FAULT_BOUND
from peermean.node.automation.resubmission import Resubmitter
from peermean.node.node import MAINTENANCE_INTERVAL_SECONDS
from peermean.node.owner.request_order import RequestOrder
from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.statistics.names import normalize_session_name
from peermean.statistics.spec import decode_spec
from tests.alliance.support import create_document, create_file, run_alliance
from tests.alliance.test_live_changes import kill_nodes, open_directory
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.node.test_restore import restore_store

WITHDRAWN, CORRECTED, REPLACED, INTACT_MEMBERS, LOST_MEMBERS = 0, 1, 2, range(6), range(6, 12)


def list_open_ids(client):
    return [session.id for session in client.list_sessions() if session.status == "open"]


@pytest.mark.parametrize("mode", ["exact", "protected"])
def test_replacement_of_a_lost_session_counts_the_last_requests_of_intact_members(tmp_path, mode):
    with run_alliance(tmp_path, node_count=12) as alliance:
        clients = alliance.clients
        lost_id = alliance.announce_session("van", mode=mode)
        alliance.submit_costs(lost_id)
        alliance.submit_cost(lost_id, CORRECTED, base_cost=2100)
        clients[WITHDRAWN].withdraw_input(lost_id)
        for member in LOST_MEMBERS:
            restore_store(alliance.cluster, alliance.nodes[member], None)
        wait_until(lambda: clients[0].get_session(lost_id).reason == LOST_SESSION_REASON)

        (session_id,) = wait_until(lambda: list_open_ids(clients[0]))
        resubmitters = [clients[member] for member in INTACT_MEMBERS if member != WITHDRAWN]
        for client in resubmitters:
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        wait_until(
            lambda: all(item.get_session(session_id).input_state == "committed" for item in resubmitters)
        )
        assert not any(item.list_alerts() for item in resubmitters)
        alliance.submit_cost(session_id, REPLACED, base_cost=2200)
        result = alliance.finish_session(session_id)
        assert result.counted == [alliance.nodes[member].name for member in INTACT_MEMBERS[1:]]
        for client in resubmitters:
            client.wait_for_result(session_id, TIMEOUT_SECONDS)
        costs = [client.get_contribution(session_id).lanes[0].submitted_cost for client in resubmitters]
        assert costs == [2101, 2202, 2003, 2004, 2005]
        assert mode == "protected" or result.lanes[0].mean == sum(costs) / len(costs)


def select_jointly_lost_members(roster):
    """Return 6 members, without the organizer, whose neighbors cannot bound their loss.

    A renewal needs 5 of those, and the graph derives from random keys.
    """
    return next(
        members
        for members in map(set, itertools.combinations(range(1, roster.member_count), 6))
        if all(len(members.intersection(roster.neighbors[member])) > FAULT_BOUND for member in members)
    )


def test_replacement_under_a_renewed_roster_gets_the_inputs_of_intact_members(tmp_path):
    with run_alliance(tmp_path, node_count=12) as alliance:
        lost_members = select_jointly_lost_members(open_directory(alliance.nodes[0]).load_latest_roster())
        intact_members = sorted(set(range(12)) - lost_members)
        organizer, clients = alliance.clients[0], [alliance.clients[member] for member in intact_members]
        alliance.submit_costs(lost_id := alliance.announce_session("van"))
        for member in lost_members:
            alliance.replace_state(member)
        alliance.start_nodes()
        (session_id,) = wait_until(lambda: set(list_open_ids(organizer)) - {lost_id})
        assert organizer.get_session(session_id).roster_version > 1
        for client in clients:
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        wait_until(lambda: all(item.get_session(session_id).input_state == "committed" for item in clients))
        result = alliance.finish_session(session_id)
        assert result.counted == [alliance.nodes[member].name for member in intact_members]


def test_replacement_under_a_lower_contributor_threshold_needs_a_request(tmp_path):
    with run_alliance(tmp_path, node_count=12) as alliance:
        organizer, clients = alliance.clients[0], [alliance.clients[member] for member in INTACT_MEMBERS]
        alliance.submit_costs(lost_id := alliance.announce_session("van"))
        alliance.install_version(alliance.assemble_amendment(policy={"contributor_threshold": 3}))
        for member in LOST_MEMBERS:
            restore_store(alliance.cluster, alliance.nodes[member], None)
        (session_id,) = wait_until(lambda: set(list_open_ids(organizer)) - {lost_id})
        for client in clients:
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        time.sleep(5 * MAINTENANCE_INTERVAL_SECONDS)  # A resubmission would start in the first interval.
        for client in clients:
            assert not client.get_session(session_id).has_input
            wait_until(lambda item=client: "not_counted" in [alert.kind for alert in item.list_alerts()])


def test_order_of_the_requests_decides_and_not_that_of_the_sessions(tmp_path):
    with run_alliance(tmp_path, node_count=12) as alliance:
        organizer, current_client, outdated_client = alliance.clients[:3]
        first_id, lost_id, last_id = (
            alliance.announce_session("van", mode="exact", grace_seconds=seconds) for seconds in (1, 0, 2)
        )
        alliance.submit_costs(lost_id, [0, *range(2, 12)])
        outdated_client.submit_file(first_id, create_file(2500), allow_repeat=True)
        alliance.submit_cost(last_id, 1)
        current_client.withdraw_input(last_id)
        alliance.submit_cost(lost_id, 1)
        for session_id in first_id, last_id:
            organizer.cancel_session(session_id)
        wait_until(lambda: all(list_open_ids(client) == [lost_id] for client in alliance.clients))
        for member in LOST_MEMBERS:
            restore_store(alliance.cluster, alliance.nodes[member], None)
        (session_id,) = wait_until(lambda: set(list_open_ids(organizer)) - {lost_id})
        for client in current_client, outdated_client:
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        wait_until(lambda: any(client.get_session(session_id).has_input for client in alliance.clients[1:3]))
        time.sleep(5 * MAINTENANCE_INTERVAL_SECONDS)  # A resubmission would start in the first interval.
        assert not outdated_client.get_session(session_id).has_input
        wait_until(lambda: current_client.get_session(session_id).input_state == "committed")


@pytest.mark.parametrize("is_restored_after_refusal", [False, True])
def test_file_copy_from_before_an_unwitnessed_withdrawal_submits_nothing(tmp_path, is_restored_after_refusal):
    """No neighbor records a request of a node that has started with 3 of them absent.

    From 16 members on, the wide group would expose the copy.
    """
    with run_alliance(tmp_path, node_count=15) as alliance:
        nodes, clients, member = alliance.nodes, alliance.clients, 5
        node, neighbors = nodes[member], open_directory(nodes[0]).load_latest_roster().neighbors[member]
        absent_nodes = [nodes[index] for index in neighbors[-3:]]
        lost_members = sorted(set(range(1, 15)) - {member}, key=neighbors.__contains__)[:8]
        lost_id = alliance.announce_session("van")
        alliance.submit_costs(lost_id)
        kill_nodes([node, *absent_nodes])
        copy_directory = shutil.copytree(node.state_directory, tmp_path / "copy")
        alliance.cluster.start([node.name])
        wait_until(lambda: clients[member].withdraw_input(lost_id) or True)
        kill_nodes([node])
        shutil.rmtree(node.state_directory)
        shutil.copytree(copy_directory, node.state_directory)
        alliance.cluster.start([item.name for item in absent_nodes])
        if not is_restored_after_refusal:
            alliance.cluster.start([node.name])
        for index in lost_members:
            alliance.replace_state(index)
            alliance.cluster.start([nodes[index].name])
            wait_until(lambda index=index: clients[index].get_node().state_loss)
        (session_id,) = wait_until(lambda: set(list_open_ids(clients[0])) - {lost_id})
        alliance.cluster.start()

        wait_until(lambda: clients[member].get_session(lost_id).reason == LOST_SESSION_REASON)
        clients[member].wait_for_announcement(session_id, TIMEOUT_SECONDS)
        time.sleep(5 * MAINTENANCE_INTERVAL_SECONDS)  # A resubmission would start in the first interval.
        assert clients[member].get_node().state_loss is None
        alliance.submit_costs(session_id, [index for index in range(15) if index != member])
        assert node.name not in alliance.finish_session(session_id).counted
        wait_until(lambda: "not_counted" in [alert.kind for alert in clients[member].list_alerts()])


def list_due_sessions(changes=(), versions=(1, 1, 1), requested_ids=("01",), policy=None):
    """Session 02 replaces the lost session 01, and 03 is another finished one of their period."""
    document = create_document("van", closes_at=2_000_000_000)
    documents = {"01": document, "02": document | dict(changes)}
    fields = {"topic": "van", "period": "2027-01", "organizer": "a"}
    infos = {
        key: Mock(id=key, status=status, roster_version=version, **fields)
        for key, status, version in zip(
            ("01", "02", "03"), ("refused", "open", "refused"), versions, strict=True
        )
    }
    values = {}
    request_order = RequestOrder(Mock(read=values.get, write=values.__setitem__))
    for session_id in requested_ids:
        request_order.record_request(normalize_session_name("van", "2027-01"), session_id)
    sessions = Mock(
        get_session=infos.get,
        get_spec=lambda key: decode_spec(json.dumps(documents[key]).encode()),
        find_rows=lambda _: [
            Mock(id=bytes.fromhex(key), roster_version=info.roster_version) for key, info in infos.items()
        ],
        has_owner_request=requested_ids.__contains__,
        get_roster=lambda key: Mock(policy=policy if policy and key == "02" else Policy()),
        is_lost_input_current="01".__eq__,
        request_order=request_order,
    )
    version = Mock()
    version.engine.lifecycle.registry.unfinished = {bytes.fromhex("02")}
    return Resubmitter(Mock(versions=[version]), sessions, ()).list_due_sessions()


@pytest.mark.parametrize(
    ("changes", "is_due"), [({"closes_at": 2_100_000_000}, True), ({"grace_seconds": 7}, False)]
)
def test_replacement_may_differ_only_in_its_deadline(changes, is_due):
    assert list_due_sessions(changes) == [("02", "01")] * is_due


@pytest.mark.parametrize("other_version", [1, 2])
@pytest.mark.parametrize("requested_ids", [("01", "03"), ("03", "01"), ("01", "03", "01")])
def test_only_the_latest_request_of_any_roster_version_is_submitted_again(requested_ids, other_version):
    due_sessions = list_due_sessions(versions=(2, 2, other_version), requested_ids=requested_ids)
    assert due_sessions == [("02", "01")] * (requested_ids[-1] == "01")


@pytest.mark.parametrize("version", [1, 2, 3])
def test_session_of_an_earlier_roster_version_is_no_replacement(version):
    assert list_due_sessions(versions=(2, version, 1)) == [("02", "01")] * (version >= 2)


@pytest.mark.parametrize("setting", ["contributor_threshold", "minimum_inputs"])
@pytest.mark.parametrize("value", [4, 5, 6])
def test_replacement_must_not_have_a_looser_policy(setting, value):
    due_sessions = list_due_sessions(versions=(1, 2, 1), policy=Policy(**{setting: value}))
    assert due_sessions == [("02", "01")] * (value >= 5)
