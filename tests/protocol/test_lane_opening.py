"""The opening of lane masks: joint and single releases, recoveries, and what stays secret."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from peermean.crypto.expansions import expand_shared_seed
from peermean.crypto.field import encode_vector
from peermean.protocol.core.timeouts import (
    ISSUER_TIMEOUT_TICKS,
    PARTNER_TIMEOUT_TICKS,
    SHARE_FLOOD_TICKS,
)
from peermean.protocol.dealing import lane_masks
from peermean.protocol.dealing.items import BLOCK_COUNT, ROLE_BLOCKS
from peermean.protocol.delivery.early_messages import MAX_MESSAGES_PER_SENDER
from peermean.protocol.phases.lane_opening.messages import (
    BlockRequest,
    BlockShare,
    HolderRole,
    LaneRelease,
    LaneStripe,
    LaneValues,
    StageMessage,
    TableCertified,
    TableReceipt,
    TableRequest,
    ValuesReceipt,
)
from peermean.statistics.submission import Submission
from tests.protocol.contribution_harness import Network
from tests.protocol.lane_harness import (
    create_network,
    drop_messages,
    get_holding,
    get_lane_seeds,
    hide_holding,
    use_small_stripes,
)

pytestmark = pytest.mark.usefixtures(use_small_stripes.__name__)


def open_lanes(network):
    network.run_lane_opening()
    network.check_totals()


def list_released_sets(network, stage=1):
    releases = (message for _, _, message in network.get_sent_messages(LaneRelease))
    return sorted({release.issuers for release in releases if release.stage == stage})


def start_lane_opening(network, tick_count):
    for member in network.get_live_members():
        member.lane_opening.start(network.manifest)
        member.lane_opening.handle_certified_sum(network.masked_sum)
    network.run_ticks(tick_count)


def test_honest_issuers_flood_one_sum_in_stripes():
    network = create_network()
    open_lanes(network)
    assert list_released_sets(network) == [network.manifest.lane_mask_issuers]
    assert len({message.values for _, _, message in network.get_sent_messages(LaneStripe)}) > 1
    assert network.get_sent_messages(HolderRole | BlockShare) == []
    assert network.violations == []


def test_counts_open_before_the_sum_and_nothing_else_does():
    network = create_network()
    for member in network.members:
        member.lane_opening.start(network.manifest)
    network.run_ticks()
    assert {message.stage for _, _, message in network.get_sent_messages(StageMessage)} == {0}
    network.sent_messages.clear()
    for member in network.members:
        assert member.lane_totals is None
        member.lane_opening.handle_certified_sum(network.masked_sum)
    network.run_ticks()
    assert {message.stage for _, _, message in network.get_sent_messages(StageMessage)} == {1}
    network.check_totals()


@pytest.mark.parametrize("offset", range(8))
def test_one_silent_holder_needs_no_recovery(offset):
    network = create_network()
    holder = network.roster.neighbors[network.manifest.lane_mask_issuers[0]][offset]
    drop_messages(network, TableReceipt, holder)
    open_lanes(network)
    assert list_released_sets(network) == [network.manifest.lane_mask_issuers]
    assert network.get_sent_messages(HolderRole) == []


def test_suspected_issuer_is_replaced_without_a_timeout():
    network = create_network()
    issuer, *partners = network.manifest.lane_mask_issuers
    network.crash_member(issuer)
    network.max_delay = 0.1
    start_lane_opening(network, PARTNER_TIMEOUT_TICKS - 0.1)
    network.check_totals()
    assert list_released_sets(network) == [(issuer,), tuple(partners)]
    requests = [(sender, message) for sender, _, message in network.get_sent_messages(BlockRequest)]
    assert len(requests) == len(set(requests))


@pytest.mark.parametrize("offset", range(3))
@pytest.mark.parametrize(
    "dropped_types",
    [StageMessage, LaneValues, TableRequest, TableCertified, LaneStripe, LaneRelease | TableCertified],
)
def test_issuer_that_withholds_in_several_stages_changes_no_value(dropped_types, offset):
    network = create_network(max_volume=10000, objective={"type": "quadratic", "below_cost_penalty": 2})
    drop_messages(network, dropped_types, network.manifest.lane_mask_issuers[offset])
    open_lanes(network)
    assert list_released_sets(network, stage=2)


def test_second_issuer_floods_the_sum_that_the_first_withholds():
    network = create_network()
    network.max_delay = 0.1
    drop_messages(network, LaneRelease | LaneStripe, network.manifest.lane_mask_issuers[0])
    open_lanes(network)
    assert list_released_sets(network) == [network.manifest.lane_mask_issuers]


def test_silent_issuer_costs_no_timeout_after_the_counts():
    network = create_network()
    drop_messages(network, StageMessage, network.manifest.lane_mask_issuers[2])
    for member in network.members:
        member.lane_opening.start(network.manifest)
    network.run_ticks()
    network.max_delay = 0.1
    for member in network.members:
        member.lane_opening.handle_certified_sum(network.masked_sum)
    network.run_ticks(ISSUER_TIMEOUT_TICKS - 0.1)
    network.check_totals()


def test_issuer_that_was_late_for_the_counts_takes_part_again():
    network = create_network()
    issuer = network.members[network.manifest.lane_mask_issuers[2]]
    for member in network.members:
        if member is not issuer:
            member.lane_opening.start(network.manifest)
    network.run_ticks()
    assert (issuer.own_index,) in list_released_sets(network, stage=0)
    issuer.lane_opening.start(network.manifest)
    network.run_ticks()
    network.sent_messages.clear()
    for member in network.members:
        member.lane_opening.handle_certified_sum(network.masked_sum)
    network.run_ticks()
    assert network.manifest.lane_mask_issuers in list_released_sets(network)
    network.check_totals()


@pytest.mark.parametrize("role_count", [3, 2])
def test_three_roles_suffice_and_fewer_delay_the_opening(role_count):
    network = create_network()
    issuer = network.manifest.lane_mask_issuers[0]
    holders = network.roster.neighbors[issuer]
    role_holders = {get_holding(network, holder, issuer).role: holder for holder in holders}
    network.crash_member(issuer)
    drop_messages(network, ValuesReceipt, *holders[:4])
    for holder in set(holders) - {role_holders[role] for role in range(role_count)}:
        hide_holding(network, holder, issuer)
    network.run_lane_opening()
    if role_count == 3:
        network.check_totals()
    for member in network.get_live_members():
        delay = member.lane_opening.describe_delay() or ""
        assert (
            (network.roster.members[issuer].name in delay)
            == (member.lane_totals is None)
            == (role_count == 2)
        )


def test_holder_whose_role_arrives_late_signs_the_pending_table():
    network = create_network()
    issuer = network.manifest.lane_mask_issuers[0]
    stores = [hide_holding(network, holder, issuer) for holder in network.roster.neighbors[issuer]]
    start_lane_opening(network, 2)
    assert not any(peer == issuer for _, peer, _ in network.get_sent_messages(TableReceipt))
    for records in stores:
        del records.load_holding
        for listener in records.holding_listeners:
            listener(issuer)
    network.run_ticks()
    network.check_totals()
    assert network.get_sent_messages(HolderRole) == []


@pytest.mark.parametrize("dropped_types", [(), ValuesReceipt], ids=["receipts", "flooded shares"])
def test_withheld_lane_and_blinding_stay_secret_in_a_recovery(dropped_types):
    network = Network(lane_count=140)
    spec = network.session_layout.spec
    for index in range(len(network.submissions)):
        network.submissions[index] = Submission((np.arange(140) != 70) | (index < 4), spec.maximums)
    network = create_network(network)
    issuer = network.manifest.lane_mask_issuers[0]
    seeds = get_lane_seeds(network, issuer)
    network.crash_member(issuer)
    network.rewrite = lambda sender, peer, message: None if isinstance(message, dropped_types) else message
    open_lanes(network)
    assert np.flatnonzero(~network.get_live_members()[0].lane_totals.opened_groups).tolist() == [70]
    messages = {message for _, _, message in network.get_sent_messages(StageMessage)}
    traffic = b"".join(map(msgspec.msgpack.encode, messages))
    shares = b"".join(message.elements for message in messages if isinstance(message, BlockShare))
    groups = network.layout.position_groups
    segment = next(item for item in lane_masks.LaneGeometry(network.layout).segments if 70 in item.groups)
    row = int(np.flatnonzero(segment.groups == 70)[0])
    for seed in seeds.values():
        is_sent = np.isin(expand_shared_seed(seed, network.layout.length), np.frombuffer(shares, "<u4"))
        assert np.array_equal(is_sent, (groups >= 0) & (groups != 70))
        keys = segment.derive_salt_keys(seed)
        salts = lane_masks.expand_salt_keys(keys)
        assert [encode_vector(key) in traffic for key in keys] == [True, False, True]
        assert [encode_vector(salt) in traffic for salt in salts[row - 1 : row + 2]] == [True, False, True]
        assert seed not in traffic


def test_salts_are_independent_of_the_expansion_and_of_each_other():
    network = Network(lane_count=140)
    seed = bytes(32)
    keys = [segment.derive_salt_keys(seed) for segment in lane_masks.LaneGeometry(network.layout).segments]
    salts = [lane_masks.expand_salt_keys(item) for item in keys]
    words = (
        np.concatenate([item.ravel() for item in (*keys, *salts, expand_shared_seed(seed, 1000))])
        & 0x7FFFFFFF
    )
    assert len(keys) > 1
    assert len(set(words.tolist())) == len(words)


def test_holder_serves_nothing_before_it_has_derived_the_stage_and_each_block_once():
    network = create_network()
    issuer = network.manifest.lane_mask_issuers[0]
    holder, requester = network.roster.neighbors[issuer][:2]
    outsider = next(
        member for member in range(16) if member not in (issuer, *network.roster.neighbors[issuer])
    )
    network.members[holder].lane_opening.start(network.manifest)
    network.rewrite = lambda sender, peer, message: message if peer == holder else None
    sent_shares = []
    network.members[holder].send = lambda peer, message: sent_shares.append((peer, message))
    for sender in (requester, requester, outsider):
        for stage in (0, 1):
            for block in range(-1, BLOCK_COUNT + 1):
                network.send_message(sender, holder, BlockRequest(stage, issuer, block))
    network.run_ticks(2)
    served = sorted((peer, share.stage, share.block) for peer, share in sent_shares)
    assert served == [
        (requester, 0, block) for block in ROLE_BLOCKS[get_holding(network, holder, issuer).role]
    ]


def test_holder_cannot_make_members_forward_shares_early():
    network = create_network()
    issuer = network.manifest.lane_mask_issuers[0]
    network.crash_member(issuer)
    network.rewrite = lambda sender, peer, message: (
        None
        if isinstance(message, ValuesReceipt)
        else replace(message, origin=sender)
        if isinstance(message, BlockShare) and message.origin is None
        else message
    )
    start_lane_opening(network, SHARE_FLOOD_TICKS - 1)
    shares = network.get_sent_messages(BlockShare)
    assert shares
    assert all(sender == share.origin for sender, _, share in shares)
    network.run_ticks()
    network.check_totals()


@pytest.mark.parametrize("seed", range(10))
def test_lying_issuer_and_holder_change_no_value(seed):
    network = create_network(seed=seed)
    issuer = network.manifest.lane_mask_issuers[seed % 3]
    network.add_liars([issuer, network.roster.neighbors[issuer][0]])
    open_lanes(network)
    blamed = {sender for sender, peer, _ in network.violations if peer not in network.liars}
    blamed |= {member for item in network.get_honest_members() for member, _ in item.observations}
    assert blamed == network.liars


def test_member_beyond_two_hops_cannot_fill_the_backlog():
    network = Network(member_count=100)
    network.duplicate_probability = 0
    distances = network.roster.get_distances(0).tolist()
    for distance in (2, 3):
        network.send_message(distances.index(distance), 0, LaneStripe(1, 0, b""))
    network.run_ticks()
    assert [sender for sender, _, _ in network.violations] == [distances.index(3)]


def test_backlog_is_bounded():
    network = Network()
    network.duplicate_probability = 0
    sender = network.roster.neighbors[0][0]
    for stage in range(MAX_MESSAGES_PER_SENDER + 3):
        network.send_message(sender, 0, ValuesReceipt(stage, 0, b""))
    network.run_ticks()
    assert len(network.violations) == 3
