"""Safety and liveness of agreement under Byzantine leaders, restarts and partitions."""

import random

import msgspec
import numpy as np
import pytest

from peermean.crypto.multisignatures import aggregate_signatures
from peermean.protocol.consensus.decision import compute_value_digest, compute_vote_statement
from peermean.protocol.consensus.messages import Certificate, CertifiedValue, Phase, Proposal
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.consensus.replica import Consensus
from peermean.protocol.consensus.subject import Subject
from peermean.protocol.consensus.views import SkipNotice, ViewNotice
from peermean.protocol.consensus.voter import Voter
from peermean.protocol.core.quorum import QuorumCertificate, compute_coverage, encode_bitmap
from peermean.protocol.manifest.encoding import encode_manifest
from peermean.protocol.manifest.model import (
    Accusation,
    Manifest,
    ManifestColumns,
    Retry,
    build_manifest,
    get_lane_mask_candidates,
)
from peermean.protocol.manifest.planning import select_lane_mask_issuers
from peermean.protocol.phases.agreement.messages import CertificateSet
from peermean.protocol.phases.agreement.subject import SlotAgreement
from peermean.protocol.phases.agreement.validation import COMMITTEE_COUNT
from tests.protocol.agreement_harness import SESSION_ID, MemoryContext, Network, PermissiveRules, create_entry

pytestmark = pytest.mark.dealing_only

NO_EVIDENCE = msgspec.msgpack.encode(CertificateSet())


def with_proposer(proposer_class):
    class CheatingConsensus(Consensus):
        def create_proposer(self):
            return proposer_class(self.context, self.subject, self.clock, self.voter, self.publish_message)

    class CheatingAgreement(SlotAgreement):
        consensus_class = CheatingConsensus

    return CheatingAgreement


def with_manifest(alter_manifest):
    class CheatingAgreement(SlotAgreement):
        def encode_proposal(self, manifest):
            return super().encode_proposal(alter_manifest(self.context, manifest))

    return CheatingAgreement


def rebuild_manifest(context, entries):
    """Return a manifest of `entries`, whether or not it meets the privacy rule."""
    draft = build_manifest(context.roster, entries, ())
    issuers = select_lane_mask_issuers(context.roster, context.rotation_seed, draft.entry_mask)
    return PermissiveRules().complete_manifest(
        build_manifest(context.roster, entries, issuers, context.own_index)
    )


def list_entries(manifest):
    return [manifest.get_entry(member) for member in np.flatnonzero(manifest.entry_mask).tolist()]


def replace_columns(manifest, **changes):
    return Manifest(manifest.roster, msgspec.structs.replace(manifest.columns, **changes))


class StallingProposer(Proposer):
    def send_proposal(self, proposal):
        pass


class EquivocatingProposer(Proposer):
    """Sends half of its neighbors a second valid manifest, which omits one member."""

    def send_proposal(self, proposal):
        manifest = self.subject.decode_value(proposal.value)
        if not manifest.is_retry:
            other = encode_manifest(rebuild_manifest(self.context, list_entries(manifest)[1:]))
            for neighbor in self.context.neighbors[::2]:
                self.context.send(neighbor, self.sign_proposal(proposal.view, other, None))
        super().send_proposal(proposal)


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


def create_retry(context):
    return Manifest(context.roster, ManifestColumns(context.own_index, Retry(0)))


def forge_entry(context, manifest):
    first, *others = list_entries(manifest)
    return rebuild_manifest(context, [msgspec.structs.replace(first, empty_sessions=b"\1"), *others])


def isolate_victim(context, manifest):
    omitted = context.roster.neighbors[0][2:]
    return rebuild_manifest(
        context, [entry for entry in list_entries(manifest) if entry.member not in omitted]
    )


def forge_accusation(context, manifest):
    manifest = rebuild_manifest(context, list_entries(manifest)[1:])
    complaints = context.network.sign_receipts(0, bytes(32))[:3]
    return replace_columns(manifest, accusations=(Accusation(0, complaints),))


def name_other_issuers(context, manifest):
    candidates = get_lane_mask_candidates(context.roster, context.rotation_seed)
    issuers = next(row[:3] for row in context.roster.neighbors if not candidates.issuperset(row[:3]))
    return replace_columns(manifest, lane_mask_issuers=issuers)


def blame_other_coordinator(context, manifest):
    return replace_columns(manifest, coordinator=context.neighbors[0])


@pytest.mark.parametrize(
    "alter_manifest",
    [
        forge_entry,
        isolate_victim,
        forge_accusation,
        name_other_issuers,
        blame_other_coordinator,
    ],
)
def test_invalid_manifest_is_never_decided(alter_manifest):
    network = Network(100 if alter_manifest is isolate_victim else 40)
    network.classes[network.get_leader(0)] = with_manifest(alter_manifest)
    manifest = network.start().run_to_decision()
    assert manifest.coordinator == network.get_leader(1)
    assert manifest.list_counted() == list(network.members)


def test_stalling_leader_is_replaced():
    network = Network()
    network.classes[network.get_leader(0)] = with_proposer(StallingProposer)
    assert network.start().run_to_decision().coordinator == network.get_leader(1)


def test_equivocating_leader_is_observed():
    network = Network()
    leader = network.get_leader(0)
    network.classes[leader] = with_proposer(EquivocatingProposer)
    network.start().run_to_decision()
    assert any("two proposals" in description for _, _, description in network.observations)
    assert {accused for _, accused, _ in network.observations} == {leader}


def test_withheld_commit_fixes_the_value_even_if_every_member_restarts():
    network = Network()
    network.classes[network.get_leader(0)] = with_proposer(CommitWithholdingProposer)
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
        (kind == "gossip" and len(data) > 600) or receive(sender, kind, data)
    )
    network.run_to_decision()
    assert network.message_counts["CertifiedValue"] > 0


def test_two_neighbors_cannot_advance_the_view():
    network = Network()
    network.report_ticks = dict.fromkeys(network.members, 20)
    network.start()
    leader = network.get_leader(0)
    first, second, *_ = network.roster.neighbors[leader]
    non_neighbor = next(
        member for member in network.members if member not in (leader, *network.roster.neighbors[leader])
    )
    for cheater in (first, second):
        network.agreements[cheater].consensus.clock.request_skip(0)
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


def test_four_lying_neighbors_cannot_certify_a_forged_entry():
    network = Network(40).start()
    entries = [create_entry(network.roster, member) for member in network.members]
    value = encode_manifest(
        rebuild_manifest(network.contexts[1], [create_entry(network.roster, 0, is_empty=True), *entries[1:]])
    )
    signers = [member for member in network.members if member not in network.roster.neighbors[0][4:]]
    message = sign_certificate(network, signers, 0, Phase.PREPARE, value, NO_EVIDENCE)
    network.contexts[1].dispatch(2, msgspec.msgpack.encode(message))
    assert network.violations == [(1, 2, "the prepare certificate of view 0 lacks evidence")]


def test_verifier_checks_the_accusations_if_no_committee_signed():
    network = Network(40).start()
    context = network.contexts[1]
    entries = [create_entry(network.roster, member) for member in network.members]
    manifest = rebuild_manifest(context, entries)
    centers = [network.get_leader(index, "committee") for index in range(COMMITTEE_COUNT)]
    abstainers = {member for center in centers for member in network.roster.neighbors[center][:4]}
    signers = [member for member in network.members if member not in abstainers]
    uncovered = np.flatnonzero(~compute_coverage(network.roster, np.isin(network.members, signers)))
    certificates = tuple(network.contributions[member].own_entry_certificate for member in uncovered)
    evidence = msgspec.msgpack.encode(CertificateSet(certificates))
    for candidate, is_adopted in [(forge_accusation(context, manifest), False), (manifest, True)]:
        message = sign_certificate(network, signers, 0, Phase.PREPARE, encode_manifest(candidate), evidence)
        context.dispatch(2, msgspec.msgpack.encode(message))
        assert (network.agreements[1].consensus.voter.lock == message) == is_adopted


def test_unauthentic_certificates_and_proposals_are_rejected():
    network = Network().start()
    value = encode_manifest(create_retry(network.contexts[0]))
    quorum = range(network.roster.quorum)
    commit = sign_certificate(network, quorum, 0, Phase.COMMIT, value).certificate
    prepare = sign_certificate(network, quorum, 0, Phase.PREPARE, value).certificate
    for message, violation in [
        (sign_certificate(network, quorum[1:], 0, Phase.COMMIT, value), "no valid quorum"),
        (CertifiedValue(msgspec.structs.replace(prepare, phase=Phase.COMMIT), value), "no valid quorum"),
        (msgspec.structs.replace(commit, view=1), "no valid quorum"),
        (CertifiedValue(commit, encode_manifest(create_retry(network.contexts[1]))), "another value"),
        (Proposal("manifest", 0, value, None, bytes(64)), "invalid signature"),
    ]:
        network.contexts[1].dispatch(2, msgspec.msgpack.encode(message))
        assert violation in network.violations.pop()[2]
    assert not network.run_to_decision().is_retry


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
        return len(network.collector_messages)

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
        assert len(network.collector_messages) == 1
    voter.update_lock(sign_certificate(network, [0], 0, Phase.PREPARE, b"second"))
    voter.vote_to_commit()
    network.run_for(1)
    assert len(network.collector_messages) == 1


def test_restart_of_most_voters_costs_no_timeout():
    network = Network().start()
    network.run_for(0.5)
    for member in set(network.members) - {network.get_leader(0)}:
        network.restart(member)
    assert network.run_to_decision(tick_limit=20).list_counted() == list(network.members)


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
    assert network.run_to_decision().list_counted() == list(network.members)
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
        network.classes[cheater] = with_proposer(generator.choice(proposers))
    schedule_random_faults(network, generator, duration_ticks=200)
    network.start().run_for(240)
    network.run_to_decision()
    decided_digest = compute_value_digest(network.get_decision().value)
    withheld = getattr(network, "withheld_certificate", None)
    assert withheld is None or withheld.value_digest == decided_digest
    assert [violation for violation in network.violations if violation[1] not in network.classes] == []
