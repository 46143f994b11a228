"""Safety and liveness of consensus under Byzantine leaders, restarts and partitions."""

import random
from functools import partial

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from peermean.crypto.multisignatures import aggregate_signatures
from peermean.protocol.consensus.decision import compute_value_digest, compute_vote_statement
from peermean.protocol.consensus.messages import Certificate, CertifiedValue, Phase, Proposal
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.consensus.replica import Consensus
from peermean.protocol.consensus.subject import Subject
from peermean.protocol.consensus.views import SkipNotice, ViewNotice
from peermean.protocol.consensus.voter import Voter
from peermean.protocol.core.quorum import QuorumCertificate, encode_bitmap
from peermean.protocol.core.timeouts import VIEW_ROUND_TRIPS
from tests.protocol.consensus_harness import SESSION_ID, MemoryContext, Network, decode_message


class StallingProposer(Proposer):
    def send_proposal(self, proposal):
        pass


class EquivocatingProposer(Proposer):
    """Sends half of its neighbors a second valid value."""

    def send_proposal(self, proposal):
        for neighbor in self.context.neighbors[::2]:
            self.context.send(neighbor, self.sign_proposal(proposal.view, proposal.value + b"other", None))
        super().send_proposal(proposal)


class ForgingProposer(Proposer):
    def send_proposal(self, proposal):
        super().send_proposal(self.sign_proposal(proposal.view, bytes([self.context.neighbors[0]]), None))


class PaddingProposer(Proposer):
    """Later proposals carry the lock, so a lock that nearly fills a frame would stop the chain."""

    def send_certificate(self, certificate):
        self.context.multicast(self.context.network.members, replace(certificate, evidence=b"padding"))


class CommitWithholdingProposer(Proposer):
    def send_certificate(self, certificate):
        if certificate.phase is Phase.COMMIT:
            self.context.network.withheld_certificate = certificate
        else:
            super().send_certificate(certificate)


class LateCertificateProposer(Proposer):
    """Reveals each certificate only when later views are under way."""

    def send_certificate(self, certificate):
        delay_ticks = self.context.network.random.uniform(78, 90)
        self.context.call_after_ticks(delay_ticks, lambda: Proposer.send_certificate(self, certificate))


@pytest.mark.parametrize("proposer_class", [StallingProposer, ForgingProposer])
def test_cheating_leader_is_replaced(proposer_class):
    network = Network()
    network.classes[network.get_leader(0)] = proposer_class
    assert network.start().run_to_decision() == bytes([network.get_leader(1)])


def test_padded_certificates_of_both_collectors_lock_nobody():
    network = Network()
    network.classes = {network.get_leader(view): PaddingProposer for view in range(2)}
    assert network.start().run_to_decision() == bytes([network.get_leader(1)])


@pytest.mark.parametrize(
    "proposer_class", [PaddingProposer, CommitWithholdingProposer, LateCertificateProposer]
)
def test_backup_completes_the_view_of_a_leader_that_stalls_after_its_proposal(proposer_class):
    network = Network()
    network.classes[network.get_leader(0)] = proposer_class
    assert network.start().run_to_decision(tick_limit=12) == bytes([network.get_leader(0)])
    assert network.get_decision().view == 0


def test_down_leaders_are_skipped_without_a_view_timeout():
    network = Network(absent=[Network().get_leader(view) for view in range(2)])
    assert network.start().run_to_decision(tick_limit=20) == bytes([network.get_leader(2)])


@pytest.mark.parametrize("relay_loss", [0, 0.3, 1])
def test_lost_votes_are_polled(relay_loss):
    network = Network(40)
    network.relay_loss = relay_loss
    network.start().run_to_decision()
    assert network.get_decision().view == 0
    assert network.violations == network.observations == []


def test_missing_quorum_delays_and_resumes():
    network = Network().start()
    leader = network.get_leader(0)
    network.partition({leader, *network.roster.neighbors[leader]})
    network.run_for(70)
    reason = network.instances[leader].proposer.collector.describe_delay()
    assert reason.startswith("no quorum: 9 of the required 16")
    network.run_for(500)
    assert not any(network.decisions.values())
    network.partition(())
    network.run_to_decision()


def test_view_timeout_doubles_until_a_slow_leader_has_enough_time():
    class SlowProposer(Proposer):
        def send_proposal(self, proposal):
            delay_round_trips = 3 * VIEW_ROUND_TRIPS
            self.context.call_after_round_trips(delay_round_trips, partial(super().send_proposal, proposal))

    network = Network()
    network.classes = {network.get_leader(view): SlowProposer for view in range(6)}
    network.start().run_to_decision()
    assert network.get_decision().view == 2


def test_equivocating_leader_is_observed():
    network = Network()
    leader = network.get_leader(0)
    network.classes[leader] = EquivocatingProposer
    network.start().run_to_decision()
    assert any("two proposals" in description for _, _, description in network.observations)
    assert {accused for _, accused, _ in network.observations} == {leader}


def test_withheld_commit_fixes_the_value_even_if_every_member_restarts():
    network = Network()
    network.classes = {network.get_leader(view): CommitWithholdingProposer for view in range(2)}
    network.start().run_for(30)
    for member in network.members:
        network.restart(member)
    network.run_to_decision()
    decision = network.get_decision()
    assert decision.view > 0
    assert compute_value_digest(decision.value) == network.withheld_certificate.value_digest


def test_restarted_member_repeats_its_decision_without_peers():
    network = Network().start()
    network.run_to_decision()
    network.contexts[0].call_when_durable(lambda: None)
    network.run_for(1)
    network.partition([0])
    network.restart(0)
    network.run_to_decision()
    assert len(network.decisions[0]) == 2


def test_member_that_missed_the_proposal_fetches_the_value():
    network = Network()
    member = network.get_leader(5)
    network.start()
    context = network.contexts[member]
    receive = context.receive
    context.receive = lambda sender, kind, data: (
        (kind == "gossip" and isinstance(decode_message(data), Proposal)) or receive(sender, kind, data)
    )
    network.run_to_decision()
    assert network.message_counts["CertifiedValue"] > 0


def test_two_neighbors_cannot_advance_the_view():
    network = Network()
    network.start().run_for(0)
    leader = network.get_leader(0)
    first, second, *_ = network.roster.neighbors[leader]
    non_neighbor = next(
        member for member in network.members if member not in (leader, *network.roster.neighbors[leader])
    )
    for cheater in (first, second):
        network.instances[cheater].clock.request_skip(0)
        network.contexts[cheater].send(leader, ViewNotice("manifest", 50, True))
    network.contexts[first].send(leader, SkipNotice("manifest", 0, leader, bytes(64)))
    network.contexts[first].send(leader, SkipNotice("manifest", 0, non_neighbor, bytes(64)))
    network.run_to_decision()
    assert network.get_decision().view == 0
    assert len(network.violations) == 2


def sign_certificate(network, signers, view, phase, value, evidence=b""):
    digest = compute_value_digest(value)
    statement = compute_vote_statement(SESSION_ID, "manifest", view, phase, digest)
    signature = aggregate_signatures(network.identities[signer].sign_vote(statement) for signer in signers)
    quorum = QuorumCertificate(encode_bitmap(np.isin(network.members, signers)), signature)
    return CertifiedValue(Certificate("manifest", view, phase, digest, quorum, evidence), value)


def test_unauthentic_certificates_and_proposals_are_rejected():
    network = Network().start()
    value = b"first"
    quorum = range(network.roster.quorum)
    commit = sign_certificate(network, quorum, 0, Phase.COMMIT, value).certificate
    prepare = sign_certificate(network, quorum, 0, Phase.PREPARE, value).certificate
    for message, violation in [
        (sign_certificate(network, quorum[1:], 0, Phase.COMMIT, value), "no valid quorum"),
        (CertifiedValue(replace(prepare, phase=Phase.COMMIT), value), "no valid quorum"),
        (replace(commit, view=1), "no valid quorum"),
        (CertifiedValue(commit, b"second"), "another value"),
        (Proposal("manifest", 0, value, None, bytes(64)), "invalid signature"),
    ]:
        network.contexts[1].dispatch(2, msgspec.msgpack.encode(message))
        assert violation in network.violations.pop()[2]
    assert network.run_to_decision() == bytes([network.get_leader(0)])


def test_voter_obeys_both_rules_across_restarts():
    network = Network()
    first_digest, second_digest = compute_value_digest(b"first"), compute_value_digest(b"second")

    def count_votes(action):
        """Apply `action` to a newly restarted voter and return the number of votes that it sends."""
        network.collector_messages.clear()
        context = MemoryContext(network, 0)
        action(Voter(context, "manifest"))
        context.call_when_durable(lambda: None)
        network.run_for(1)
        return len({vote for _, vote in network.collector_messages})

    def count_prepare_votes(view, phase, *digests):
        def vote_to_prepare(voter):
            voter.reserve_view(view)
            for digest in digests:
                voter.vote_to_prepare(view, phase, digest)
                network.run_for(1)

        return count_votes(vote_to_prepare)

    assert count_prepare_votes(1, Phase.PREPARE, first_digest, second_digest) == 1
    assert count_prepare_votes(1, Phase.PREPARE, first_digest) == 1
    assert count_prepare_votes(1, Phase.PREPARE, second_digest) == 0
    assert count_prepare_votes(0, Phase.PREPARE, second_digest) == 0
    count_votes(lambda voter: voter.update_lock(sign_certificate(network, [0], 1, Phase.PREPARE, b"first")))
    assert count_votes(Voter.vote_to_commit) == 1
    assert count_prepare_votes(2, Phase.PREPARE_AGAIN, second_digest, first_digest) == 1
    statement = compute_vote_statement(SESSION_ID, "manifest", 2, Phase.PREPARE_AGAIN, first_digest)
    assert network.collector_messages[0][1].digest == statement
    assert count_votes(Voter.vote_to_commit) == 0
    assert count_prepare_votes(3, Phase.PREPARE, second_digest) == 0


def test_voter_that_lost_its_prepare_vote_neither_votes_again_nor_commits_earlier():
    network = Network()
    for value in (b"first", b"second"):
        voter = Voter(MemoryContext(network, 0), "manifest")
        voter.reserve_view(1)
        network.run_for(1)
        voter.vote_to_prepare(1, Phase.PREPARE, compute_value_digest(value))
        assert len({vote for _, vote in network.collector_messages}) == 1
    voter.update_lock(sign_certificate(network, [0], 0, Phase.PREPARE, b"second"))
    voter.vote_to_commit()
    network.run_for(1)
    assert len({vote for _, vote in network.collector_messages}) == 1


def test_restart_of_most_voters_costs_no_timeout():
    network = Network().start()
    network.run_for(0.5)
    for member in set(network.members) - {network.get_leader(0)}:
        network.restart(member)
    network.run_to_decision(tick_limit=20)


class LeaderName(Subject):
    """A second kind of value: each leader proposes its own name."""

    role = "name"

    def __init__(self, name):
        self.name = name

    def decode_value(self, data):
        return data.decode()

    def build_proposal(self, view, propose):
        propose(self.name.encode())

    def validate_value(self, value, view, leader, on_valid):
        on_valid()


def test_two_instances_share_a_session():
    network = Network(12).start()
    names = []
    for context in network.contexts.values():
        consensus = Consensus(context, LeaderName(context.identity.name), lambda _, name: names.append(name))
        context.steps += consensus.steps
        consensus.start()
        consensus.set_ready()
    assert network.run_to_decision() == bytes([network.get_leader(0)])
    network.run_for(20)
    assert names == [network.roster.members[network.get_leader(0, "name")].name] * 12
    assert network.violations == []


def schedule_random_faults(network, generator, duration_ticks):
    for _ in range(generator.randrange(4, 16)):
        start_ticks = generator.choice([generator.uniform(0, 8), generator.uniform(0, duration_ticks)])
        member = generator.choice(
            [network.get_leader(generator.randrange(3)), generator.choice(network.members)]
        )
        if generator.random() < 0.3:
            side = generator.sample(network.members, generator.randrange(len(network.members) // 2 + 1))
            network.schedule(start_ticks, network.partition, side)
        else:
            network.schedule(start_ticks, network.crash, member)
            network.schedule(start_ticks + generator.choice([0.1, 2, 30]), network.restart, member)
    network.schedule(duration_ticks, network.partition, ())


@pytest.mark.parametrize("seed", range(30))
def test_random_faults_and_cheaters_give_one_decision(seed):
    generator = random.Random(seed)
    network = Network(generator.choice([12, 24]), seed, max_delay_ticks=generator.choice([0.3, 1, 8]))
    network.relay_loss = generator.choice([0, 0.3])
    proposers = [StallingProposer, EquivocatingProposer, CommitWithholdingProposer, LateCertificateProposer]
    for cheater in [network.get_leader(0), network.get_leader(generator.randrange(3))]:
        network.classes[cheater] = generator.choice(proposers)
    schedule_random_faults(network, generator, duration_ticks=200)
    network.start().run_for(240)
    network.run_to_decision()
    decided_digest = compute_value_digest(network.get_decision().value)
    withheld = getattr(network, "withheld_certificate", None)
    assert withheld is None or withheld.value_digest == decided_digest
    assert [violation for violation in network.violations if violation[1] not in network.classes] == []
