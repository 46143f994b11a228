"""Nodes approve by themselves only the board's unvetoed proposals and a member's own new key."""

import pytest
from msgspec.structs import replace

from peermean.errors import ConflictError
from peermean.membership.changes import RosterChanges
from peermean.membership.identity import Identity
from peermean.membership.proposals import Authority, create_proposal, sign_proposal
from peermean.protocol.proposals.frames import Verdict
from peermean.protocol.proposals.storage import VETO_HISTORY_PREFIX
from peermean.testing.proposal_network import ProposalNetwork

BOARD = [f"member-000{index}" for index in (1, 2, 3)]


@pytest.fixture
def network():
    return ProposalNetwork(24, board=BOARD)


def advance_clocks(network, hours):
    network.simulation.run_for(3)
    for node in network.simulation.nodes:
        node.clock_skew_seconds += 3600 * hours
    network.simulation.run_for(10)


def list_approvers(network, proposal_id):
    return sorted(network.get_component(20).tallies[proposal_id].opinions[Verdict.APPROVAL])


def test_the_veto_period_starts_with_the_approval_of_the_board_and_survives_restarts(network):
    proposal_id = network.propose_changes(1, suspended=["member-0009"])
    advance_clocks(network, 100)
    network.give_verdicts(proposal_id, [2])
    advance_clocks(network, 47)
    assert list_approvers(network, proposal_id) == [1, 2]
    for member in network.members:
        network.simulation.restart(member)
    advance_clocks(network, 1)
    assert network.wait_for_amendment().proposal.suspended == ("member-0009",)


@pytest.mark.parametrize(("vetoers", "is_vetoed"), [([5, 6], False), ([5, 6, 9], False), ([5, 6, 7], True)])
def test_three_vetoes_besides_the_suspended_member_leave_the_decision_to_the_operators(
    network, vetoers, is_vetoed
):
    proposal_id = network.propose_changes(1, suspended=["member-0009"])
    network.give_verdicts(proposal_id, [2])
    network.give_verdicts(proposal_id, vetoers, Verdict.VETO)
    advance_clocks(network, 48)
    assert set(vetoers).isdisjoint(list_approvers(network, proposal_id))
    if is_vetoed:
        assert list_approvers(network, proposal_id) == [1, 2]
        network.give_verdicts(proposal_id, range(10, 24))
    assert network.wait_for_amendment().proposal.proposal_id == proposal_id


@pytest.mark.parametrize("authority", [Authority.BOARD, Authority.OWN_KEY])
def test_no_node_approves_an_expulsion_under_a_false_authority(network, authority):
    identity = network.simulation.identities[1]
    changes = RosterChanges(expelled=["member-0009"])
    proposal = create_proposal(network.roster, identity, changes, int(network.get_unix_seconds()))
    proposal = sign_proposal(replace(proposal, authority=authority), identity)
    network.get_component(1)._pool.add_proposal(proposal, 1)
    network.wait_until_known(proposal.proposal_id, network.members)
    for member in (1, 2, 3):
        component = network.get_component(member)
        component._sign_opinion(component.tallies[proposal.proposal_id], Verdict.APPROVAL)
    advance_clocks(network, 48)
    assert list_approvers(network, proposal.proposal_id) == [1, 2, 3]


def test_a_rotation_needs_no_operator_and_keeps_the_proposals_and_approvals_of_the_member(network):
    own_id = network.propose_changes(7, expelled=["member-0009"])
    other_id = network.propose_changes(8, expelled=["member-0010"])
    network.give_verdicts(own_id, [11])
    network.give_verdicts(other_id, [7])
    identity = Identity.from_seed("member-0007", b"n" * 32)
    network.propose_changes(7, updated=[identity.describe_member(network.roster.members[7].address)])
    network.install_amendment(network.wait_for_amendment(), identity)
    network.simulation.run_for(10)
    assert network.roster.get_key_generation("member-0007") == 1
    assert (list_approvers(network, own_id), list_approvers(network, other_id)) == ([7, 11], [7, 8])


def test_a_veto_period_does_not_run_while_the_proposal_is_blocked(network):
    """`roster pending` shows no changes of a blocked proposal, so nobody has had a reason to veto it."""
    light_member = Identity.from_seed("light", b"l" * 32).describe_light_member()
    addition_id = network.propose_changes(1, added=[light_member])
    identity, now_seconds = network.simulation.identities[1], int(network.get_unix_seconds())
    hidden = create_proposal(network.roster, identity, RosterChanges(suspended=["member-0009"]), now_seconds)
    hidden = sign_proposal(replace(hidden, suspended=("member-0009", "light")), identity)
    network.get_component(1)._pool.add_proposal(hidden, 1)
    network.wait_until_known(hidden.proposal_id, network.members)
    for member in (1, 2):
        component = network.get_component(member)
        component._sign_opinion(component.tallies[hidden.proposal_id], Verdict.APPROVAL)
    network.give_verdicts(addition_id, [2])
    advance_clocks(network, 48)
    assert network.get_component(20).tallies[hidden.proposal_id].review_proposal()[0] == []
    network.install_amendment(network.wait_for_amendment(), restarts=False)
    advance_clocks(network, 47)
    assert list_approvers(network, hidden.proposal_id) == [1, 2]
    advance_clocks(network, 1)
    assert network.wait_for_amendment().proposal == hidden


def test_a_vetoed_proposal_does_not_apply_when_a_vetoer_changes_its_key(network):
    proposal_id = network.propose_changes(1, suspended=["member-0009"])
    network.give_verdicts(proposal_id, [2])
    advance_clocks(network, 1)
    network.give_verdicts(proposal_id, [5, 6, 7], Verdict.VETO)
    advance_clocks(network, 48)
    identity = Identity.from_seed("member-0007", b"n" * 32)
    network.propose_changes(7, updated=[identity.describe_member(network.roster.members[7].address)])
    amendment = network.wait_for_amendment()
    network.simulation.crash(7)  # A node restarts to load its new key.
    network.install_amendment(amendment, identity)
    network.simulation.run_for(10)
    assert list_approvers(network, proposal_id) == [1, 2]


def propose_rotation(network, member, seed=b"n"):
    record = network.roster.members[member]
    identity = Identity.from_seed(record.name, seed * 32)
    return identity, network.propose_changes(member, updated=[identity.describe_member(record.address)])


def apply_changes(network, **changes):
    network.give_verdicts(network.propose_changes(0, **changes), network.members)
    network.install_amendment(network.wait_for_amendment())


@pytest.mark.parametrize("vetoers", [[5, 6, 7], [1]], ids=["vetoed", "withdrawn"])
@pytest.mark.parametrize("others_are_off", [False, True])
def test_nodes_that_return_after_the_veto_period_learn_the_vetoes_first(network, vetoers, others_are_off):
    simulation, absent_members = network.simulation, range(10, 24)
    proposal_id = network.propose_changes(1, suspended=["member-0009"])
    network.give_verdicts(proposal_id, [2])
    advance_clocks(network, 1)
    for member in absent_members:
        simulation.crash(member)
    network.give_verdicts(proposal_id, vetoers, Verdict.VETO)
    advance_clocks(network, 60)
    if others_are_off:
        for member in range(10):
            simulation.crash(member)
        simulation.restart(20)
        simulation.run_for(60)
        for member in range(10):
            simulation.restart(member)
    for member in absent_members:
        simulation.restart(member)
    simulation.run_for(60)
    assert list_approvers(network, proposal_id) == [1, 2]


def test_a_board_needs_no_absent_node(network):
    proposal_id = network.propose_changes(1, suspended=["member-0009"])
    network.give_verdicts(proposal_id, [2])
    for member in range(12, 16):
        network.simulation.crash(member)
    advance_clocks(network, 48)
    assert network.wait_for_amendment().proposal.proposal_id == proposal_id


@pytest.mark.parametrize("cause", ["approver's rotation", "proposer's rotation", "ended board"])
def test_the_veto_period_starts_again_after_a_time_without_the_approval_of_the_board(network, cause):
    proposal_id = network.propose_changes(1, suspended=["member-0009"])
    network.give_verdicts(proposal_id, [2])
    advance_clocks(network, 1)
    if cause == "ended board":
        apply_changes(network, policy={"board": []})
        advance_clocks(network, 48)
        apply_changes(network, policy={"board": BOARD})
    else:
        member = 2 if cause == "approver's rotation" else 1
        identity, _ = propose_rotation(network, member)
        amendment = network.wait_for_amendment()
        network.simulation.crash(member)
        network.install_amendment(amendment, identity)
        advance_clocks(network, 48)
        network._start_next_version(member)
        network.wait_until_known(proposal_id, network.members)
    advance_clocks(network, 47)
    assert list_approvers(network, proposal_id) == [1, 2]
    advance_clocks(network, 1)
    assert network.wait_for_amendment().proposal.proposal_id == proposal_id


@pytest.mark.parametrize("has_rotated_recently", [False, True])
def test_a_rotation_applies_after_a_weekend_without_a_quorum(network, has_rotated_recently):
    """A second rotation within a month could be backdated, so its member must repeat the request."""
    if has_rotated_recently:
        identity, _ = propose_rotation(network, 7, b"m")
        network.install_amendment(network.wait_for_amendment(), identity)
        advance_clocks(network, 8 * 24)
    for member in range(10, 24):
        network.simulation.crash(member)
    _, proposal_id = propose_rotation(network, 7)
    advance_clocks(network, 60)
    for member in range(10, 24):
        network.simulation.restart(member)
    if has_rotated_recently:
        network.simulation.run_for(60)
        assert not network.get_component(20).list_amendments()
        _, proposal_id = propose_rotation(network, 7)
    assert network.wait_for_amendment().proposal.proposal_id == proposal_id


def veto_suspension(network):
    proposal_id = network.propose_changes(1, suspended=["member-0009"])
    network.give_verdicts(proposal_id, [2])
    network.give_verdicts(proposal_id, [5, 6, 7], Verdict.VETO)
    return proposal_id


@pytest.mark.parametrize("further_names", [[], ["member-0010"]])
def test_board_cannot_repeat_a_vetoed_change(network, further_names):
    veto_suspension(network)
    proposal_id = network.propose_changes(2, suspended=["member-0009", *further_names])
    network.give_verdicts(proposal_id, [1])
    advance_clocks(network, 48)
    assert list_approvers(network, proposal_id) == [1, 2]


@pytest.mark.parametrize(("delay_days", "is_approved"), [(3, False), (31, True)])
def test_vetoes_outlast_a_backdated_proposal_and_a_restart_for_30_days(network, delay_days, is_approved):
    node = network.simulation.nodes[1]
    node.clock_skew_seconds -= 29 * 86_400
    first_id = network.propose_changes(1, suspended=["member-0009"])
    node.clock_skew_seconds += 29 * 86_400
    network.give_verdicts(first_id, [5, 6, 7], Verdict.VETO)
    advance_clocks(network, 24 * delay_days)
    assert first_id not in network.get_component(20).tallies
    for member in network.members:
        network.simulation.restart(member)
    network.give_verdicts(network.propose_changes(2, suspended=["member-0009"]), [1])
    advance_clocks(network, 48)
    assert bool(network.get_component(20).list_amendments()) == is_approved


@pytest.mark.parametrize("approver_count", [0, 1])
def test_vetoer_ends_its_earlier_veto_with_an_approval(network, approver_count):
    veto_suspension(network)
    proposal_id = network.propose_changes(2, suspended=["member-0009"])
    network.give_verdicts(proposal_id, [1, *[5][:approver_count]])
    advance_clocks(network, 48)
    assert bool(network.get_component(20).list_amendments()) == bool(approver_count)
    assert {6, 7}.isdisjoint(list_approvers(network, proposal_id))


def exceed_allowance(network):
    """Return the ID of a proposal for the board, whose allowance another one has then used up."""
    first, second = (Identity.generate(name).describe_light_member() for name in "ab")
    proposal_id = network.propose_changes(3, added=[second])
    network.give_verdicts(network.propose_changes(4, added=[first]), network.members)
    network.install_amendment(network.wait_for_amendment())
    assert network.get_component(0).tallies[proposal_id].needs_quorum()
    return proposal_id


@pytest.mark.parametrize("delay_seconds", [0, 10])
def test_quorum_passes_an_addition_beyond_the_allowance_of_the_board(delay_seconds):
    network = ProposalNetwork(10, board=["member-0001"])
    proposal_id = exceed_allowance(network)
    network.simulation.run_for(delay_seconds)
    network.give_verdicts(proposal_id, network.members)
    network.install_amendment(network.wait_for_amendment())
    assert [member.name for member in network.roster.light_members] == ["a", "b"]


def test_board_alone_passes_no_addition_beyond_its_allowance():
    network = ProposalNetwork(10, board=["member-0001"])
    network.give_verdicts(proposal_id := exceed_allowance(network), [1])
    advance_clocks(network, 100)
    component = network.get_component(0)
    assert sorted(component.find_variant(component.tallies[proposal_id]).opinions[Verdict.APPROVAL]) == [1, 3]
    assert not component.list_amendments()
    network.give_verdicts(proposal_id, [3], Verdict.VETO)
    network.simulation.run_for(3)
    assert [tally.is_withdrawn for tally in component.tallies.values()] == [True, True]


@pytest.mark.parametrize("is_used_up_first", [False, True])
def test_restored_proposer_does_not_repeat_its_withdrawn_proposal(is_used_up_first):
    """With `is_used_up_first`, it proposes the variant before its withdrawal has reached it."""
    network = ProposalNetwork(10, board=["member-0001"])
    simulation, (first, second) = network.simulation, map(Identity.generate, "ab")
    network.give_verdicts(
        proposal_id := network.propose_changes(3, added=[second.describe_light_member()]), [4]
    )
    old_disk = dict(simulation.nodes[3].disk)
    network.give_verdicts(proposal_id, [3], Verdict.VETO)
    simulation.run_for(3)
    simulation.crash(3)
    simulation.nodes[3].disk = old_disk
    if is_used_up_first:
        simulation.partition([3], network.members)
    simulation.restart(3)
    simulation.run_for(10)
    others = [member for member in network.members if member != 3]
    network.give_verdicts(network.propose_changes(4, added=[first.describe_light_member()]), others)
    network.install_amendment(network.wait_for_amendment(others))
    simulation.run_for(10)
    simulation.heal()
    simulation.run_for(20)
    tallies = network.get_component(0).tallies.values()
    assert [tally.is_withdrawn for tally in tallies] == [True] * (1 + is_used_up_first)


def test_proposer_cannot_withdraw_the_variant_of_a_proposal_that_a_quorum_has_approved():
    """The proposal itself applies as soon as the members renew the board's allowance."""
    network = ProposalNetwork(10, board=["member-0001"])
    for name in "ab":
        network.give_verdicts(
            network.propose_changes(3, added=[Identity.generate(name).describe_light_member()]), [1]
        )
    advance_clocks(network, 48)
    network.install_amendment(network.wait_for_amendment())
    network.simulation.run_for(10)
    component = network.get_component(3)
    approved, variant = sorted(component.tallies.values(), key=lambda tally: tally.certificate is None)
    assert approved.certificate
    assert not variant.certificate
    with pytest.raises(ConflictError, match="a quorum has approved it"):
        component.give_verdict(variant, Verdict.VETO)


def test_board_cannot_repeat_a_change_that_was_vetoed_before_the_history_was_kept(network):
    veto_suspension(network)
    network.simulation.run_for(3)
    for member, node in enumerate(network.simulation.nodes):
        network.simulation.crash(member)
        node.disk = {
            key: value for key, value in node.disk.items() if not key.startswith(VETO_HISTORY_PREFIX)
        }
        network.simulation.restart(member)
    network.give_verdicts(proposal_id := network.propose_changes(2, suspended=["member-0009"]), [1])
    advance_clocks(network, 48)
    assert list_approvers(network, proposal_id) == [1, 2]
