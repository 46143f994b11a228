"""A member whose challenge misses its issuers' headers keeps its masks, and forged bindings fail."""

import pytest
from msgspec.structs import replace

from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing.entries import verify_entry
from peermean.protocol.dealing.items import BLOCK_COUNT, ROLE_BLOCKS
from peermean.protocol.dealing.structures import EntryRequest
from peermean.protocol.phases.contribution.messages import BindingReceipt, BindingRequest, MaskChallenge
from tests.protocol.contribution_harness import Network, create_members

pytestmark = pytest.mark.dealing_only

LATE_MEMBER = 5
ISSUER = create_members(16)[1].neighbors[LATE_MEMBER][0]


def run_with_late_member(change_request=lambda request: request):
    """Start `LATE_MEMBER` once all others have an entry. `change_request` applies to those of `ISSUER`."""
    network = Network()
    network.rewrite = lambda sender, peer, message: (
        change_request(message) if sender == ISSUER and isinstance(message, BindingRequest) else message
    )
    for member in network.members:
        if member.own_index != LATE_MEMBER:
            member.contribution.start([network.submissions[member.own_index]])
    network.run_ticks()
    assert len(network.get_entries()) == 15
    network.members[LATE_MEMBER].contribution.start([network.submissions[LATE_MEMBER]])
    network.run_ticks()
    return network


def list_binding_signers(network):
    return {sender for sender, peer, _ in network.get_sent_messages(BindingReceipt) if peer == ISSUER}


def test_member_that_starts_after_all_entries_uses_every_mask():
    network = run_with_late_member()
    assert all(network.get_entries()[LATE_MEMBER].used_dealings)
    network.crash_member(LATE_MEMBER)
    network.finish_session(omitted=[ISSUER])
    assert network.violations == []


@pytest.mark.parametrize("block", range(BLOCK_COUNT))
def test_holders_of_a_block_do_not_sign_its_false_fingerprint(block):
    def forge_row(request):
        table = request.block_fingerprints
        return replace(request, block_fingerprints=table[: 16 * block] + bytes(16) + table[16 * block + 16 :])

    network = run_with_late_member(forge_row)
    roles = network.get_roles(ISSUER)
    assert list_binding_signers(network) == {peer for peer in roles if block not in ROLE_BLOCKS[roles[peer]]}
    assert list(map(bool, network.get_entries()[LATE_MEMBER].used_dealings)) == [False] + [True] * 7
    network.finish_session()


@pytest.mark.parametrize(
    ("fields", "reason"),
    [
        ({"user": ISSUER}, "not a neighbor that takes part"),
        ({"challenge_seed": bytes(33)}, "wrong size"),
        ({"block_fingerprints": bytes(16)}, "malformed vector"),
    ],
)
def test_malformed_request_gets_no_receipt(fields, reason):
    network = run_with_late_member(lambda request: replace(request, **fields))
    assert not list_binding_signers(network)
    assert reason in str([network.violations, network.members[LATE_MEMBER].observations])


def test_entry_with_a_forged_late_binding_is_rejected():
    network = run_with_late_member()
    dealing = network.members[LATE_MEMBER].contribution.records.load_dealing(LATE_MEMBER)
    request = next(
        item for sender, _, item in network.get_sent_messages(EntryRequest) if sender == LATE_MEMBER
    )
    verify_entry(dealing, request)
    first, *others = request.mask_justification
    binding, table = first.late_binding, first.late_binding.block_fingerprints
    for excerpt in [
        replace(
            first, late_binding=replace(binding, receipts=binding.receipts[:-1], roles=binding.roles[:-1])
        ),
        replace(
            first,
            late_binding=replace(binding, receipts=binding.receipts[:4] * 2, roles=binding.roles[:4] * 2),
        ),
        replace(first, late_binding=replace(binding, receipts=binding.receipts[::-1])),
        replace(first, late_binding=replace(binding, block_fingerprints=table[16:] + table[:16])),
        replace(first, late_binding=others[0].late_binding),
        replace(first, body_digest=bytes(32)),
    ]:
        with pytest.raises(ProtocolViolationError, match="lacks the user's binding"):
            verify_entry(dealing, replace(request, mask_justification=(excerpt, *others)))


def test_issuer_fingerprints_a_mask_under_only_one_challenge_of_its_user():
    network = run_with_late_member()
    network.sent_messages.clear()
    for user in network.roster.neighbors[ISSUER]:
        network.send_message(user, ISSUER, MaskChallenge(bytes(32)))
    network.run_ticks()
    assert not network.get_sent_messages(BindingRequest)
