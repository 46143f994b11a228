"""Which holders get which roles, and how silent ones are replaced."""

from collections import Counter
from itertools import combinations

import pytest

from peermean.protocol.dealing.items import BLOCK_COUNT, ROLE_BLOCKS
from peermean.protocol.manifest.model import get_lane_mask_candidates
from peermean.protocol.phases.contribution.messages import Dealing, DealingCertified, DealingReceipt
from tests.protocol.contribution_harness import ROTATION_SEED, Network, create_members
from tests.protocol.harness_context import HEDGE_TICKS

pytestmark = pytest.mark.dealing_only

ROSTER = create_members(24)[1]
DEALER = min(set(range(24)) - get_lane_mask_candidates(ROSTER, ROTATION_SEED))


def create_network(silent_count):
    """Run until the first roles are sent. Return the network, its silent signers and their held receipts."""
    network, receipts = Network(24), []
    silent = network.list_signers(DEALER)[:silent_count]

    def hold_receipts(sender, peer, message):
        if sender in silent and peer == DEALER and isinstance(message, DealingReceipt):
            receipts.append((sender, peer, message))
            return None
        return message

    network.rewrite = hold_receipts
    network.run_contribution(tick_count=0)
    while not network.get_roles(DEALER):
        network.run_ticks(0.05)
    return network, silent, receipts


def count_proofs(network):
    return sum(
        sender == DEALER and bool(item.proof) for sender, _, item in network.get_sent_messages(Dealing)
    )


def test_two_roles_miss_a_block_and_three_cover_all():
    for count, missing_count in ((2, 1), (3, 0)):
        for roles in combinations(ROLE_BLOCKS, count):
            assert len(set().union(*roles)) == BLOCK_COUNT - missing_count
    assert set(Counter(block for blocks in ROLE_BLOCKS for block in blocks).values()) == {3}


def test_roles_follow_a_fixed_order_and_the_spares_get_distinct_ones_without_signing():
    network, _, _ = create_network(0)
    signers = network.list_signers(DEALER)
    assert network.get_roles(DEALER) == {holder: role for role, holder in enumerate(signers)}
    network.run_ticks()
    spare_roles = [role for holder, role in network.get_roles(DEALER).items() if holder not in signers]
    assert len(set(spare_roles)) == len(spare_roles) == 3
    receipts = network.get_sent_messages(DealingReceipt)
    assert {sender for sender, peer, _ in receipts if peer == DEALER} == set(signers)


@pytest.mark.parametrize(("silent_count", "hedge_count"), [(1, 1), (2, 1), (3, 8)])
def test_silent_holders_are_replaced_after_their_timeout(silent_count, hedge_count):
    network, _, _ = create_network(silent_count)
    network.run_ticks(hedge_count * HEDGE_TICKS)
    assert len(network.get_roles(DEALER)) == 5
    network.run_ticks(2 * network.max_delay + 1)
    assert count_proofs(network) == 5 + max(silent_count, 2)
    network.run_ticks()
    assert count_proofs(network) == 5 + max(silent_count, 2)
    assert all(network.get_entries()[DEALER].used_dealings)
    network.finish_session()


def test_silent_spare_holder_costs_no_second_timeout():
    network, silent, _ = create_network(1)
    silent.append(network.members[DEALER].contribution.dealer._assigner.rank_holders()[0])
    network.run_ticks(HEDGE_TICKS + 4 * network.max_delay)
    assert any(sender == DEALER for sender, _, _ in network.get_sent_messages(DealingCertified))
    network.run_ticks()
    assert count_proofs(network) == 7
    assert all(network.get_entries()[DEALER].used_dealings)


def test_spares_are_kept_until_they_suffice_for_every_missing_role():
    network, silent, receipts = create_network(5)
    network.run_ticks()
    assert len(network.get_roles(DEALER)) == 5
    del silent[2:]
    for record in list(receipts):
        network.send_message(*record)
    network.run_ticks()
    assert DEALER in network.get_entries()


def test_holder_signs_only_its_first_role_even_after_a_restart():
    network, _, _ = create_network(0)
    network.run_ticks()
    dealer, (first, second, *_) = network.members[DEALER], network.list_signers(DEALER)
    spare = next(holder for holder in dealer.neighbors if holder not in network.list_signers(DEALER))
    signed = [record for record in network.get_sent_messages(DealingReceipt) if record[:2] == (first, DEALER)]
    grant = next(
        item
        for sender, peer, item in network.get_sent_messages(Dealing)
        if (sender, peer) == (DEALER, second)
    )
    network.sent_messages.clear()
    for holder in (first, spare):
        network.restart_member(holder)
        network.send_message(DEALER, holder, grant)
    network.run_ticks()
    assert network.get_sent_messages(DealingReceipt) == signed


def test_holders_that_are_down_are_replaced_before_the_timeout():
    network, silent, _ = create_network(3)
    for holder in silent:
        network.crash_member(holder)
    network.run_ticks(HEDGE_TICKS)
    assert count_proofs(network) == 8
