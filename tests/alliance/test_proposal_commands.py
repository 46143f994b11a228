"""Proposals and invitations on node processes, through the commands and the Python client."""

import json
import time

import msgspec
import pytest

from peermean.api.proposals import ProposalRequest
from peermean.cli.common import ExitCode
from peermean.cluster.plan import allocate_ports
from peermean.errors import ConflictError, InvalidInputError
from peermean.membership.identity import Identity
from peermean.membership.invitations import Invitation
from tests.alliance.test_live_changes import kill_nodes, wait_for_version
from tests.cli.support import run_command
from tests.node.support import run_cluster, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("proposals")) as cluster:
        yield cluster


def run_roster_command(node, *arguments, **options):
    return run_command("roster", *arguments, "--config", node.config_file, **options)


def run_join(invitation, directory, *options, expected_code=ExitCode.TIMEOUT):
    port = allocate_ports(2)
    addresses = options or ("--address", f"127.0.0.1:{port}", "--api-address", f"127.0.0.1:{port + 1}")
    arguments = "join", invitation, "--directory", directory, "--timeout", 0, *addresses
    return run_command(*arguments, expected_code=expected_code)


def test_an_approver_sees_only_the_changes_and_repeated_requests_change_nothing(cluster):
    arguments = "propose", "--suspend", "member-0009", "--policy", "max_volume=7"
    proposal_id = run_roster_command(cluster.nodes[0], *arguments).strip()
    assert run_roster_command(cluster.nodes[0], *arguments).strip() == proposal_id
    for _ in range(2):
        output = run_roster_command(cluster.nodes[1], "approve", proposal_id, "--yes")
    assert output.splitlines() == [
        f"{proposal_id}  pending, proposed by member-0000",
        "  suspend member-0009",
        "  set max_volume to 7",
        "Approvals: 2 of the 7 needed; you have approved it.",
    ]
    run_roster_command(cluster.nodes[1], "wait", proposal_id, "--timeout", 0, expected_code=ExitCode.TIMEOUT)
    wait_until(lambda: proposal_id in run_roster_command(cluster.nodes[5], "pending"))
    run_roster_command(cluster.nodes[0], "veto", proposal_id)
    wait_until(lambda: proposal_id not in run_roster_command(cluster.nodes[5], "pending", "--json"))
    run_roster_command(cluster.nodes[5], "approve", proposal_id, "--yes", expected_code=ExitCode.CONFLICT)


@pytest.mark.parametrize(
    ("request_", "message"),
    [
        (ProposalRequest(), "does not differ"),
        (ProposalRequest(expel=["nobody"]), "cannot expel nobody"),
        (ProposalRequest(add=[{"name": "x"}]), "not a valid join request"),
        (ProposalRequest(settings={"sessions": 1}), "unknown setting 'sessions'"),
        (ProposalRequest(settings={"degree": "many"}), "degree"),
        (ProposalRequest(settings={"board": ["nobody"]}), "must be distinct active members"),
        (ProposalRequest(settings={"board_change_share": 0.9}), "expected 0 to 0.25"),
        (ProposalRequest(settings={"max_volume": 10**30}), "max_volume|out of range"),
    ],
)
def test_invalid_proposals_are_refused_with_their_cause(cluster, request_, message):
    with cluster.nodes[2].create_client() as client, pytest.raises(InvalidInputError, match=message):
        client.propose_changes(request_)


def test_a_short_id_is_refused(cluster):
    output = run_roster_command(
        cluster.nodes[0], "approve", "abcd", "--yes", expected_code=ExitCode.NOT_FOUND
    )
    assert "at least 16" in output


def test_an_invitation_survives_a_restart_and_admits_one_set_of_keys(cluster, tmp_path):
    inviter = cluster.nodes[3]
    replaced, invitation = (run_roster_command(inviter, "invite", "acme").strip() for _ in range(2))
    kill_nodes([inviter])
    run_join(invitation, tmp_path / "acme", expected_code=ExitCode.UNAVAILABLE)
    cluster.start()
    assert "incomplete" in run_join(invitation[:-3], tmp_path / "acme", expected_code=ExitCode.INVALID_INPUT)
    run_join(replaced, tmp_path / "acme", expected_code=ExitCode.FORBIDDEN)
    run_join(f" {invitation[:40]}\n{invitation[40:]}", tmp_path / "acme", "--timeout", "1")
    with inviter.create_client() as client:
        (proposal,) = (item for item in client.list_proposals() if item.proposer == inviter.name)
        address = json.loads((tmp_path / "acme" / "acme.request.json").read_text())["address"]
        assert proposal.changes[0].startswith(f"add acme ({address})")
        assert "other keys" in run_join(invitation, tmp_path / "thief", expected_code=ExitCode.CONFLICT)
        client.veto_proposal(proposal.id)
        assert "withdrawn" in run_join(
            invitation, tmp_path / "acme", "--timeout", "1", expected_code=ExitCode.CONFLICT
        )
        with pytest.raises(ConflictError, match="member already"):
            client.create_invitation("member-0001")
    assert Invitation.from_text(invitation).name == "acme"


def test_approved_proposals_install_themselves_and_take_late_approvals(cluster, tmp_path):
    request_file = tmp_path / "light.request.json"
    request_file.write_bytes(msgspec.json.encode(Identity.generate("small-carrier").describe_light_member()))
    proposal_ids = [
        run_roster_command(cluster.nodes[index], "propose", *options).strip()
        for index, options in ((4, ("--add", request_file)), (5, ("--organizer", "member-0001")))
    ]
    for proposal_id in proposal_ids:
        for node in cluster.nodes:
            run_roster_command(node, "approve", proposal_id, "--yes")
    wait_for_version(cluster.nodes, 3)
    assert "applied in roster version" in run_roster_command(cluster.nodes[9], "approve", proposal_ids[0])
    run_roster_command(cluster.nodes[9], "veto", proposal_ids[0], expected_code=ExitCode.CONFLICT)
    run_roster_command(cluster.nodes[9], "export", "--output", tmp_path / "roster.json")
    roster = json.loads(run_command("roster", "show", tmp_path / "roster.json", "--json"))
    assert (roster["light_members"], roster["policy"]["organizers"]) == (["small-carrier"], ["member-0001"])


def test_a_node_warns_of_a_veto_period_until_its_operator_answers(tmp_path):
    with run_cluster(tmp_path) as cluster:
        clients = [node.create_client() for node in cluster.nodes]
        proposal_id = run_roster_command(cluster.nodes[0], "propose", "--board", "member-0001").strip()
        for client in clients:
            client.approve_proposal(proposal_id)
        wait_for_version(cluster.nodes, 2)
        proposal = wait_until(lambda: clients[1].propose_changes(ProposalRequest(suspend=["member-0009"])))
        assert proposal.veto_period_ends_at == pytest.approx(time.time() + 48 * 3600, abs=600)
        wait_until(lambda: "veto period: 1" in str(clients[5].get_node().warnings))
        assert clients[5].veto_proposal(proposal.id).own_verdict == "vetoed"
        assert "veto period" not in str(clients[5].get_node().warnings)
