"""Dealings and entries under absent, slow and cheating members."""

import random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from peermean.crypto.field import MODULUS, add_vectors, encode_vector
from peermean.protocol.core.certificates import compute_complaint_statement, verify_receipts
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing.builder import DealingBuilder
from peermean.protocol.dealing.items import ITEM_SEEDS_SIZE, derive_block_keys, derive_seeds, hash_secret
from peermean.protocol.dealing.records import OwnStart
from peermean.protocol.dealing.structures import EntryRequest, Excerpt
from peermean.protocol.manifest.model import get_lane_mask_candidates
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.contribution.encryption import (
    KEYS_PURPOSE,
    SEEDS_PURPOSE,
    decrypt_payload,
    encrypt_payload,
)
from peermean.protocol.phases.contribution.mask_justifier import MaskJustifier
from peermean.protocol.phases.contribution.messages import (
    Dealing,
    DealingCertified,
    DealingReceipt,
    EntryReceipt,
    MaskChallenge,
    MaskOffer,
)
from peermean.testing.placement import place_cheaters
from tests.protocol.contribution_harness import (
    ROTATION_SEED,
    SESSION_ID,
    Network,
    create_contribution_class,
    create_members,
)
from tests.protocol.harness_context import HEDGE_TICKS

pytestmark = pytest.mark.dealing_only

ROSTER = create_members(16)[1]
CHEATER = min(get_lane_mask_candidates(ROSTER, ROTATION_SEED))


def create_network(**dealer_attributes):
    dealer = type("CheatingDealer", (Dealer,), dealer_attributes)
    network = Network(contribution_classes={CHEATER: create_contribution_class(dealer)})
    network.members[CHEATER].contribution.search.start = lambda _: None  # It deals only at its own vertex.
    return network


def get_complainants(network, accused):
    return [member.own_index for member in network.members if accused in member.contribution.complaints]


def test_honest_members_use_every_mask_and_send_five_proofs_and_differences():
    network = Network()
    network.submissions[3] = None
    network.run_contribution()
    entries = network.get_entries()
    for member, neighbors in enumerate(ROSTER.neighbors):
        assert entries[member].used_dealings == tuple(entries[issuer].dealing_digest for issuer in neighbors)
        assert entries[member].empty_sessions == (b"\1" if member == 3 else b"")
        contribution = network.members[member].contribution
        for neighbor in neighbors:
            assert contribution.get_entry_certificate(neighbor).entry == entries[neighbor]
            assert contribution.get_dealing_certificate(neighbor, entries[neighbor].dealing_digest)
        assert len(network.members[member].report_ticks) == 1
    dealings = [message for _, _, message in network.get_sent_messages(Dealing)]
    assert (
        sum(bool(item.proof) for item in dealings)
        == sum(bool(item.difference) for item in dealings)
        == 5 * 16
    )
    network.finish_session()
    assert network.violations == []


@pytest.mark.parametrize("seed", range(12))
def test_values_add_up_to_the_inputs_whenever_members_crash(seed):
    generator = random.Random(seed)
    network = Network(member_count=24, seed=seed)
    crashed = place_cheaters(network.roster.neighbors, 2, seed)
    for member in crashed:
        network.schedule_event(generator.uniform(0, 3), lambda member=member: network.crash_member(member))
    network.run_contribution()
    assert set(network.get_entries()) >= set(range(24)) - set(crashed)
    network.finish_session(omitted=[generator.randrange(24)])
    assert network.violations == []


def test_silent_neighbor_costs_one_hedge():
    network = Network()
    network.rewrite = lambda sender, peer, message: None if sender == CHEATER else message
    network.run_contribution()
    assert set(network.get_entries()) == set(range(16)) - {CHEATER}
    for member in network.members:
        if member.own_index != CHEATER:
            assert member.report_ticks[0] < 7 * network.max_delay + HEDGE_TICKS
    network.finish_session()


def test_holders_of_wrong_keys_complain_and_are_replaced():
    network, victims = Network(), []

    def corrupt_keys(sender, peer, message):
        if sender != CHEATER or not isinstance(message, Dealing) or len(victims) == 2:
            return message
        victims.append(peer)
        return replace(
            message, encrypted_keys=encrypt_payload(network.members[CHEATER], KEYS_PURPOSE, peer, bytes(192))
        )

    network.rewrite = corrupt_keys
    network.run_contribution()
    assert get_complainants(network, CHEATER) == sorted(victims)
    assert len(network.get_entries()) == 16
    network.crash_member(CHEATER)
    network.finish_session()


class WrongBindingBuilder(DealingBuilder):
    def create_header(self, commitment, user_seeds):
        header = super().create_header(commitment, [bytes(32)] * len(user_seeds))
        return replace(header, binding_seeds=b"".join(seed or bytes(32) for seed in user_seeds))


class WrongBlockBuilder(DealingBuilder):
    """Fingerprints another pad than the one whose hashes it has committed to."""

    def create_header(self, commitment, user_seeds):
        self.block_seeds = [[bytes(32), *seeds[1:]] for seeds in self.block_seeds]
        return super().create_header(commitment, user_seeds)


class WrongDifferenceFingerprintBuilder(DealingBuilder):
    def create_header(self, commitment, user_seeds):
        return replace(super().create_header(commitment, user_seeds), difference_fingerprint=bytes(16))


class WrongDifferenceHashBuilder(DealingBuilder):
    def commit_input(self, *arguments):
        return replace(super().commit_input(*arguments), difference_hash=bytes(32))


class NonCanonicalDifferenceBuilder(DealingBuilder):
    def create_header(self, commitment, user_seeds):
        header = super().create_header(commitment, user_seeds)
        self.difference = encode_vector(np.frombuffer(self.difference, "<u4") + np.uint32(MODULUS))
        return replace(header, commitment=replace(commitment, difference_hash=hash_secret(self.difference)))


class WrongLaneRootBuilder(DealingBuilder):
    def compute_lane_roots(self):
        return (bytes(32),) * 10


class NoLaneMaskBuilder(DealingBuilder):
    def __init__(self, scheme, dealer, master_seed, has_lane_mask, extra_users):
        super().__init__(scheme, dealer, master_seed, False, extra_users)


class WrongHashBuilder(DealingBuilder):
    def hash_seeds(self):
        return super().hash_seeds()[::-1]


class ShiftedInputBuilder(DealingBuilder):
    """Deals another vector than the one that it proves to be in range."""

    def commit_input(self, input_vector, *arguments):
        return super().commit_input(add_vectors(input_vector, np.ones_like(input_vector)), *arguments)


class ShiftedDifferenceBuilder(DealingBuilder):
    """The same, but its header has the fingerprint of the proven vector."""

    def subtract_items(self):
        super().subtract_items()
        self._partial_sum = add_vectors(self._partial_sum, np.ones_like(self._partial_sum))


class FalseEmptyFlagBuilder(DealingBuilder):
    def commit_input(self, input_vector, proof_commitment, empty_sessions, offers):
        return super().commit_input(input_vector, proof_commitment, b"\1", offers)


def create_justifier_class(change_first):
    """Return a `MaskJustifier` that applies `change_first` to the excerpt of the first mask."""

    class CheatingJustifier(MaskJustifier):
        def justify_masks(self):
            first, *others = super().justify_masks()
            return (change_first(first), *others)

    return CheatingJustifier


def check_exclusion(network, reason, complaint_count):
    network.run_contribution()
    assert set(network.get_entries()) == set(range(16)) - {CHEATER}
    assert all(sender == CHEATER and reason in text for sender, _, text in network.violations)
    complainants = get_complainants(network, CHEATER)
    complaints = tuple(
        network.members[neighbor].contribution.complaints[CHEATER] for neighbor in complainants
    )
    statement = compute_complaint_statement(SESSION_ID, CHEATER)
    assert verify_receipts(ROSTER, CHEATER, statement, complaints, complaint_count)
    assert len(network.members[CHEATER].report_ticks) == 1
    network.finish_session()


@pytest.mark.parametrize(
    ("builder_class", "reason", "complaint_count"),
    [
        (WrongBindingBuilder, "a bound mask does not match its fingerprint", 5),
        (WrongBlockBuilder, "a block does not match its fingerprint", 5),
        (WrongDifferenceFingerprintBuilder, "the difference does not match its fingerprint", 5),
        (WrongLaneRootBuilder, "does not match its root", 5),
        (WrongHashBuilder, "does not match its hash", 5),
        (WrongDifferenceHashBuilder, "the difference does not match its hash", 5),
        (NonCanonicalDifferenceBuilder, "not below the modulus", 5),
        (NoLaneMaskBuilder, "must deal a lane mask", 5),
        (ShiftedInputBuilder, "the range proof is invalid", 5),
        (ShiftedDifferenceBuilder, "does not have the proven fingerprint", 8),
        (FalseEmptyFlagBuilder, "the range proof is invalid", 5),
    ],
)
def test_invalid_dealing_excludes_only_its_member(builder_class, reason, complaint_count):
    check_exclusion(create_network(builder_class=builder_class), reason, complaint_count)


@pytest.mark.parametrize(
    ("change_first", "reason"),
    [
        (lambda _: None, "neither used nor disclosed"),
        (lambda _: bytes(ITEM_SEEDS_SIZE), "disclosed mask 0 do not match"),
        (lambda excerpt: replace(excerpt, binding_seeds=bytes(256)), "lacks the user's binding"),
        (
            lambda excerpt: replace(excerpt, mask_fingerprints=bytes(128)),
            "does not have the proven fingerprint",
        ),
    ],
)
def test_invalid_mask_justification_excludes_only_its_member(change_first, reason):
    check_exclusion(create_network(justifier_class=create_justifier_class(change_first)), reason, 8)


def test_user_discloses_a_seed_that_differs_from_the_dealt_mask():
    network = Network()
    user = ROSTER.neighbors[CHEATER][2]

    def replace_seed(sender, peer, message):
        if (sender, peer) == (CHEATER, user) and isinstance(message, MaskOffer):
            seed = encrypt_payload(network.members[CHEATER], SEEDS_PURPOSE, user, b"x" * ITEM_SEEDS_SIZE)
            return replace(message, encrypted_seeds=seed)
        return message

    network.rewrite = replace_seed
    network.run_contribution()
    used_dealings = dict(zip(ROSTER.neighbors[user], network.get_entries()[user].used_dealings, strict=True))
    assert [issuer for issuer, digest in used_dealings.items() if not digest] == [CHEATER]
    network.crash_member(user)
    network.finish_session()


def test_any_five_holders_certify_an_entry_without_a_timeout():
    network = Network()
    silent = network.list_signers(0)[:3]
    network.rewrite = lambda sender, peer, message: (
        None if sender in silent and peer == 0 and isinstance(message, EntryReceipt) else message
    )
    network.run_contribution(tick_count=0)
    network.run_until_sent(0, EntryRequest)
    network.run_ticks(2 * network.max_delay)
    assert 0 in network.get_entries()


def test_neighbor_signs_an_entry_only_once_it_holds_the_dealing():
    network = Network()
    silent, late_holder = ROSTER.neighbors[0][:3], ROSTER.neighbors[0][3]
    delayed_dealings = []

    def delay_dealing(sender, peer, message):
        if (sender, peer) == (0, late_holder) and isinstance(message, Dealing):
            delayed_dealings.append(message)
            return None
        return None if sender in silent and peer == 0 and isinstance(message, EntryReceipt) else message

    network.rewrite = delay_dealing
    network.run_contribution()
    assert 0 not in network.get_entries()
    network.deliver_frame(0, late_holder, msgspec.msgpack.encode(delayed_dealings[0]))
    network.run_ticks()
    assert 0 in network.get_entries()


def test_user_with_a_lost_challenge_discloses_the_seed_and_blames_nobody():
    network = Network()
    issuer = ROSTER.neighbors[0][0]
    network.rewrite = lambda sender, peer, message: (
        None if (sender, peer) == (0, issuer) and isinstance(message, MaskChallenge) else message
    )
    network.run_contribution()
    assert list(map(bool, network.get_entries()[0].used_dealings)) == [False] + [True] * 7
    assert network.members[0].observations == []
    network.finish_session()


def test_member_without_a_witness_releases_no_dealing_and_no_seed():
    network = Network()
    network.members[CHEATER].is_witnessed = False
    network.run_contribution()
    senders = {sender for sender, _, _ in network.get_sent_messages(Dealing | EntryRequest)}
    assert senders == set(network.get_entries()) == set(range(16)) - {CHEATER}
    network.finish_session()


def test_holder_signs_nothing_before_its_write_is_durable():
    network = Network()

    def stop_commits_after_challenge(sender, _peer, message):
        """Its neighbors give it roles, and disclose its masks for lack of a certificate."""
        if sender == CHEATER and isinstance(message, MaskChallenge):
            network.members[CHEATER].call_when_durable = lambda _: None
        return None if sender == CHEATER and isinstance(message, DealingCertified) else message

    network.rewrite = stop_commits_after_challenge
    network.run_contribution()
    assert any(peer == CHEATER and grant.proof for _, peer, grant in network.get_sent_messages(Dealing))
    assert CHEATER not in {
        sender for sender, _, _ in network.get_sent_messages(DealingReceipt | EntryReceipt)
    }
    assert len(network.get_entries()) == 16


def test_restarted_member_reports_its_stored_entry():
    network = Network()
    network.run_contribution()
    entry = network.get_entries()[CHEATER]
    member = network.restart_member(CHEATER)
    member.contribution.resume()
    network.run_ticks()
    assert member.contribution.own_entry_certificate.entry == entry
    assert len(member.report_ticks) == 1
    for issuer, digest in zip(member.neighbors, entry.used_dealings, strict=True):
        assert member.contribution.get_dealing_certificate(issuer, digest).dealer == issuer
    network.finish_session()


def test_isolated_member_reports_without_dealing_at_its_own_vertex():
    network = Network()
    for neighbor in ROSTER.neighbors[0][:4]:
        network.crash_member(neighbor)
    network.run_contribution(tick_count=20)
    assert network.members[0].report_ticks
    assert 0 not in {sender for sender, _, _ in network.get_sent_messages(MaskOffer | Dealing)}


def test_no_seed_or_share_is_sent_in_plaintext():
    network = Network()
    network.run_contribution()
    traffic = b"".join(msgspec.msgpack.encode(message) for _, _, message in network.sent_messages)
    records = network.members[0].contribution.records
    master_seed = records.load_record(0, OwnStart).master_seed
    keys = derive_block_keys(master_seed).values()
    secrets = [master_seed, *keys, *(seed for key in keys for seed in derive_seeds(key, 10))]
    assert records.load_dealing(0).header.block_fingerprints in traffic
    assert not any(secret in traffic for secret in secrets)
    for _, _, request in network.get_sent_messages(EntryRequest):
        assert all(isinstance(item, Excerpt) for item in request.mask_justification)


def test_ciphertext_is_bound_to_purpose_direction_and_session():
    sender, receiver = Network().members[:2]
    ciphertext = encrypt_payload(sender, SEEDS_PURPOSE, 1, b"secret")
    assert ciphertext != encrypt_payload(sender, SEEDS_PURPOSE, 1, b"secret")
    assert decrypt_payload(receiver, SEEDS_PURPOSE, 0, ciphertext) == b"secret"
    for context, purpose, peer in [(receiver, KEYS_PURPOSE, 0), (sender, SEEDS_PURPOSE, 1)]:
        with pytest.raises(ProtocolViolationError):
            decrypt_payload(context, purpose, peer, ciphertext)
    receiver.instance_id = bytes(32)
    with pytest.raises(ProtocolViolationError):
        decrypt_payload(receiver, SEEDS_PURPOSE, 0, ciphertext)


def test_certificate_of_another_dealer_is_rejected():
    network = Network()
    network.run_contribution()
    sender, peer, message = network.get_sent_messages(DealingCertified)[0]
    other = next(neighbor for neighbor in ROSTER.neighbors[peer] if neighbor != sender)
    network.send_message(other, peer, message)
    network.run_ticks()
    assert {violation[:2] for violation in network.violations} == {(other, peer)}


@pytest.mark.parametrize("seed", range(30))
def test_mutated_messages_of_one_member_never_change_the_sum(seed):
    network = Network(seed=seed)
    network.add_liars([CHEATER], probability=[0.05, 0.2, 0.6][seed % 3])
    network.run_contribution()
    assert set(network.get_entries()) | {CHEATER} == set(range(16))
    network.finish_session()
    assert all(CHEATER in (sender, receiver) for sender, receiver, _ in network.violations)


@pytest.mark.parametrize("message_type", [MaskOffer, MaskChallenge, DealingCertified])
def test_member_with_five_live_neighbors_needs_no_round_message_of_two(message_type):
    network = Network(member_count=64)
    neighbors = network.roster.neighbors[0]
    network.down_members.update(neighbors[:3])
    network.rewrite = lambda sender, peer, message: (
        None if sender in neighbors[3:5] and peer == 0 and isinstance(message, message_type) else message
    )
    network.run_contribution(tick_count=5 * HEDGE_TICKS)
    assert sum(map(bool, network.get_entries()[0].used_dealings)) >= 3
