"""False claims, tables and shares of a lane mask. Cheaters sign anything with their own keys."""

from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.crypto.field import MODULUS, add_vectors, encode_vector, subtract_vectors, sum_vectors
from peermean.crypto.fingerprint import Challenge
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing.items import BLOCK_COUNT, ROLE_BLOCKS
from peermean.protocol.phases.audit.messages import Attestation, AttestedTable, RoleReceipt
from peermean.protocol.phases.lane_opening.block_shares import MaskAssembler, create_shares
from peermean.protocol.phases.lane_opening.messages import BlockOffer, BlockQuery, BlockRequest, TableRequest
from tests.protocol.mixing_harness import create_network, deliver_message, get_holding, get_lane_seeds

pytestmark = pytest.mark.dealing_only


class Committee:
    """The first issuer and its holders, in a stage that opens every group but the first."""

    def __init__(self):
        network = self.network = create_network()
        self.issuer = network.manifest.lane_mask_issuers[0]
        self.holders = network.roster.neighbors[self.issuer]
        self.outsider = next(member for member in range(16) if member not in (self.issuer, *self.holders))
        self.roles = {holder: get_holding(network, holder, self.issuer).role for holder in self.holders}
        self.signers = list({role: holder for holder, role in self.roles.items()}.values())
        for member in (self.outsider, *self.holders):
            network.members[member].start_mixing()
            network.members[member].lane_opening.add_stage(np.arange(network.layout.group_count) > 0)
        self.stage = network.members[self.outsider].lane_opening.stages[1]
        self.claim = self.stage.create_claim(self.issuer)
        self.seeds = get_lane_seeds(network, self.issuer)
        self.rows = np.array(self.stage.expand_seeds(self.seeds.values()))
        self.values = sum_vectors(self.rows)
        self.false_values = add_vectors(self.values, np.ones_like(self.values))

    def create_request(self, values, false_block=None):
        """Return a table for the challenge of `values`, with any error in the row of `false_block`."""
        rows, seed = self.rows.copy(), self.claim.compute_challenge_seed(encode_vector(values))
        if false_block is not None:
            rows[false_block] = add_vectors(rows[false_block], subtract_vectors(values, self.values))
        return TableRequest(
            1, self.issuer, seed, encode_vector(Challenge(seed, len(values)).compute_fingerprints(rows))
        )

    def request_receipts(self, holder, *requests):
        """Return what the honest `holder` signs."""
        self.network.sent_messages.clear()
        for request in requests:
            deliver_message(self.network, self.issuer, holder, request)
        sent = self.network.get_sent_messages(Attestation)
        return [RoleReceipt(holder, message.role, message.signature) for _, _, message in sent]

    def sign_table(self, signer, request, role=None):
        role = self.roles[signer] if role is None else role
        statement = self.claim.compute_statement(request.challenge_seed, self.issuer, request.table, role)
        return RoleReceipt(signer, role, self.network.identities[signer].sign(statement))

    def is_accepted(self, values, request, receipts):
        try:
            self.claim.verify_vector(encode_vector(values), [AttestedTable(request.table, tuple(receipts))])
        except ProtocolViolationError:
            return False
        return True


@pytest.fixture
def committee():
    return Committee()


def test_control_true_values_are_accepted(committee):
    request = committee.create_request(committee.values)
    receipts = [committee.request_receipts(holder, request)[0] for holder in committee.signers]
    assert committee.is_accepted(committee.values, request, receipts)


def test_issuer_cannot_give_each_holder_a_table_with_the_error_in_a_block_that_it_lacks(committee):
    requests = {
        holder: committee.create_request(
            committee.false_values, min(set(range(BLOCK_COUNT)) - set(ROLE_BLOCKS[committee.roles[holder]]))
        )
        for holder in committee.holders
    }
    receipts = tuple(committee.request_receipts(holder, request)[0] for holder, request in requests.items())
    for request in requests.values():
        assert not committee.is_accepted(committee.false_values, request, receipts)


@pytest.mark.parametrize("false_block", range(BLOCK_COUNT))
def test_issuer_and_two_holders_cannot_certify_a_false_row(committee, false_block):
    request = committee.create_request(committee.false_values, false_block)
    honest = [
        receipt for holder in committee.holders for receipt in committee.request_receipts(holder, request)
    ]
    cheaters = [holder for holder in committee.holders if false_block in ROLE_BLOCKS[committee.roles[holder]]]
    assert {receipt.signer for receipt in honest} == set(committee.holders) - set(cheaters)
    roles = [role for role, blocks in enumerate(ROLE_BLOCKS) if false_block in blocks]
    signed = [
        committee.sign_table(signer, request, role) for signer, role in zip(cheaters, roles, strict=False)
    ]
    assert committee.is_accepted(committee.false_values, request, (*honest, *signed))
    for third in (
        [],
        [committee.sign_table(cheaters[0], request, roles[2])],
        [committee.sign_table(committee.outsider, request, roles[2])],
        [committee.sign_table(committee.issuer, request, roles[2])],
        [replace(signed[2], signature=bytes(64))],
    ):
        receipts = (*honest, *signed[:2], *third)
        assert not committee.is_accepted(committee.false_values, request, receipts)


def test_receipt_is_bound_to_its_role_challenge_and_stage(committee):
    request = committee.create_request(committee.values)
    first, second, *others = (committee.sign_table(signer, request) for signer in committee.signers)
    assert committee.is_accepted(committee.values, request, (first, second, *others))
    for receipts in (
        (replace(first, role=second.role), replace(second, role=first.role)),
        (committee.sign_table(first.signer, request, first.role - len(ROLE_BLOCKS)), second),
        (committee.sign_table(first.signer, replace(request, challenge_seed=bytes(32))), second),
    ):
        assert not committee.is_accepted(committee.values, request, (*receipts, *others))
    committee.stage.index = 2
    with pytest.raises(ProtocolViolationError, match="is invalid"):
        committee.stage.create_claim(committee.issuer).verify_receipt(
            request.challenge_seed, committee.issuer, request.table, first
        )


def test_true_table_does_not_certify_other_values(committee):
    for values in (committee.false_values, committee.values + np.uint32(MODULUS)):
        request = committee.create_request(values)
        receipts = [committee.sign_table(signer, request) for signer in committee.signers]
        assert not committee.is_accepted(values, request, receipts)


def test_four_neighbors_cannot_forge_the_mask_of_an_honest_issuer(committee):
    false_values, cheaters = committee.false_values, committee.holders[:4]
    request = committee.create_request(false_values, false_block=0)
    for roles in combinations(range(len(ROLE_BLOCKS)), 4):
        receipts = map(committee.sign_table, cheaters, [request] * 4, roles)
        assert not committee.is_accepted(false_values, request, receipts)
    assert "sent the lane table of" in deliver_message(
        committee.network, cheaters[0], committee.holders[4], request
    )


def test_holder_signs_one_table_per_stage(committee):
    requests = [committee.create_request(values) for values in (committee.values, committee.false_values)]
    holder = committee.holders[0]
    assert committee.request_receipts(holder, *requests) == [committee.sign_table(holder, requests[0])]


def test_altered_shares_are_rejected(committee):
    stage, issuer = committee.stage, committee.issuer
    header = get_holding(committee.network, issuer, issuer).dealing.header
    share = create_shares(stage, issuer, header, 0, committee.seeds[0])[0]
    other_seed_share = create_shares(stage, issuer, header, 0, committee.seeds[1])[0]
    roots = header.commitment.lane_roots
    false_header = replace(header, commitment=replace(header.commitment, lane_roots=(roots[1], *roots[1:])))
    assembler = MaskAssembler(stage, issuer)
    for forgery in (
        other_seed_share,
        replace(other_seed_share, header=false_header),
        replace(other_seed_share, segment_digests=share.segment_digests),
        replace(share, elements=share.elements[4:] + share.elements[:4]),
        replace(share, salts=share.salts[16:]),
        replace(share, salt_keys=bytes(32)),
        replace(share, other_leaves=b""),
    ):
        with pytest.raises(ProtocolViolationError):
            assembler.add_share(forgery)
    assert assembler.add_share(share)
    assert not assembler.add_share(share)


def test_messages_from_or_to_members_without_that_part_are_rejected(committee):
    issuer, holder, outsider = committee.issuer, committee.holders[0], committee.outsider
    for sender, receiver, message, violation in (
        (outsider, holder, BlockQuery(1, 16), "not a lane-mask issuer"),
        (outsider, holder, BlockOffer(1, issuer, (0,)), "holds no lane mask"),
        (holder, outsider, BlockRequest(1, issuer, 0), "holds no lane mask"),
    ):
        assert violation in deliver_message(committee.network, sender, receiver, message)
