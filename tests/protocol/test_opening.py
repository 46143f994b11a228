"""The opening of values, with and without the dealers' help."""

import random
from collections import Counter
from contextlib import suppress
from functools import partial

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from peermean.crypto import expansions
from peermean.crypto.expansions import expand_shared_seed
from peermean.crypto.field import MODULUS
from peermean.protocol.core.certificates import compute_dealing_statement
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.phases.audit.messages import ClaimVector, ValueChallenge
from peermean.protocol.phases.contribution.messages import (
    BackupReply,
    BackupRequest,
    Dealing,
    DealingCertified,
    DealingReceipt,
    EntryReceipt,
    RoleBackup,
)
from peermean.protocol.phases.opening.assembler import ValueAssembler
from peermean.protocol.phases.opening.messages import DealingShares, Share, ShareRequest, ValueShares
from peermean.protocol.phases.opening.partial_values import PartialValue
from peermean.protocol.phases.opening.summing_step import MAX_ANSWERS
from tests.protocol.absence_support import LIVE, create_session
from tests.protocol.contribution_harness import SESSION_ID, Member, Network, mutate_message
from tests.protocol.mixing_harness import (
    create_network,
    deliver_message,
    get_holding,
    hide_holding,
    list_blamed,
    mix_exactly,
)

pytestmark = pytest.mark.dealing_only


def create_finalized_network(omitted=(), **options):
    network = Network(**options)
    network.run_contribution()
    network.finalize_manifest(omitted)
    return network


def request_shares(network, dealer):
    """Return everything that `dealer` reveals on request."""
    deliver_message(network, dealer, dealer, ShareRequest(dealer, True))
    return network.sent_messages[-1][2]


def compute_value(network, dealer, message):
    """Return the value that `message` alone proves, or None."""
    assembler = ValueAssembler(network.members[0].contribution.records.scheme, network.manifest, dealer)
    with suppress(ProtocolViolationError):
        assembler.add_shares(message)
    return assembler.compute_value() if assembler.is_complete else None


def get_opened_items(network, vertex):
    return {
        share.item
        for _, _, message in network.get_sent_messages(ValueShares)
        for dealing in message.dealings
        for share in dealing.shares
        if message.dealer == vertex
    }


def test_honest_opening_needs_no_request_and_sends_no_vector():
    network = create_finalized_network()
    mix_exactly(network)
    assert network.get_sent_messages(ShareRequest | BackupRequest) == []
    assert network.sent_bytes["ValueShares"] < 16 * 8 * 1000
    for _, _, message in network.get_sent_messages(ValueShares):
        assert [dealing.difference for dealing in message.dealings] == [None]


def test_prepared_values_send_nothing_and_need_no_second_read_of_a_difference():
    network = create_network(omitted=(1,))
    for member in network.members:
        member.opening.prepare_values()
    network.run_ticks()
    assert network.sent_messages == []
    for member in network.members:
        member.contribution.records.load_difference = pytest.fail
    mix_exactly(network)
    assert list_blamed(network) == []


def test_wrong_guess_of_a_partial_value_leaves_no_trace():
    seeds = [bytes([index]) * 32 for index in range(4)]
    value = PartialValue(b"", None, 50)
    value.set_seeds(seeds[:2], seeds[2:])
    value.set_seeds([seeds[2] * 2], seeds[:1])
    first, _, third, _ = (expand_shared_seed(seed, 50).astype(np.int64) for seed in seeds)
    assert np.array_equal(value.vector, (2 * third - first) % MODULUS)


def test_only_the_items_that_the_manifest_opens_are_sent():
    network = create_finalized_network(omitted=[0])
    issuer = next(
        member for member in network.manifest.lane_mask_issuers if member in network.roster.neighbors[0]
    )
    network.crash_member(0)
    network.crash_member(issuer)
    mix_exactly(network)
    spare_item = 9
    assert get_opened_items(network, 0) == set(range(1, 9))
    assert get_opened_items(network, issuer) == {0, network.roster.neighbors[issuer].index(0) + 1, spare_item}


def test_requests_are_served_only_after_the_manifest_and_a_bounded_number_of_times():
    network = create_network()
    holder, requester = network.roster.neighbors[0][:2]
    assert not deliver_message(network, requester, holder, ShareRequest(0, True))
    network.run_ticks()
    assert network.get_sent_messages(ValueShares) == []
    network.run_mixing()
    for _ in range(MAX_ANSWERS + 1):
        deliver_message(network, requester, holder, ShareRequest(0, True))
    responses = [record for record in network.get_sent_messages(ValueShares) if record[2].dealings[0].header]
    assert [record[:2] for record in responses] == [(holder, requester)] * MAX_ANSWERS


@pytest.mark.parametrize("is_head", [True, False])
def test_head_or_issuer_with_a_lost_disk_changes_no_total(is_head):
    network = create_network()
    member = network.graph.get_head(0) if is_head else network.manifest.lane_mask_issuers[0]
    network.restart_member(member, keep_storage=False)
    mix_exactly(network)
    assert list_blamed(network) == []


def test_head_needs_no_request_for_a_silent_dealer_with_two_silent_holders():
    network = create_network()
    dealer, head = next(item for item in enumerate(network.graph.heads.tolist()) if item[0] != item[1])
    silent_members = [dealer, *[peer for peer in network.roster.neighbors[dealer] if peer != head][:2]]
    network.rewrite = lambda sender, peer, message: (
        None
        if sender in silent_members
        and getattr(message, "dealer", None) == dealer
        and isinstance(message, ValueShares)
        else message
    )
    mix_exactly(network)
    assert network.get_sent_messages(ShareRequest) == []


@pytest.mark.parametrize("role_count", [3, 2])
def test_three_roles_suffice_and_fewer_delay_the_opening(role_count):
    network = create_network()
    network.rewrite = lambda sender, peer, message: None if isinstance(message, BackupReply) else message
    holders = network.roster.neighbors[0]
    has_difference = [bool(member.contribution.records.load_difference(0)) for member in network.members]
    role_holders = {
        get_holding(network, holder, 0).role: holder for holder in holders if has_difference[holder]
    }
    network.crash_member(0)
    for holder in set(holders) - {role_holders[role] for role in range(role_count)}:
        hide_holding(network, holder, 0)
    network.run_mixing()
    if role_count == 3:
        network.check_totals()
    name = network.roster.members[0].name
    for member in network.get_live_members():
        assert (
            (name in (member.opening.describe_delay() or ""))
            == (member.lane_totals is None)
            == (role_count == 2)
        )


@pytest.mark.parametrize("has_backups", [True, False])
def test_backup_restores_the_only_honest_holder_of_a_block(has_backups):
    """The dealer grants no spare role, and it and two holders are silent. The third holder loses its disk."""
    network = Network()
    network.rewrite = lambda sender, peer, message: (
        None if sender == 0 and isinstance(message, Dealing) and not message.proof else message
    )
    network.run_contribution()
    network.finalize_manifest()
    *cheaters, holder = list(network.get_roles(0))[:3]
    network.rewrite = lambda sender, peer, message: (
        None
        if sender == 0
        or (
            sender in cheaters
            and (getattr(message, "dealer", None) == 0 or isinstance(message, ClaimVector | ValueChallenge))
        )
        or (isinstance(message, BackupReply) and not has_backups)
        else message
    )
    network.liars = {0, *cheaters}
    network.restart_member(holder, keep_storage=False)
    network.run_mixing()
    if has_backups:
        network.check_totals()
    else:
        assert all(member.lane_totals is None for member in network.get_honest_members())


def test_backups_are_bounded_and_never_overwritten():
    network = create_finalized_network()
    network.duplicate_probability = 0
    holder, backup_holder, backup = network.get_sent_messages(RoleBackup)[0]
    forgeries = [replace(backup, encrypted_role=b""), replace(backup, dealing_digest=bytes(300))]
    extra_backups = [replace(backup, dealing_digest=bytes([index])) for index in range(4)]
    for message in [*forgeries, *extra_backups, *[BackupRequest(backup.dealer)] * 9]:
        network.deliver_frame(holder, backup_holder, msgspec.msgpack.encode(message))
    assert len(network.violations) == 2
    replies = [reply.backups for _, _, reply in network.get_sent_messages(BackupReply)]
    assert replies == [(backup, *extra_backups[:3])] * 8


def test_difference_is_fetched_from_further_holders_if_the_first_lie():
    network = create_network()
    dealer, head = next(item for item in enumerate(network.graph.heads.tolist()) if item[0] != item[1])
    network.restart_member(head, keep_storage=False)

    def corrupt_difference(sender, peer, message):
        is_response = isinstance(message, ValueShares) and (peer, message.dealer) == (head, dealer)
        if is_response and message.dealings[0].difference and len(network.liars) < 3:
            network.liars.add(sender)
            dealing = replace(message.dealings[0], difference=bytes(4 * network.layout.length))
            return replace(message, dealings=(dealing,))
        return message

    network.rewrite = corrupt_difference
    mix_exactly(network)
    assert head in {sender for sender, _, _ in network.get_sent_messages(ClaimVector)}
    assert len(network.liars) == 3
    assert (
        list_blamed(network, "the difference does not match") == list_blamed(network) == sorted(network.liars)
    )


def test_only_the_seeds_of_the_received_mask_count_as_disclosed():
    network = Network()
    link = (network.roster.neighbors[0][0], 0)
    network.rewrite = lambda sender, peer, message: (
        None if (sender, peer) == link and isinstance(message, DealingCertified) else message
    )
    network.run_contribution()
    network.finalize_manifest()
    network.run_mixing()
    message = request_shares(network, 0)
    (seeds,) = message.disclosed_seeds
    for disclosed_seeds, is_valid in (((seeds,), True), ((seeds[::-1],), False), ((), False)):
        value = compute_value(network, 0, replace(message, disclosed_seeds=disclosed_seeds))
        assert (value is not None) == is_valid


def test_opening_rejects_foreign_dealings_headers_blocks_and_senders():
    network = create_finalized_network()
    member = network.restart_member(network.roster.neighbors[0][0], keep_storage=False)
    network.rewrite = lambda *_: None
    member.start_mixing()
    network.run_ticks()
    dealing, other = (network.members[index].contribution.records.load_dealing(index) for index in (0, 15))
    seed = network.members[0].contribution.records.load_holding(0, dealing.digest).get_seeds(0)[9]
    outsider = next(index for index in range(1, 16) if index not in network.roster.neighbors[0])
    for sender, shares, reason in [
        (0, DealingShares(other.digest, None, None, ()), "no such dealing"),
        (0, DealingShares(dealing.digest, other.header, None, ()), "does not match its digest"),
        (0, DealingShares(dealing.digest, dealing.header, None, (Share(0, -1, seed),)), "seed -1 of item 0"),
        (0, DealingShares(dealing.digest, None, None, (Share(0, 8, seed),)), "seed 8 of item 0"),
        (outsider, DealingShares(dealing.digest, None, None, ()), "holds no seeds"),
    ]:
        network.deliver_frame(sender, member.own_index, msgspec.msgpack.encode(ValueShares(0, (shares,), ())))
        assert reason in network.violations.pop()[2]
    for dealer in (-1, 16):
        assert "has no dealer" in deliver_message(network, 0, member.own_index, ValueShares(dealer, (), ()))
    stranger = next(index for index in range(16) if index not in (member.own_index, *member.neighbors))
    assert "holds no seeds" in deliver_message(network, 0, member.own_index, ShareRequest(stranger, False))


def test_both_dealings_of_an_equivocating_issuer_cancel():
    """Member 0 runs twice, each instance for three honest neighbors. Two colluders sign for both."""
    network = Network()
    colluders, honest_neighbors = network.roster.neighbors[0][:2], network.roster.neighbors[0][2:]
    first, second = network.members[0], Member(network, 0, {})
    second.call_after_ticks = network.schedule_event

    def send_from_instance(instance, audience, peer, message):
        if peer in audience:
            network.send_message(0, peer, message)
        elif peer in colluders and isinstance(message, Dealing):
            digest = instance.contribution.records.load_dealing(0).digest
            statement = compute_dealing_statement(SESSION_ID, 0, digest, message.role)
            receipt = DealingReceipt(network.identities[peer].sign(statement))
            instance.call_soon(lambda: instance.handlers[DealingReceipt](peer, receipt))

    def route_to_instances(sender, peer, message):
        is_receipt = isinstance(message, DealingReceipt)
        is_for_first = isinstance(message, EntryReceipt) or (is_receipt and sender in honest_neighbors[:3])
        if peer == 0 and not is_for_first:
            second.call_soon(lambda: second.handlers[type(message)](sender, message))
        return None if peer == 0 and is_receipt and sender in honest_neighbors[3:] else message

    first.send = partial(send_from_instance, first, honest_neighbors[:3])
    second.send = partial(send_from_instance, second, honest_neighbors[3:])
    first.is_down = honest_neighbors[3:].__contains__
    second.is_down = honest_neighbors[:3].__contains__
    network.rewrite = route_to_instances
    second.contribution.start([None])
    network.run_contribution()
    network.finalize_manifest()
    assert len(network.manifest.get_dealing_digests(0)) == 2
    network.crash_member(0)
    mix_exactly(network)


def test_shares_prove_the_value_and_no_other():
    network = create_network(omitted=(1,))
    network.run_mixing()
    generator = random.Random(0)
    for dealer in (0, 1, 2):
        message = request_shares(network, dealer)
        (dealing,), value = message.dealings, compute_value(network, dealer, message)
        assert value is not None
        assert compute_value(network, 3, message) is None
        for incomplete in {replace(dealing, shares=dealing.shares[1:]), replace(dealing, difference=None)} - {
            dealing
        }:
            assert compute_value(network, dealer, replace(message, dealings=(incomplete,))) is None
        for _ in range(160):
            result = compute_value(network, dealer, mutate_message(message, generator))
            assert result is None or np.array_equal(result, value)


@pytest.mark.parametrize("seed", range(10))
def test_lying_issuer_and_holder_change_no_value(seed):
    network = create_finalized_network(seed=seed, omitted=[seed])
    issuer = network.manifest.lane_mask_issuers[seed % 3]
    network.add_liars([issuer, network.roster.neighbors[issuer][0]])
    mix_exactly(network)
    assert list_blamed(network) == sorted(network.liars)


def test_prepared_values_halve_the_expansions_after_the_manifest_with_a_quarter_absent(monkeypatch):
    expand_seed, counts = expansions._Expander.expand_seed, Counter()
    for is_prepared in (False, True):
        session = create_session()
        slots = [session.simulation.nodes[member].engine.chain.head for member in LIVE]

        def count_expansion(*arguments, key=is_prepared):
            counts[key] += 1
            return expand_seed(*arguments)

        session.close()
        session.simulation.run_until(
            lambda slots=slots: slots[0].agreement.consensus.voter.lock, step_seconds=0.001
        )
        for slot in slots if is_prepared else ():
            slot.instance.opening.prepare_values()
        session.simulation.run_until(
            lambda slots=slots: any(slot.decided for slot in slots), step_seconds=0.001
        )
        with monkeypatch.context() as patch:
            patch.setattr(expansions._Expander, "expand_seed", count_expansion)
            session.wait_for_result(LIVE)
    assert 0 < counts[True] < counts[False] / 2
