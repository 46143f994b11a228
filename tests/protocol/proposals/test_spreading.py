"""Proposals and approvals reach every member, survive restarts, and cannot be flooded or forged."""

import random

import pytest
from msgspec.structs import replace

from peermean.errors import ConflictError, LimitExceededError
from peermean.membership.amendments import list_seed_sets
from peermean.membership.changes import RosterChanges
from peermean.membership.identity import Identity
from peermean.membership.proposals import PROPOSAL_LIFETIME_SECONDS, create_proposal, sign_proposal
from peermean.protocol.core.quorum import QuorumCertificate
from peermean.protocol.proposals import gossip
from peermean.protocol.proposals.frames import Opinion, ProposalInventory, ProposalUpdate, Verdict
from peermean.protocol.proposals.pool import MEMBER_QUOTA
from peermean.testing.proposal_network import ProposalNetwork

MEMBER_COUNT = 24


def create_light_record(index):
    return Identity.from_seed(f"light-{index}", index.to_bytes(32)).describe_light_member()


def count_approvals(network, member, proposal_id):
    tally = network.get_component(member).tallies.get(proposal_id)
    return len(tally.opinions[Verdict.APPROVAL]) if tally else 0


def send_update(network, sender, proposal, **fields):
    update = replace(
        ProposalUpdate(proposal.proposal_id, proposal, [], None, network.roster.roster_id, {}), **fields
    )
    network.get_component(sender).services.multicast_frame(network.roster.neighbors[sender], update)


def test_a_quorum_gives_every_member_the_same_amendment_and_one_approval_less_gives_none():
    network = ProposalNetwork(MEMBER_COUNT)
    proposal_id, quorum = network.propose_changes(0, expelled=["member-0005"]), network.roster.quorum
    network.give_verdicts(proposal_id, range(quorum - 1))
    network.simulation.run_for(20)
    assert {count_approvals(network, member, proposal_id) for member in network.members} == {quorum - 1}
    assert not any(network.get_component(member).tallies[proposal_id].seeds for member in network.members)
    network.give_verdicts(proposal_id, [quorum])
    network.wait_for_amendment()
    network.simulation.run_for(60)
    for member in network.members:
        assert network.get_component(member).tallies[proposal_id].seeds.keys() == set(
            list_seed_sets(network.roster)[0]
        )


@pytest.mark.parametrize("seed", range(4))
def test_an_amendment_needs_no_particular_member(seed):
    network = ProposalNetwork(MEMBER_COUNT, seed)
    absent = {*list_seed_sets(network.roster)[0], *random.Random(seed).sample(network.members, 3)}
    present = [member for member in network.members if member not in absent]
    for member in absent:
        network.simulation.crash(member)
    network.give_verdicts(network.propose_changes(present[0], expelled=["member-0005"]), present)
    assert network.wait_for_amendment().seed_set_index > 0


def test_approvals_survive_a_restart_of_all_and_reach_a_member_that_was_off(monkeypatch):
    monkeypatch.setattr(gossip, "MAX_REPLY_BYTES", 500)
    network = ProposalNetwork(MEMBER_COUNT)
    network.simulation.crash(23)
    proposal_ids = [network.propose_changes(0, added=[create_light_record(index)]) for index in range(40)]
    network.give_verdicts(proposal_ids[0], range(10))
    network.simulation.run_for(3)
    for member in network.members:
        network.simulation.crash(member)
    for member in range(10, MEMBER_COUNT):
        network.simulation.restart(member)
    network.simulation.run_for(gossip.BACKGROUND_SYNC_INTERVAL_SECONDS - 1)
    assert network.get_component(23).tallies.keys() == set(proposal_ids)
    assert count_approvals(network, 23, proposal_ids[0]) == 10


def test_a_member_with_an_empty_disk_recovers_the_proposals():
    network = ProposalNetwork(MEMBER_COUNT)
    proposal_id = network.propose_changes(0, expelled=["member-0005"])
    network.give_verdicts(proposal_id, range(4))
    network.simulation.run_for(3)
    network.simulation.crash(0)
    network.simulation.nodes[0].disk = {}
    network.simulation.restart(0)
    network.simulation.run_for(5)
    assert count_approvals(network, 0, proposal_id) == 4


@pytest.mark.parametrize("restarts", [True, False])
def test_split_approvals_block_nothing_and_outlive_the_base_version(restarts):
    network = ProposalNetwork(MEMBER_COUNT)
    first, second = (network.propose_changes(index, added=[create_light_record(index)]) for index in (0, 23))
    duplicate = network.propose_changes(7, added=[create_light_record(0)])
    network.give_verdicts(first, range(12))
    network.give_verdicts(second, range(12, 24))
    network.give_verdicts(first, range(12, network.roster.quorum))
    network.install_amendment(network.wait_for_amendment(), restarts=restarts)
    assert all(network.get_component(member).tallies.keys() == {second} for member in network.members)
    assert not any(duplicate.hex() in key for key in network.get_component(7).services.host.list_keys(""))
    network.give_verdicts(second, range(network.roster.quorum - 12))
    network.install_amendment(network.wait_for_amendment(), restarts=restarts)
    assert [member.name for member in network.roster.light_members] == ["light-0", "light-23"]


def test_approved_proposals_apply_one_after_another():
    network = ProposalNetwork(MEMBER_COUNT)
    for index in range(3):
        network.give_verdicts(
            network.propose_changes(index, added=[create_light_record(index)]), network.members
        )
    for _ in range(3):
        network.install_amendment(network.wait_for_amendment())
    assert len(network.roster.light_members) == 3


def test_a_member_that_floods_fills_only_its_own_quota():
    network = ProposalNetwork(MEMBER_COUNT)
    identity, now = network.simulation.identities[9], int(network.get_unix_seconds())
    template = create_proposal(network.roster, identity, RosterChanges(expelled=["member-0005"]), now)
    for index in range(200):
        send_update(network, 9, sign_proposal(replace(template, created_at=now - index), identity))
    network.give_verdicts(network.propose_changes(1, expelled=["member-0009"]), range(10, 24))
    network.simulation.run_for(5)
    counts = {len(network.get_component(member).tallies) for member in network.members if member != 9}
    assert counts == {MEMBER_QUOTA[0] + 1}
    for index in range(MEMBER_QUOTA[0]):
        network.propose_changes(9, added=[create_light_record(index)])
    with pytest.raises(LimitExceededError, match="too many pending"):
        network.propose_changes(9, expelled=["member-0006"])


def test_repeated_inventories_get_one_reply_per_interval():
    network = ProposalNetwork(MEMBER_COUNT)
    network.wait_until_known(network.propose_changes(0, expelled=["member-0005"]), network.members)
    network.simulation.run_for(2)
    victim, replies = network.roster.neighbors[9][0], []
    network.simulation.frame_listeners.append(
        lambda source, destination, frame: (
            (source, destination) == (victim, 9) and b"member-0005" in frame and replies.append(frame)
        )
    )
    for _ in range(300):
        network.get_component(9).services.send_frame(victim, ProposalInventory({}, is_reply=True))
        network.simulation.run_for(0.01)
    assert 1 <= len(replies) <= 4


def test_forged_items_are_rejected():
    network = ProposalNetwork(MEMBER_COUNT)
    proposal_id = network.propose_changes(0, expelled=["member-0005"])
    network.wait_until_known(proposal_id, network.members)
    tally, cheater = network.get_component(9).tallies[proposal_id], network.simulation.identities[9]
    approval, signer = tally.opinions[Verdict.APPROVAL][0], list_seed_sets(network.roster)[0][0]
    forgeries = [
        {"opinions": [(1, approval)]},
        {"opinions": [(-MEMBER_COUNT, approval)]},
        {"opinions": [(0, replace(approval, verdict=Verdict.VETO, vote=b""))]},
        {"certificate": QuorumCertificate(b"\xff" * 3, approval.vote)},
        {"seeds": {signer: approval.vote}},
        {"seeds": {MEMBER_COUNT: approval.vote}},
    ]
    for fields in forgeries:
        send_update(network, 9, tally.proposal, **fields)
    send_update(network, 9, sign_proposal(replace(tally.proposal, expelled=("member-0006",)), cheater))
    network.simulation.run_for(3)
    for member in network.roster.neighbors[9]:
        component = network.get_component(member)
        assert component.services.counters["protocol_violations"] == len(forgeries) + 1
        assert [item.create_holding() for item in component.tallies.values()] == [tally.create_holding()]


def test_an_invalid_vote_spoils_only_its_own_approval():
    network = ProposalNetwork(MEMBER_COUNT)
    proposal_id, cheater = (
        network.propose_changes(0, expelled=["member-0023"]),
        network.simulation.identities[23],
    )
    network.wait_until_known(proposal_id, network.members)
    opinion = Opinion(Verdict.APPROVAL, cheater.sign_vote(b"other"), b"")
    opinion = replace(opinion, signature=cheater.sign(opinion.compute_statement(proposal_id)))
    send_update(network, 23, network.get_component(0).tallies[proposal_id].proposal, opinions=[(23, opinion)])
    network.give_verdicts(proposal_id, range(network.roster.quorum - 1))
    network.simulation.run_for(5)
    assert count_approvals(network, 0, proposal_id) == network.roster.quorum
    assert network.get_component(0).tallies[proposal_id].certificate is None
    network.give_verdicts(proposal_id, [22])
    network.wait_for_amendment(range(23))


def test_a_withdrawn_proposal_takes_no_approvals_and_can_be_proposed_again():
    network = ProposalNetwork(MEMBER_COUNT)
    proposal_id = network.propose_changes(0, expelled=["member-0005"])
    assert network.propose_changes(0, expelled=["member-0005"]) == proposal_id
    network.give_verdicts(proposal_id, [0], Verdict.VETO)
    assert network.propose_changes(0, expelled=["member-0005"]) != proposal_id
    network.simulation.run_for(3)
    with pytest.raises(ConflictError, match="withdrawn"):
        network.give_verdicts(proposal_id, [7])


def test_proposals_expire_and_leave_nothing_stored():
    network = ProposalNetwork(MEMBER_COUNT)
    network.give_verdicts(network.propose_changes(0, expelled=["member-0005"]), range(5))
    for node in network.simulation.nodes:
        node.clock_skew_seconds = PROPOSAL_LIFETIME_SECONDS
    network.simulation.run_for(3)
    assert not any("proposal" in key for node in network.simulation.nodes for key in node.disk)
