"""Holders that can no longer derive their shares get them from the other holders, and nothing else."""

from contextlib import contextmanager
from unittest.mock import patch

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from peermean.crypto.sharing.blinding import Blinding, BlindingContext, deal_blinding
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD, ROW_COUNT
from peermean.crypto.sharing.shamir import interpolate_rows
from peermean.decoding import ProtocolViolationError
from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.protocol.entry.header import SharingId
from peermean.protocol.repair.blinded_shares import BlindedShares, RecoveryHelper, RecoverySubject
from peermean.protocol.repair.exchange import Exchange, FetchReply, Kind
from peermean.protocol.repair.lost_shares import LostShareRecovery
from peermean.store_keys import EPHEMERAL_SEGMENT, RESTORED_KEY
from peermean.testing.cheaters import ATTACK_COUNTER
from peermean.testing.cheaters._engine import InterceptingCheater
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.freight import generate_market
from peermean.testing.resources import Resources


def move_members(network, session_id, step=1):
    """Move all members by current backups, `step` at a time, while as many others submit."""
    simulation, member_count = network.simulation, len(network.members)
    network.wait_until_known(session_id, network.members)
    for start in range(0, member_count, step):
        members = network.members[start : start + step]
        simulation.run_for(3)
        for member in members:
            simulation.crash(member)
            node = simulation.nodes[member]
            node.disk = {key: value for key, value in node.disk.items() if EPHEMERAL_SEGMENT not in key}
            node.disk[RESTORED_KEY] = b"1"
        network.commit_inputs(session_id, [(member + step) % member_count for member in members])
        for member in members:
            simulation.restart(member)
    simulation.run_for(3)


@contextmanager
def suspend_recovery():
    with patch.object(LostShareRecovery, "handle_round", lambda _: None):
        yield


def create_stalled_session(network, step=1):
    session_id = network.announce_session()
    move_members(network, session_id, step)
    network.close_session(session_id)
    with suspend_recovery():
        network.simulation.run_for(20)
    assert "shares" in network.get_status(0, session_id).reason
    return session_id


@pytest.mark.parametrize(
    ("member_count", "step", "outbound_only_share"), [(9, 1, 0), (12, 2, 0), (20, 2, 0.25)]
)
def test_moving_every_node_loses_no_input(member_count, step, outbound_only_share):
    network = CheckedNetwork(member_count, 1, resources=Resources(outbound_only_share=outbound_only_share))
    session_id = create_stalled_session(network, step)
    assert network.wait_for_result(session_id) == list(network.members)
    assert network.count_events("repair_recovered_shares") > 0
    assert network.count_events("protocol_violations") == 0


def test_stalled_opening_recovers_after_a_restart_of_all_but_one_member():
    network = CheckedNetwork(12, seed=2)
    session_id = create_stalled_session(network)
    for member in network.members:
        network.simulation.crash(member)
    for member in network.members[:-1]:
        network.simulation.restart(member)
    assert network.wait_for_result(session_id) == list(network.members)
    assert network.count_events("repair_recovered_shares") > 0


def test_recovery_of_long_shares_does_not_saturate_slow_uplinks():
    network = CheckedNetwork(9, 1, max_delay_seconds=0.03, resources=Resources(uplink_bits_per_second=20e6))
    session_id = network.announce_session(
        market=generate_market(9, 2000, 1, True), statistics=["mean", "median"]
    )
    move_members(network, session_id)
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == list(network.members)
    assert network.count_events("repair_recovered_shares") > network.count_events("repair_failed_recoveries")


def test_failed_attempts_are_repeated():
    network = CheckedNetwork(9, seed=1)
    session_id = create_stalled_session(network)
    with patch("peermean.protocol.repair.blinded_shares.deal_blinding", return_value=None):
        network.simulation.run_for(10)
    assert network.count_events("repair_failed_recoveries") > 0
    assert network.wait_for_result(session_id) == list(network.members)


def test_opening_with_enough_complete_holders_starts_no_recovery():
    network = CheckedNetwork(12, seed=1)
    session_id = network.open_session()
    network.replace_disk(5, {})
    network.simulation.run_for(5)
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == list(network.members)
    assert network.count_events("repair_required_shares") > 0
    assert network.count_events("fetched_blinding") == 0


def lose_disks_across_an_admission(later_count):
    """Two members return with empty disks after all submissions, and `later_count` others lose theirs."""
    network = CheckedNetwork(9, seed=1)
    network.simulation.run_for(3)
    for member in (7, 8):
        network.simulation.crash(member)
    session_id = network.open_session()
    for member in network.members[: -3 - later_count : -1]:
        network.replace_disk(member, {})
        network.simulation.run_for(10)
    return network, session_id


def test_session_without_enough_shares_is_refused_although_some_lost_disks_never_joined_it():
    network, session_id = lose_disks_across_an_admission(later_count=3)
    network.simulation.restart(8)
    network.simulation.run_for(5)
    network.close_session(session_id)
    network.simulation.wait_until_final(session_id, network.members)
    assert network.get_status(0, session_id).reason == LOST_SESSION_REASON

    next_id = network.open_session(period=network.history.sessions[session_id].spec.period)
    network.close_session(next_id)
    assert network.wait_for_result(next_id) == list(network.members)


def test_lost_disks_that_never_joined_a_session_still_acknowledge_its_inputs():
    network, session_id = lose_disks_across_an_admission(later_count=1)
    network.commit_inputs(session_id, (7, 8))
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == list(network.members)


class RecoveryCheater(InterceptingCheater):
    """It replaces each of its answers of `kind` by the result of `alter_value`, or omits it for None."""

    kind = Kind.BLINDING

    def alter_frame(self, peer, frame):
        if not isinstance(frame, FetchReply):
            return frame
        items = [
            (key, self.alter_value(peer, key, data) if key.kind is self.kind else data)
            for key, data in frame.items
        ]
        return FetchReply(tuple((key, data) for key, data in items if data is not None))

    def find_context(self, key):
        helpers = [get_helper(self.network, member) for member in self.network.members]
        requests = (helper._requests.get(key.digest) for helper in helpers)
        request = next(filter(None, requests), None)
        return request and helpers[0].create_context(request.subject)

    def get_share_indexes(self, peer, key):
        return self.services.roster.shard_assignment.shards[key.shard_index].share_indexes[peer]


class WithholdingDealer(RecoveryCheater):
    def alter_value(self, peer, key, data):
        return None


class EquivocatingDealer(RecoveryCheater):
    def alter_value(self, peer, key, data):
        context = self.find_context(key)
        secret = bytes([peer % 2])
        return context and msgspec.msgpack.encode(
            deal_blinding(context, secret, self.get_share_indexes(peer, key))
        )


class ShiftedContext(BlindingContext):
    def interpolate_shares(self, random_rows, share_indexes):
        return super().interpolate_shares(random_rows, share_indexes) + np.uint32(1)


class ShiftingDealer(RecoveryCheater):
    """Its blinding is one polynomial, which is 1 instead of 0 at the target's indexes."""

    def alter_value(self, peer, key, data):
        context = self.find_context(key)
        return context and msgspec.msgpack.encode(
            deal_blinding(ShiftedContext(*context), b"", self.get_share_indexes(peer, key))
        )


class LyingHelper(RecoveryCheater):
    kind = Kind.BLINDED_SHARES

    def alter_value(self, peer, key, data):
        answer = msgspec.msgpack.decode(data, type=BlindedShares)
        shares = {index: bytes(len(share)) for index, share in answer.shares.items()}
        return msgspec.msgpack.encode(replace(answer, shares=shares))


def get_helper(network, member):
    return network.get_engine(member).chain.pipeline.repair.shares.lost_shares.helper


@pytest.mark.parametrize(
    "cheater_class", [WithholdingDealer, EquivocatingDealer, ShiftingDealer, LyingHelper]
)
def test_two_cheaters_neither_falsify_nor_prevent_a_recovery(cheater_class):
    network = CheckedNetwork(9, seed=1, engines=dict.fromkeys((3, 7), cheater_class))
    with patch.object(RecoveryCheater, "network", network, create=True):
        session_id = create_stalled_session(network)
        assert network.wait_for_result(session_id, timeout_seconds=300) == list(network.members)
    assert network.count_events(ATTACK_COUNTER) > 0
    assert network.count_events("summation_false_shares") == 0


@pytest.fixture(scope="module")
def stalled_recovery():
    """A stalled session, and a valid subject for a sharing of which member 0 has its shares."""
    network = CheckedNetwork(9, seed=1)
    session_id = bytes.fromhex(create_stalled_session(network))
    shares = network.get_engine(0).chain.pipeline.entry.shares
    sharing_id = next(item for item in shares.list_sharings(session_id) if item.role is Role.INPUT)
    shard_index = shares.origins[sharing_id].shard_index
    return network, RecoverySubject(session_id, shard_index, sharing_id, 1, (2, 3, 4, 5), b"")


def request_value(network, kind, sender, source, subject, key_subject=None):
    (key,) = (key_subject or subject).create_keys(kind, [source])
    provider = network.get_engine(source).chain.pipeline.repair.exchange.providers[kind]
    return provider.serve_value(sender, key, msgspec.msgpack.encode(subject))


def collect_blinded_shares(network, subject, helpers):
    """Return what `helpers` send the target of `subject`, by share index."""
    with suspend_recovery(), patch.object(Exchange, "send_value") as send_value:
        for helper in helpers:
            request_value(network, Kind.BLINDED_SHARES, subject.target, helper, subject)
        network.simulation.run_for(2)
    answers = [call.args[2] for call in send_value.call_args_list]
    return {index: np.frombuffer(data, "<u4") for item in answers for index, data in item.shares.items()}


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"target": 2}, "requests the share of member 2"),
        ({"dealers": (1, 2)}, "hold 20 indexes"),
        ({"dealers": (1, 2, 3, 4, 4)}, "distinct"),
        ({"dealers": (1, 2, 3, 4, 9)}, "does not hold shard"),
        ({"nonce": bytes(33)}, "more than 32 bytes"),
    ],
)
def test_helper_rejects_an_invalid_subject(stalled_recovery, changes, message):
    network, subject = stalled_recovery
    with pytest.raises(ProtocolViolationError, match=message):
        request_value(network, Kind.BLINDED_SHARES, 1, 0, replace(subject, **changes))


def test_helper_rejects_a_subject_of_another_key(stalled_recovery):
    network, subject = stalled_recovery
    with pytest.raises(ProtocolViolationError, match="does not match its fetch key"):
        request_value(network, Kind.BLINDED_SHARES, 1, 0, subject, replace(subject, nonce=b"other"))


def test_helper_serves_no_sharing_of_another_shard(stalled_recovery):
    """The target's indexes there belong to other holders here."""
    network, subject = stalled_recovery
    subject = replace(subject, shard_index=(subject.shard_index + 1) % 4)
    assert collect_blinded_shares(network, subject, [0]) == {}


def test_dealer_sends_a_holder_only_its_own_shares_of_a_blinding_once(stalled_recovery):
    network, subject = stalled_recovery
    subject = replace(subject, nonce=b"dealer")
    blinding = request_value(network, Kind.BLINDING, 6, 2, subject)
    assert request_value(network, Kind.BLINDING, 6, 2, subject) is None
    assert isinstance(blinding, Blinding)
    shard = network.roster.shard_assignment.shards[subject.shard_index]
    assert tuple(blinding.salted_shares) == shard.share_indexes[6]


def test_false_claim_of_a_loss_yields_only_the_own_shares(stalled_recovery):
    network, subject = stalled_recovery
    stores = [network.get_engine(member).chain.pipeline.entry.shares for member in network.members]
    true_shares = {}
    for store in stores:
        true_shares |= store.read_shares(subject.session_id, subject.sharing_id) or {}
    helpers = [member for member in network.members if member != subject.target]
    blinded = collect_blinded_shares(network, subject, helpers)
    basis = list(blinded)[: PRIVACY_THRESHOLD + ROW_COUNT]
    points = range(-ROW_COUNT, 64)
    seen, actual = (
        interpolate_rows(basis, np.array([shares[index] for index in basis]), points)
        for shares in (blinded, true_shares)
    )
    equal_points = tuple(point for row, point in enumerate(points) if (seen[row] == actual[row]).any())
    assert equal_points == network.roster.shard_assignment.shards[subject.shard_index].share_indexes[1]


def test_helper_serves_nothing_before_the_opening_is_overdue():
    network = CheckedNetwork(9, seed=1)
    session_id = bytes.fromhex(network.open_session())
    network.simulation.run_for(20)
    shares = network.get_engine(0).chain.pipeline.entry.shares
    sharing_id = shares.list_sharings(session_id)[0]
    subject = RecoverySubject(
        session_id, shares.origins[sharing_id].shard_index, sharing_id, 1, (2, 3, 4, 5), b""
    )
    assert collect_blinded_shares(network, subject, [0]) == {}


def test_no_blinding_is_dealt_before_the_opening_is_overdue():
    network = CheckedNetwork(9, 1)
    session_id = bytes.fromhex(network.open_session())
    holders = tuple(network.roster.shard_assignment.shards[0].share_indexes)
    dealer, target = holders[:2]
    subject = RecoverySubject(session_id, 0, SharingId(bytes(32), Role.INPUT), target, holders, bytes(32))
    (key,) = subject.create_keys(Kind.BLINDING, [dealer])
    provider = network.get_engine(dealer).chain.pipeline.repair.exchange.providers[Kind.BLINDING]
    assert provider.serve_value(target, key, msgspec.msgpack.encode(subject)) is None
    with patch.object(RecoveryHelper, "is_opening_overdue", lambda *_: True):
        assert isinstance(provider.serve_value(target, key, msgspec.msgpack.encode(subject)), Blinding)
