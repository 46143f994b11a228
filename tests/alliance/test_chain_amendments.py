"""Roster versions that enter the chain and install themselves, on running nodes."""

import threading

import msgspec
import pytest

from peermean.alliance.drafts import RosterChanges
from peermean.api.proposals import ProposalRequest
from peermean.errors import ConflictError
from peermean.membership.identity import Identity
from peermean.membership.roster import save_roster
from peermean.membership.roster_directory import get_roster_path
from tests.alliance.support import create_document, run_alliance
from tests.alliance.test_live_changes import (
    adopt_changes,
    install_roster,
    kill_nodes,
    open_directory,
    run_node,
    wait_for_version,
)
from tests.alliance.test_periods_across_versions import (
    create_node,
    repeat_period_without_the_newest_version,
    run_new_nodes,
)
from tests.alliance.test_superseded_versions import is_admitted
from tests.node.support import (
    TIMEOUT_SECONDS,
    finish_session,
    open_session,
    read_log_events,
    run_cluster,
    wait_until,
)
from tests.node.test_consent import has_warning


def test_node_that_was_off_installs_the_versions_that_it_missed(tmp_path):
    with run_alliance(tmp_path, late_indexes=[5]) as alliance:
        kill_nodes(alliance.late_nodes)
        for budget in 61, 62, 63:
            roster = alliance.assemble_amendment(f"exposure_budget={budget}")
            alliance.install_version(roster, alliance.early_nodes)
        alliance.start_nodes()
        wait_for_version(alliance.nodes, 4)
        assert open_directory(alliance.nodes[5]).load_latest_roster().roster_id == roster.roster_id
        alliance.submit_costs(session_id := alliance.announce_session("van"))
        assert len(alliance.finish_session(session_id).counted) == len(alliance.nodes)


def test_node_with_another_version_than_its_neighbors_is_not_ready(tmp_path):
    with run_alliance(tmp_path, late_indexes=[5]) as alliance:
        node, client = alliance.nodes[5], alliance.clients[5]
        abandoned = alliance.assemble_amendment("exposure_budget=62")
        for approval_file in tmp_path.glob("nodes/*/approvals/*"):
            approval_file.unlink()
        kill_nodes([node])
        alliance.install_version(alliance.assemble_amendment("exposure_budget=61"), alliance.early_nodes)
        save_roster(abandoned, get_roster_path(tmp_path / "late-rosters", 2))
        with run_node(node):
            wait_until(lambda: has_warning(client, "a roster version that this node lacks"))
            assert not client.get_node().ready


def test_sessions_keep_their_ids_and_every_member_while_the_roster_changes(tmp_path):
    with run_alliance(tmp_path, late_indexes=range(1, 10)) as alliance:
        installation = threading.Timer(
            0.5, install_roster, (alliance.early_nodes, alliance.assemble_amendment("exposure_budget=61"))
        )
        installation.start()
        session_ids = []
        while not session_ids or alliance.clients[0].get_session(session_ids[-1]).roster_version == 1:
            session_ids.append(alliance.announce_session(f"topic-{len(session_ids)}", indexes=[0]))
        installation.join()
        for session_id in session_ids[-4:]:
            for client in alliance.clients:
                client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            alliance.submit_costs(session_id)
            assert len(alliance.finish_session(session_id).counted) == len(alliance.nodes)
        assert "refused" not in {item.status for item in alliance.clients[0].list_sessions()}


def test_stalled_network_recovers_after_an_offline_amendment_and_members_return(tmp_path):
    with run_cluster(tmp_path, node_count=18) as cluster:
        live_nodes, silent_nodes = cluster.nodes[:11], cluster.nodes[11:]  # The quorum is 12.
        silent_names = [node.name for node in silent_nodes]
        all_clients = [node.create_client() for node in cluster.nodes]
        clients, stalled_session = all_clients[:11], open_session(all_clients, seed=1)
        roster = adopt_changes(cluster.nodes, RosterChanges(suspended=silent_names))
        kill_nodes(silent_nodes)
        install_roster(live_nodes, roster)
        wait_for_version(live_nodes, 2)
        assert len(finish_session(clients, *open_session(clients, seed=2)).counted) == 11

        install_roster(live_nodes, adopt_changes(live_nodes, RosterChanges(reinstated=silent_names)))
        cluster.start()
        wait_for_version(cluster.nodes, 3)
        assert len(finish_session(all_clients, *stalled_session).counted) == 18
        assert len(finish_session(all_clients, *open_session(all_clients, seed=3)).counted) == 18


def test_expelled_organizer_gets_no_new_input_also_after_a_lost_disk(tmp_path):
    with run_alliance(tmp_path, late_indexes=[0]) as alliance:
        session_id, other_id = alliance.announce_session("van"), alliance.announce_session("reefer")
        alliance.submit_costs(session_id, range(9))
        alliance.install_version(
            alliance.assemble_amendment(expelled=[alliance.nodes[0].name]), alliance.early_nodes
        )
        wait_until(lambda: alliance.clients[0].get_health().status == "not-a-member")
        alliance.submit_cost(session_id, 1)  # The resend of an acknowledged input.
        for index, base_cost in (1, 3000), (9, 2000):
            with pytest.raises(ConflictError, match="has removed its organizer"):
                alliance.submit_cost(session_id, index, base_cost)
        alliance.clients[2].withdraw_input(session_id)
        assert alliance.finish_session(session_id).counted == [
            alliance.nodes[index].name for index in (1, *range(3, 9))
        ]

        alliance.replace_state(9)
        alliance.start_nodes()
        alliance.clients[9].wait_for_announcement(other_id, TIMEOUT_SECONDS)
        with pytest.raises(ConflictError, match="has removed its organizer"):
            alliance.submit_cost(other_id, 9)


def test_older_session_gets_no_input_that_the_newest_policy_forbids(tmp_path):
    with run_alliance(tmp_path) as alliance:
        exact_id, session_id = (
            alliance.announce_session("exact", mode="exact"),
            alliance.announce_session("van"),
        )
        alliance.install_version(alliance.assemble_amendment("allow_exact=false"))
        with pytest.raises(ConflictError, match="allow_exact is false"):
            alliance.submit_cost(exact_id, 5)
        alliance.submit_costs(session_id)
        assert len(alliance.finish_session(session_id).counted) == 10


def test_suspended_members_stay_connected_until_their_session_has_ended(tmp_path):
    with run_alliance(tmp_path, node_count=13) as alliance:
        removed_nodes, session_id = alliance.nodes[9:], alliance.announce_session("van")
        roster = alliance.assemble_amendment(suspended=[node.name for node in removed_nodes])
        alliance.install_version(roster)
        alliance.submit_costs(session_id)
        assert len(alliance.finish_session(session_id, index=12).counted) == 13
        identity = open_directory(removed_nodes[0]).identity
        wait_until(lambda: not any(is_admitted(identity, member) for member in roster.members))


def test_one_neighbor_with_the_newest_roster_restores_it_on_all_others(tmp_path):
    with run_alliance(tmp_path, node_count=9, late_indexes=range(8)) as alliance:
        session_id = repeat_period_without_the_newest_version(alliance)
        # After so many lost disks, the announcement renews version 2.
        wait_for_version(alliance.nodes, 3)
        intact_rosters = alliance.clients[8].get_node().rosters
        assert [client.get_node().rosters for client in alliance.clients] == [intact_rosters] * 9
        for node in alliance.nodes:
            assert open_directory(node).load_latest_roster().policy.session_policy.exposure_budget == 61
        with pytest.raises(ConflictError, match="already have a submission in session"):
            alliance.submit_cost(session_id, 5)


def test_replaced_key_withdraws_from_an_older_session_and_cancels_its_own(tmp_path):
    with run_alliance(tmp_path) as alliance:
        previous, *others = alliance.nodes
        own_id = alliance.announce_session("reefer")
        session_id = alliance.clients[1].create_session(create_document("van"))
        for client in alliance.clients:
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        alliance.submit_costs(session_id)
        node, request = create_node(alliance, tmp_path, previous.name)
        roster = alliance.assemble_amendment(updated=[request])
        kill_nodes([previous])
        with run_new_nodes(roster, [node], others), node.create_client() as client:
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            wait_until(lambda: client.withdraw_input(session_id))
            wait_until(lambda: client.cancel_session(own_id))
            assert alliance.clients[1].wait_until_final(own_id, TIMEOUT_SECONDS).status == "refused"
            alliance.clients[1].close_session(session_id)
            assert client.wait_for_result(session_id, TIMEOUT_SECONDS).counted == [
                item.name for item in others
            ]


def test_first_announcement_after_changes_of_light_members_waits_for_one_new_chain(tmp_path):
    with run_alliance(tmp_path, late_indexes=[5]) as alliance:
        alliance.submit_costs(open_id := alliance.announce_session("van"))
        for name in "abc":
            record = msgspec.json.decode(msgspec.json.encode(Identity.generate(name).describe_light_member()))
            proposal = alliance.clients[0].propose_changes(ProposalRequest(add=[record]))
            for client in alliance.clients[1:7]:
                wait_until(lambda item=client: item.list_proposals())
                client.approve_proposal(proposal.id)
            alliance.clients[0].wait_for_proposal(proposal.id, TIMEOUT_SECONDS)
            wait_for_version(alliance.nodes, alliance.clients[0].get_node().rosters[-1].version)
        session_id = alliance.clients[0].create_session(create_document("reefer"))
        assert alliance.clients[0].get_session(session_id).roster_version == 5
        assert read_log_events(alliance.nodes[0]).count("roster version started") == 2

        kill_nodes(alliance.late_nodes)
        alliance.start_nodes()
        for client in alliance.clients:
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        alliance.submit_costs(session_id)
        for key in open_id, session_id:
            assert len(alliance.finish_session(key, index=5).counted) == len(alliance.nodes)
