"""Cheating owners, issuers, holders, verifiers and lane-mask dealers. Each test shows that its attack ran."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.crypto.field import add_vectors, decode_vector, encode_vector
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.entry import InputDealer, deal_mask
from peermean.crypto.sharing.fraud import Disclosure, prove_fraud, recover_part, verify_disclosure
from peermean.crypto.sharing.key_exchange import ExchangeKey
from peermean.crypto.sharing.opening import ShareDecoder
from peermean.crypto.sharing.parameters import READ_QUORUM, ROW_COUNT, SHARE_COUNT
from peermean.protocol.entry import frames
from peermean.protocol.entry.certificates import list_signers
from peermean.protocol.entry.header import SharingId
from peermean.protocol.entry.input_dealing import InputDealing
from peermean.protocol.entry.lane_dealing import LaneDealing
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.replies import Verdict
from peermean.protocol.register.versions import Rank
from peermean.testing.entry_network import EntryNetwork
from peermean.testing.placement import place_cheaters
from tests.protocol.entry.support import (
    OWNER,
    alter_type,
    drop_type,
    list_issuers,
    list_reasons,
    open_ready_session,
    record_type,
)


@pytest.fixture
def network():
    return EntryNetwork(20)


@pytest.fixture
def session_id(network):
    return open_ready_session(network)


def set_dealer_class(network, dealer_class):
    dealing_class = type("CheatingDealing", (InputDealing,), {"dealer_class": dealer_class})
    submitter = network.get_component(OWNER).submitter
    submitter.dealing_class = dealing_class
    submitter._handle_invalid_share = lambda *_: None  # An honest owner would end the attempt.


def create_split_dealer(false_indexes):
    """Return a dealer that gives `false_indexes` the shares of a polynomial that is larger by 1."""

    class SplitDealer(InputDealer):
        def _compute_offsets(self, key, joint_vector):
            parts = super()._compute_offsets(key, joint_vector)
            for index in false_indexes:
                values = decode_vector(parts[index][0], self.context.column_counts[0])
                parts[index][0] = encode_vector(add_vectors(values, np.ones_like(values)))
            return parts

    return SplitDealer


def record_signatures(network):
    return [record_type(network, member, frames.Signature) for member in range(network.roster.member_count)]


def test_input_out_of_range_gets_no_signature(network, session_id):
    witness, signatures = network.build_witness(), record_signatures(network)
    witness.blocks[0][1, 0] = 1000
    request = network.submit_input(OWNER, session_id, witness=witness)
    assert network.wait_for_results([request]) == [WriteResult.UNAVAILABLE]
    assert "the range proof is invalid for the shared vectors" in list_reasons(network)
    assert network.sum_counter("entry_self_issued_masks") == 1
    assert not any(signatures)


def test_two_polynomials_for_two_halves_get_no_signature(network, session_id):
    set_dealer_class(network, create_split_dealer(range(32, 64)))
    signatures, evidence = record_signatures(network), record_type(network, OWNER, frames.Certify)
    network.submit_input(OWNER, session_id)
    network.simulation.run_for(1)
    assert any("does not match binding_fingerprints" in reason for reason in list_reasons(network))

    def certify_without_quorum(entry):
        (operation,) = entry.submitter._operations.values()
        operation.dealing.distribution.is_complete = True
        operation.dealing.begin_certification()

    network.run_on_member(OWNER, certify_without_quorum)
    network.simulation.run_for(10)
    assert {peer for peer, _ in evidence} == set(network.assignment.get_home_shard(OWNER).holders)
    assert not any(signatures)


def test_false_share_of_a_certified_entry_is_stored_for_a_fraud_proof_and_recovered(network, session_id):
    other_id, shard = open_ready_session(network), network.assignment.get_home_shard(OWNER)
    false_id, true_id = sorted((session_id, other_id))
    set_dealer_class(network, create_split_dealer([63]))
    network.check_committed(*(network.submit_input(OWNER, key) for key in (false_id, true_id)))
    sharing_id = SharingId(network.find_committed_version(OWNER, false_id).digest, Role.INPUT)
    victim = network.get_component(shard.holders[63])
    network.simulation.run_until(lambda: victim.shares.has_part(false_id, sharing_id))
    assert victim.shares.read_shares(false_id, sharing_id) is None
    assert 63 in victim.shares.read_shares(true_id, sharing_id)
    source, parts = victim.shares.read_source(false_id, sharing_id), {}
    assert source.false_indexes == [63]
    key = victim.context.prekey_store.find_key(source.offsets[63].prekey)
    proof = prove_fraud(source.sharing, 63, key, source.offsets[63], 0)
    for holder in set(shard.holders) - {shard.holders[63]}:
        helper = network.get_component(holder).shares.read_source(false_id, sharing_id)
        for index, seed in helper.seeds.items():
            parts[index] = verify_disclosure(
                source.sharing, index, Disclosure(seed, helper.offsets[index]), proof
            )
    victim.shares.write_recovered_share(false_id, sharing_id, 63, recover_part(source.sharing, parts, proof))
    shares = network.collect_shares(false_id, sharing_id)
    decoder = ShareDecoder(ROW_COUNT * len(shares[63]), ROW_COUNT, bytes(32))
    for index in range(SHARE_COUNT - READ_QUORUM, SHARE_COUNT):
        decoder.add_share(index, encode_vector(shares[index]))
    assert decoder.vector is not None


@pytest.mark.parametrize("field", ["holder_keys", "shard"])
def test_sharing_under_other_exchange_keys_or_another_shard_gets_no_receipt(network, session_id, field):
    class MisdirectingDealer(InputDealer):
        def __init__(self, context, *arguments):
            keys = context.holder_keys[:READ_QUORUM] + (ExchangeKey(bytes(32)).public_key,) * 28
            values = {"holder_keys": keys, "shard": (context.shard + 1) % 4}
            super().__init__(dataclasses.replace(context, **{field: values[field]}), *arguments)

    set_dealer_class(network, MisdirectingDealer)
    network.submit_input(OWNER, session_id)
    network.simulation.run_for(3)
    (reason,) = list_reasons(network)
    assert "under the roster's shard and exchange keys" in reason
    assert [item.receipts for item in network.get_component(OWNER).distributions.values()] == [{}]


def test_entry_is_neither_certified_nor_registered_outside_the_home_shard():
    network = EntryNetwork(72)
    session_id = open_ready_session(network)
    sent = record_type(network, OWNER, (frames.Share, frames.Certify, frames.Register))
    network.check_committed(network.submit_input(OWNER, session_id))
    outsider = min(set(range(72)) - set(network.assignment.get_home_shard(OWNER).holders))
    copies, entry = {type(frame): frame for _, frame in sent}, network.get_component(OWNER)
    entry.services.send_frame(outsider, copies.pop(frames.Register))
    for frame in copies.values():
        entry.channel.send_encrypted(outsider, frame)
    network.simulation.run_for(1)
    assert list_reasons(network) == {
        "the recipient does not hold these share indexes of the owner's shard",
        "the recipient is no verifier of the owner's home shard",
        f"the recipient is not in the home shard of member {OWNER}",
    }


def test_of_two_certified_versions_with_one_number_only_the_higher_commits(network, session_id):
    withheld, writer = (
        drop_type(network, OWNER, frames.Register),
        network.get_component(OWNER).submitter.writer,
    )
    entries = {}
    while len(entries) < 2:  # A second version gets receipts only if its digest is the higher one.
        request = network.submit_input(OWNER, session_id, Rank.STANDING)
        network.simulation.run_for(0.15)
        entries |= {frame.entry.signed.version: frame for frame in withheld}
        network.run_on_member(OWNER, lambda entry, request=request: request.end_call())
        writer._inputs.clear()
    lower, higher = sorted(entries)
    assert lower.position == higher.position
    forwarder = network.get_component(0).services
    holders = sorted(network.assignment.get_home_shard(OWNER).share_indexes)
    replies = record_type(network, holders[0], frames.RegisterReply)
    for first, second in ((higher, lower), (lower, higher)):
        forwarder.multicast_frame(holders[::2], entries[first])
        forwarder.multicast_frame(holders[1::2], entries[second])
        network.simulation.run_for(1)
    assert network.find_committed_version(OWNER, session_id) == higher
    assert [frame.reply.verdicts for _, frame in replies] == [(Verdict.ACCEPTED,), (Verdict.SUPERSEDED,)]


def test_issuer_answers_no_second_header_for_one_mask(network, session_id):
    offers = record_type(network, list_issuers(network)[0], frames.MaskOffer)
    shares = record_type(network, list_issuers(network)[0], frames.Share)
    drop_type(network, OWNER, frames.Share)
    network.submit_input(OWNER, session_id)
    network.simulation.run_until(lambda: shares)

    def share_second_input(entry):
        (operation,) = entry.submitter._operations.values()

        def sign_version(header_digest):
            unsigned = replace(operation.attempt.signed, header_digest=header_digest)
            return replace(unsigned, signature=entry.services.identity.sign(unsigned.version.digest))

        operation.dealing.share_input(offers[0][1], [network.build_witness()], sign_version)

    network.run_on_member(OWNER, share_second_input)
    network.simulation.run_for(1)
    assert "an issuer answers only one header per mask" in list_reasons(network)
    assert len({share.joint_fingerprints for _, share in shares}) == 1


ISSUER_ATTACKS = {
    "no offer": (frames.MaskOffer, lambda peer, frame: None),
    "false seed": (frames.MaskOffer, lambda peer, frame: replace(frame, mask_seed=bytes(32))),
    "false signature": (frames.MaskOffer, lambda peer, frame: replace(frame, signature=bytes(64))),
    "no shares": (frames.Share, lambda peer, frame: None),
    "false fingerprints": (frames.Share, lambda peer, frame: replace(frame, joint_fingerprints=bytes(320))),
    "no evidence": (frames.Certify, lambda peer, frame: None),
}


@pytest.mark.parametrize("attack", ISSUER_ATTACKS)
def test_two_cheating_issuers_delay_only_the_first_submission(network, session_id, attack):
    issuers = list_issuers(network)
    altered = [alter_type(network, issuer, *ISSUER_ATTACKS[attack]) for issuer in issuers[:2]]
    requests = record_type(network, OWNER, frames.MaskRequest)
    for _ in range(2):
        network.check_committed(network.submit_input(OWNER, session_id))
    assert all(altered)
    assert list({frame.request_id: peer for peer, frame in requests}.values()) == [*issuers[:3], issuers[2]]


@pytest.mark.parametrize("attack", ISSUER_ATTACKS)
@pytest.mark.parametrize(("session_count", "max_seconds"), [(1, 1.0), (20, 1.6)])
def test_cheating_issuer_costs_about_a_second(session_count, max_seconds, attack):
    network = EntryNetwork(9, lane_count=500)
    session_ids = [network.open_session() for _ in range(session_count)]
    network.simulation.run_until(lambda: all(map(network.has_lane_masks, session_ids)))
    altered = alter_type(network, list_issuers(network)[0], *ISSUER_ATTACKS[attack])
    requests = [network.submit_input(OWNER, session_id) for session_id in session_ids]
    assert set(network.wait_for_results(requests, max_seconds)) == {WriteResult.COMMITTED}
    assert altered


def test_issuer_that_satisfies_only_five_verifiers_is_replaced_after_two_groups():
    network = EntryNetwork(72)
    session_id, served = open_ready_session(network), set()

    def serve_five_verifiers(peer, frame):
        if len(served) < 5:
            served.add(peer)
        return frame if peer in served else None

    alter_type(network, list_issuers(network)[0], frames.Certify, serve_five_verifiers)
    evidence = record_type(network, OWNER, frames.Certify)
    assert network.wait_for_results([network.submit_input(OWNER, session_id)], 2) == [WriteResult.COMMITTED]
    assert 8 < len({peer for peer, _ in evidence}) <= 16


def falsify_tags(peer, receipt):
    return replace(receipt, tags={index: tags[::-1] for index, tags in receipt.tags.items()})


def claim_freeze(peer, frame):
    return frame.reply and frames.RegisterReply(replace(frame.reply, verdicts=(Verdict.FROZEN,)))


def reject_header(peer, frame):
    return frames.Rejection(frame.version_digest, "Certify", frames.Cause.INVALID, "false accusation")


HOLDER_ATTACKS = {
    "silence": ((frames.Receipt, frames.RegisterReply, frames.Signature), lambda peer, frame: None),
    "false tags": (frames.Receipt, falsify_tags),
    "no tags": (frames.Receipt, lambda peer, frame: replace(frame, tags={})),
    "false freeze": ((frames.Receipt, frames.RegisterReply), claim_freeze),
    "no signature": (frames.Signature, lambda peer, frame: None),
    "false signature": (frames.Signature, lambda peer, frame: replace(frame, signature=bytes(64))),
    "false rejection": (frames.Signature, reject_header),
}


@pytest.mark.parametrize("attack", HOLDER_ATTACKS)
@pytest.mark.parametrize("member_count", [9, 40])
def test_cheating_holders_and_verifiers_cost_no_attempt(member_count, attack):
    network = EntryNetwork(member_count)
    cheaters = place_cheaters(network.roster.neighbors, None, seed=1)
    altered = [alter_type(network, cheater, *HOLDER_ATTACKS[attack]) for cheater in cheaters]
    session_id, owners = open_ready_session(network), sorted(set(range(9)) - set(cheaters))
    network.check_committed(*(network.submit_input(owner, session_id) for owner in owners))
    assert sum(map(bool, altered)) >= 2
    assert network.sum_counter("entry_attempts") == len(owners)


def test_another_group_signs_if_the_first_has_three_silent_members():
    network = EntryNetwork(72)
    session_id, silent = open_ready_session(network), []

    def silence_first_three(peer, frame):
        if len(silent) < 3:
            silent.append(peer)
        return None if peer in silent else frame

    alter_type(network, OWNER, frames.Certify, silence_first_three)
    registers = record_type(network, OWNER, frames.Register)
    network.check_committed(network.submit_input(OWNER, session_id))
    signers = list_signers(registers[0][1].entry.certificate)
    assert not any({*signers, *silent} <= set(group) for group in network.assignment.groups)
    assert (network.sum_counter("entry_attempts"), len(silent)) == (1, 3)


def test_lane_mask_with_two_vectors_is_rejected_and_further_members_deal(network):
    class TwoVectorDealing(LaneDealing):
        def _deal_sharings(self, scope):
            packed, unpacked = super()._deal_sharings(scope)
            batch = self._context.get_batch(scope.session_ids)
            return packed, deal_mask(unpacked.context, batch, range(16), bytes(32))[1]

    cheater, silent, honest = network.assignment.shards[1].groups[0][:3]
    network.get_component(cheater).lane_masks.dealing_class = TwoVectorDealing
    dropped = drop_type(network, silent, frames.Share)
    session_id = open_ready_session(network)
    assert dropped
    assert list_reasons(network, cheater) == {"the packed and the unpacked lane mask differ"}
    selection = network.get_component(honest).lane_masks.find_selection(session_id, 1)
    assert {cheater, silent}.isdisjoint(mask.header.scope.owner for mask in selection)


@pytest.mark.parametrize("frame_type", [frames.MaskRequest, frames.Challenge])
def test_two_issuers_that_go_down_in_turn_do_not_block_the_owner(network, session_id, frame_type):
    cheaters, paused = list_issuers(network)[:2], []

    def pause_chosen_issuer(peer, frame):
        if peer in cheaters:
            paused.append(peer)
            network.simulation.pause(peer)
            (other,) = set(cheaters) - {peer}
            network.simulation.call_later(0, lambda: network.simulation.resume(other))
        return frame

    alter_type(network, OWNER, frame_type, pause_chosen_issuer)
    network.check_committed(network.submit_input(OWNER, session_id))
    assert set(paused) == set(cheaters)
    assert network.sum_counter("entry_attempts") <= 5


def test_self_issued_mask_without_its_signature_is_not_certified(network, session_id):
    class UnsignedDealing(InputDealing):
        def share_input(self, offer, *arguments):
            (mask,) = network.get_component(OWNER).issuer._masks.values()
            mask.offer = replace(offer, signature=bytes(64))
            super().share_input(mask.offer, *arguments)

    submitter = network.get_component(OWNER).submitter
    submitter.dealing_class, submitter._issuers.select_issuer = UnsignedDealing, lambda session_ids: OWNER
    assert network.wait_for_results([network.submit_input(OWNER, session_id)]) == [WriteResult.UNAVAILABLE]
    assert list_reasons(network) == {"the header lacks the issuer's signature of the mask"}


def test_challenge_for_another_mask_or_foreign_verifiers_is_rejected(network, session_id):
    class OtherMaskDealing(InputDealing):
        def share_input(self, offer, *arguments):
            super().share_input(replace(offer, mask_digest=bytes(32)), *arguments)

    network.get_component(OWNER).submitter.dealing_class = OtherMaskDealing
    alter_type(network, 2, frames.Challenge, lambda peer, frame: replace(frame, verifiers=(20,)))
    network.wait_for_results([network.submit_input(member, session_id) for member in (OWNER, 2)])
    assert "the header does not match the issued mask" in list_reasons(network)
    assert "a verifier is not in the owner's home shard" in list_reasons(network, 2)


def test_pushed_share_with_other_terms_is_not_stored(network, session_id):
    def push_share(peer, share):
        return frames.OffsetReply(share.header, share.role, share.commitment, share.offsets)

    entry, pushed = network.get_component(OWNER), alter_type(network, OWNER, frames.Share, push_share)
    entry.context._compute_terms_digest = lambda session_ids: bytes(32)
    entry.submitter._issuers.select_issuer = lambda session_ids: OWNER
    network.submit_input(OWNER, session_id)
    network.simulation.run_for(1)
    assert list_reasons(network) == {"terms_digest does not match the admitted sessions"}
    stored = network.collect_shares(session_id, SharingId(pushed[0].header.digest, Role.INPUT))
    assert tuple(stored) == network.assignment.get_home_shard(OWNER).share_indexes.get(OWNER, ())
