"""False releases, tables and shares of a lane mask. Cheaters sign anything with their own keys."""

from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.crypto.field import MODULUS, add_vectors, encode_vector, subtract_vectors, sum_vectors
from peermean.protocol.core.certificates import Receipt
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing.items import BLOCK_COUNT, ROLE_BLOCKS
from peermean.protocol.phases.lane_opening.block_shares import MaskAssembler, create_shares
from peermean.protocol.phases.lane_opening.messages import (
    BlockRequest,
    HolderRole,
    LaneRelease,
    LaneStripe,
    LaneValues,
    RoleReceipt,
    TableCertificate,
    TableReceipt,
    TableRequest,
)
from peermean.protocol.phases.lane_opening.releases import ReleaseCollector
from peermean.protocol.phases.lane_opening.stage import Stage, hash_stripes
from peermean.protocol.phases.lane_opening.stage_runner import StageRunner
from tests.protocol.lane_harness import create_network, get_holding, get_lane_seeds, use_small_stripes

pytestmark = pytest.mark.usefixtures(use_small_stripes.__name__)


class Committee:
    """The first issuer and its holders, in a stage that opens every group but the first."""

    def __init__(self, network):
        self.network = network
        self.issuer, self.partner, _ = network.manifest.lane_mask_issuers
        self.holders = network.roster.neighbors[self.issuer]
        self.outsider = next(member for member in range(16) if member not in (self.issuer, *self.holders))
        self.roles = {holder: get_holding(network, holder, self.issuer).role for holder in self.holders}
        self.signers = list({role: holder for holder, role in self.roles.items()}.values())
        self.groups = np.arange(network.layout.group_count) > 0
        self.stage = self.create_stage(self.outsider)
        self.seeds = get_lane_seeds(network, self.issuer)
        self.rows = self.stage.expand_seeds(self.seeds.values())
        self.values = sum_vectors(self.rows)
        self.false_values = add_vectors(self.values, np.ones_like(self.values))

    def create_stage(self, member, groups=None):
        context = self.network.members[member]
        groups = self.groups if groups is None else groups
        return Stage(context, context.contribution.records.scheme, self.network.manifest, 1, groups)

    def create_runner(self, member):
        records = self.network.members[member].contribution.records
        runner = StageRunner(self.create_stage(member), records, lambda issuer: False, lambda: None)
        runner.start()
        return runner

    def create_request(self, values, false_block=0, issuers=None):
        """Return a table that adds up to `values`, with any error in the row of `false_block`."""
        stage, rows = self.stage, self.rows.copy()
        rows[false_block] = add_vectors(rows[false_block], subtract_vectors(values, self.values))
        seed = stage.compute_challenge_seed(
            issuers or (self.issuer,), hash_stripes(stage.split_values(values))
        )
        return TableRequest(1, seed, encode_vector(stage.create_challenge(seed).compute_fingerprints(rows)))

    def request_receipts(self, holder, *requests):
        """Return what the honest `holder` signs."""
        runner = self.create_runner(holder)
        self.network.sent_messages.clear()
        for request in requests:
            runner.handle_message(self.issuer, request)
        sent = self.network.get_sent_messages(TableReceipt)
        return [RoleReceipt(holder, message.role, message.signature) for _, _, message in sent]

    def sign_table(self, signer, request, role=None):
        role = self.roles[signer] if role is None else role
        statement = self.stage.compute_table_statement(
            self.issuer, request.challenge_seed, request.table, role
        )
        return RoleReceipt(signer, role, self.network.identities[signer].sign(statement))

    def sign_values(self, signers, values):
        digests = hash_stripes(self.stage.split_values(values))
        statement = self.stage.compute_values_statement(self.issuer, digests)
        return tuple(Receipt(signer, self.network.identities[signer].sign(statement)) for signer in signers)

    def certify_request(self, request):
        return TableCertificate(
            request.table, tuple(self.sign_table(signer, request) for signer in self.signers)
        )

    def create_release(self, values, certificates=(), receipts=(), issuers=None):
        stripes = self.stage.split_values(values)
        issuers = (self.issuer,) if issuers is None else issuers
        return LaneRelease(1, self.issuer, issuers, hash_stripes(stripes), certificates, receipts, stripes[0])

    def is_accepted(self, values, certificates=(), receipts=(), stage=None):
        releases = ReleaseCollector(stage or self.stage, lambda: None)
        try:
            releases.publish_release((self.issuer,), self.stage.split_values(values), certificates, receipts)
        except ProtocolViolationError:
            return False
        return self.issuer not in releases.missing_issuers


@pytest.fixture(scope="module")
def network():
    return create_network()


@pytest.fixture
def committee(network, use_small_stripes):
    return Committee(network)


def test_control_true_values_are_accepted_on_both_paths(committee):
    request = committee.create_request(committee.values)
    receipts = [committee.request_receipts(holder, request)[0] for holder in committee.signers]
    assert committee.is_accepted(committee.values, (TableCertificate(request.table, tuple(receipts)),))
    assert committee.is_accepted(
        committee.values, (), committee.sign_values(committee.signers, committee.values)
    )


def test_issuer_cannot_give_each_holder_a_table_with_the_error_in_a_block_that_it_lacks(committee):
    requests = {
        holder: committee.create_request(
            committee.false_values, min(set(range(BLOCK_COUNT)) - set(ROLE_BLOCKS[committee.roles[holder]]))
        )
        for holder in committee.holders
    }
    receipts = tuple(committee.request_receipts(holder, request)[0] for holder, request in requests.items())
    for request in requests.values():
        assert not committee.is_accepted(committee.false_values, (TableCertificate(request.table, receipts),))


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
    assert committee.is_accepted(
        committee.false_values, (TableCertificate(request.table, (*honest, *signed)),)
    )
    for third in (
        [],
        [committee.sign_table(cheaters[0], request, roles[2])],
        [committee.sign_table(committee.outsider, request, roles[2])],
        [committee.sign_table(committee.issuer, request, roles[2])],
        [replace(signed[2], signature=bytes(64))],
    ):
        receipts = (*honest, *signed[:2], *third)
        assert not committee.is_accepted(committee.false_values, (TableCertificate(request.table, receipts),))


def test_receipt_is_bound_to_its_role_challenge_and_groups(committee):
    request = committee.create_request(committee.values)
    certificate = committee.certify_request(request)
    first, second, *others = certificate.receipts
    swapped = (replace(first, role=second.role), replace(second, role=first.role), *others)
    assert not committee.is_accepted(committee.values, (replace(certificate, receipts=swapped),))
    for role in (first.role - len(ROLE_BLOCKS), len(ROLE_BLOCKS)):
        receipts = (committee.sign_table(first.signer, request, role), second, *others)
        assert not committee.is_accepted(committee.values, (replace(certificate, receipts=receipts),))
    other_seed = committee.create_request(committee.false_values).challenge_seed
    with pytest.raises(ProtocolViolationError):
        committee.stage.verify_certificate(committee.issuer, other_seed, certificate)
    other_stage = committee.create_stage(committee.outsider, np.roll(committee.groups, 1))
    assert not committee.is_accepted(committee.values, (certificate,), stage=other_stage)
    receipts = committee.sign_values(committee.signers, committee.values)
    assert not committee.is_accepted(committee.values, (), receipts, stage=other_stage)


def test_true_table_does_not_certify_other_values(committee):
    stage = committee.stage
    for values in (committee.false_values, committee.values + np.uint32(MODULUS)):
        seed = stage.compute_challenge_seed((committee.issuer,), hash_stripes(stage.split_values(values)))
        table = encode_vector(stage.create_challenge(seed).compute_fingerprints(committee.rows))
        assert not committee.is_accepted(values, (committee.certify_request(TableRequest(1, seed, table)),))


def test_table_receipts_do_not_count_as_receipts_for_values(committee):
    false_values = committee.false_values
    request = committee.create_request(false_values)
    honest = [
        receipt for holder in committee.holders for receipt in committee.request_receipts(holder, request)
    ]
    cheaters = [holder for holder in committee.holders if holder not in {item.signer for item in honest}]
    borrowed = [Receipt(receipt.signer, receipt.signature) for receipt in honest[:2]]
    assert not committee.is_accepted(
        false_values, (), (*committee.sign_values(cheaters[:3], false_values), *borrowed)
    )


def test_four_neighbors_cannot_forge_the_mask_of_an_honest_issuer(committee):
    false_values, cheaters = committee.false_values, committee.holders[:4]
    assert not committee.is_accepted(false_values, (), committee.sign_values(cheaters, false_values))
    request = committee.create_request(false_values)
    for roles in combinations(range(len(ROLE_BLOCKS)), 4):
        receipts = tuple(map(committee.sign_table, cheaters, [request] * 4, roles))
        assert not committee.is_accepted(false_values, (TableCertificate(request.table, receipts),))
    sender = next(item for item in cheaters if item not in committee.stage.issuers)
    with pytest.raises(ProtocolViolationError, match="not a neighboring"):
        committee.create_runner(committee.holders[4]).handle_message(sender, request)


def test_holder_signs_two_tables_per_stage(committee):
    request = committee.create_request(committee.values)
    requests = []
    for seed in (b"a", b"a", b"b", b"c"):
        table = encode_vector(committee.stage.create_challenge(seed).compute_fingerprints(committee.rows))
        requests.append(replace(request, challenge_seed=seed, table=table))
    holder = committee.holders[0]
    assert committee.request_receipts(holder, *requests) == [
        committee.sign_table(holder, item) for item in requests[1:3]
    ]


def test_malformed_releases_are_not_forwarded(committee):
    issuer, values = committee.issuer, committee.values
    receipts = committee.sign_values(committee.signers, values)
    release = committee.create_release(values, (), receipts)
    long_values = np.tile(values, 2)

    def create_certified(values, issuers, certificate_count=1, stripes=None):
        stripes = stripes or committee.stage.split_values(values)
        seed = committee.stage.compute_challenge_seed(issuers, hash_stripes(stripes))
        certificate = committee.certify_request(TableRequest(1, seed, bytes(16 * BLOCK_COUNT)))
        return LaneRelease(
            1, issuer, issuers, hash_stripes(stripes), (certificate,) * certificate_count, (), stripes[0]
        )

    long_stripes = [bytes(1000), *committee.stage.split_values(values)[1:]]
    runner = committee.create_runner(committee.outsider)
    committee.network.sent_messages.clear()
    for message in (
        replace(release, origin=16),
        replace(release, issuers=()),
        replace(release, issuers=(issuer, committee.partner)),
        replace(release, first_stripe=bytes(len(release.first_stripe))),
        create_certified(values, (issuer, issuer), 2),
        create_certified(values, (issuer, committee.partner)),
        create_certified(long_values, (issuer,)),
        create_certified(values, (issuer,), stripes=long_stripes),
        replace(create_certified(values, (issuer,)), receipts=receipts),
        LaneStripe(1, -1, b""),
        LaneStripe(1, issuer, bytes(1000)),
    ):
        with pytest.raises(ProtocolViolationError):
            runner.handle_message(issuer, message)
    assert not runner.handle_message(issuer, LaneStripe(1, issuer, bytes(4)))
    assert committee.network.get_sent_messages(LaneRelease | LaneStripe) == []


def test_overlapping_sums_are_not_added(committee):
    first, second, third = committee.stage.issuers
    releases = ReleaseCollector(committee.stage, lambda: None)
    releases.add_sum((second, third), np.array([1], np.uint32))
    releases.add_sum((first, second), np.array([10], np.uint32))
    releases.add_sum((second,), np.array([100], np.uint32))
    assert releases.missing_issuers == {third}
    releases.add_sum((first,), np.array([1000], np.uint32))
    assert releases.missing_issuers == set()
    assert releases.compute_total().tolist() == [1001]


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


def test_messages_from_members_without_that_part_are_rejected(committee):
    issuer, holder = committee.issuer, committee.holders[0]
    non_issuer = next(member for member in range(16) if member not in committee.stage.issuers)
    for receiver, sender, message in (
        (issuer, non_issuer, LaneValues(1, encode_vector(committee.values))),
        (holder, committee.outsider, BlockRequest(1, issuer, 0)),
        (holder, committee.holders[1], HolderRole(1, issuer, len(ROLE_BLOCKS))),
        (committee.outsider, holder, BlockRequest(1, issuer, 0)),
    ):
        with pytest.raises(ProtocolViolationError):
            committee.create_runner(receiver).handle_message(sender, message)
