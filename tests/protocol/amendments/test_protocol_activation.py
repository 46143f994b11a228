"""Activations in the simulator. `tests/upgrade/test_rolling_upgrade.py` has nodes of the previous release."""

from functools import partial

import pytest

from peermean.membership.changes import RosterChanges
from peermean.protocol.core.quorum import QuorumCertificate
from peermean.protocol.proposals.frames import ProposalUpdate, Verdict
from peermean.testing.amendments import sign_jointly
from peermean.testing.fault_run import RunOptions
from peermean.testing.recovery_run import RecoveryRun
from tests.protocol.amendments.support import MEMBERS, NEW_POLICY, Network

ACTIVATION = {"protocol_version": 7}


def propose_settings(network, settings, proposer=0):
    """No other operator approves."""
    proposals = network.get_member(proposer).current_engine.proposals
    return network.run_on_member(proposer, partial(proposals.propose_changes, RosterChanges(policy=settings)))


def get_protocol_version(network, session_id):
    return network.get_member(0).find_engine(session_id).services.roster.protocol.version


def test_nodes_activate_by_themselves_and_open_session_keeps_its_protocol():
    network = Network()
    network.submit_inputs(old_id := network.announce_session("1"), MEMBERS[:6])
    propose_settings(network, ACTIVATION, proposer=5)
    network.wait_for_version(2)
    network.submit_inputs(old_id, MEMBERS[6:])
    network.submit_inputs(new_id := network.announce_session("2"))
    assert network.finish_session(old_id) == network.finish_session(new_id) == MEMBERS
    assert [get_protocol_version(network, item) for item in (old_id, new_id)] == [6, 7]


def test_activation_waits_for_90_percent_despite_a_certificate_of_a_quorum():
    network = Network()
    network.crash(10)
    network.crash(11)
    tally = propose_settings(network, ACTIVATION)
    roster, identities = network.roster, {item.name: item for item in network.identities}
    certificate = QuorumCertificate(*sign_jointly(roster, identities, tally.proposal_id, range(10)))
    update = ProposalUpdate(tally.proposal_id, None, [], certificate, roster.roster_id, {})
    services = network.get_member(0).current_engine.services
    network.run_for(5)
    network.run_on_member(0, partial(services.multicast_frame, services.neighbors, update))
    network.run_for(30)
    assert len(tally.opinions[Verdict.APPROVAL]) == 10
    assert tally.certificate is None
    assert network.get_roster().version == 1
    assert network.sum_counter("protocol_violations") == 0
    network.restart(10)
    network.wait_for_version(2)
    assert network.get_roster().protocol.version == 7


def test_activation_waits_for_an_organizer():
    network = Network(organizer_count=1)
    network.crash(0)
    tally = propose_settings(network, ACTIVATION, proposer=5)
    network.run_for(30)
    assert len(tally.opinions[Verdict.APPROVAL]) == 11
    assert network.get_roster(5).version == 1
    network.restart(0)
    network.wait_for_version(2)


def test_withdrawn_activation_does_not_apply():
    network = Network()
    network.crash(10)
    network.crash(11)
    tally = propose_settings(network, ACTIVATION)
    network.run_for(5)
    proposals = network.get_member(0).current_engine.proposals
    network.run_on_member(0, partial(proposals.give_verdict, tally, Verdict.VETO))
    network.run_for(1)
    network.restart(10)
    network.restart(11)
    network.run_for(30)
    assert network.get_roster().version == 1


def test_nodes_do_not_approve_activation_with_another_change():
    network = Network()
    tally = propose_settings(network, ACTIVATION | NEW_POLICY)
    network.run_for(30)
    assert list(tally.opinions[Verdict.APPROVAL]) == [0]
    for member in MEMBERS[1:11]:
        proposals = network.get_member(member).current_engine.proposals
        approve = partial(proposals.give_verdict, proposals.tallies[tally.proposal_id], Verdict.APPROVAL)
        network.run_on_member(member, approve)
    network.wait_for_version(2)
    assert (network.get_roster().protocol.version, network.get_roster().policy.minimum_inputs) == (7, 3)


def test_slot_of_an_activation_has_no_session():
    network, values = Network(), []
    chain = network.get_member(0).current_engine.chain
    chain.decision_listeners.append(lambda number, decision, value: values.append(value))
    propose_settings(network, ACTIVATION)
    session_ids = []
    while network.get_roster().version == 1:
        session_ids += network.start_announcement(str(network.now_seconds))
        network.run_for(0.02)
    (value,) = [item for item in values if item.next_roster_id]
    assert value.agenda.session_ids == []
    assert value.succession.seal.reserved_ids


@pytest.mark.parametrize("seed", range(3))
def test_activation_among_recovery_steps_violates_no_promise(seed):
    report = RecoveryRun(seed, RunOptions(activation_share=1.0)).run()
    assert report.violations == []
    assert report.counters["step: activation"] == 1


def test_approval_still_counts_after_its_node_has_stopped():
    """A limit: it also counts after a downgrade, so the operator guide says to withdraw first."""
    network = Network()
    network.crash(10)
    network.crash(11)
    propose_settings(network, ACTIVATION)
    network.run_for(5)
    network.crash(9)
    network.restart(10)
    network.wait_for_version(2)
    assert network.get_roster().protocol.version == 7
