"""The opening of lane masks: claims, recoveries, and what stays secret."""

import msgspec
import numpy as np
import pytest

from peermean.crypto.expansions import expand_shared_seed
from peermean.crypto.field import encode_vector
from peermean.protocol.dealing import lane_masks
from peermean.protocol.dealing.items import BLOCK_COUNT, ROLE_BLOCKS
from peermean.protocol.phases.audit.messages import Attestation, ClaimCertificate, ClaimMessage, ClaimVector
from peermean.protocol.phases.lane_opening.messages import (
    BlockOffer,
    BlockQuery,
    BlockRequest,
    BlockShare,
    StageMessage,
    TableRequest,
)
from peermean.protocol.phases.opening.summing_step import MAX_ANSWERS, MAX_EARLY_MESSAGES
from peermean.statistics.submission import Submission
from tests.protocol.contribution_harness import Network
from tests.protocol.mixing_harness import (
    create_network,
    deliver_message,
    drop_messages,
    get_holding,
    get_lane_seeds,
    hide_holding,
    list_blamed,
    mix_exactly,
)

pytestmark = pytest.mark.dealing_only


def list_recoveries(network):
    return sorted({(query.stage, query.issuer) for _, _, query in network.get_sent_messages(BlockQuery)})


@pytest.mark.parametrize("offset", range(8))
def test_one_silent_holder_needs_no_recovery(offset):
    network = create_network()
    holder = network.roster.neighbors[network.manifest.lane_mask_issuers[0]][offset]
    drop_messages(network, Attestation, holder)
    mix_exactly(network)
    assert list_recoveries(network) == []


@pytest.mark.parametrize("offset", range(3))
@pytest.mark.parametrize(
    "dropped_types", [ClaimMessage | StageMessage, TableRequest, ClaimVector, ClaimCertificate | BlockShare]
)
def test_issuer_that_withholds_in_several_stages_changes_no_value(dropped_types, offset):
    network = Network(max_volume=10000, objective={"type": "quadratic", "below_cost_penalty": 2})
    network.run_contribution()
    issuer = network.finalize_manifest().lane_mask_issuers[offset]
    network.liars = {issuer}
    drop_messages(network, dropped_types, issuer)
    mix_exactly(network)
    assert (2, issuer) in list_recoveries(network)


@pytest.mark.parametrize("dropped_types", [ClaimMessage, ClaimCertificate])
def test_failed_issuer_is_bypassed_at_once_after_the_counts(dropped_types):
    network = create_network()
    issuer = network.manifest.lane_mask_issuers[0]
    replica = network.members[
        max(set(network.graph.replicas[network.graph.home_vertices[issuer]]) - {issuer})
    ]
    drop_messages(network, dropped_types, issuer)
    network.run_mixing(tick_count=0)
    while len(replica.lane_opening.stages) < 2:
        network.run_ticks(0.01)
    assert (replica.own_index, issuer, BlockQuery(1, issuer)) in network.sent_messages
    network.run_ticks()
    network.check_totals()
    requests = [
        request
        for sender, _, request in network.get_sent_messages(BlockRequest)
        if sender == replica.own_index
    ]
    assert len(requests) == 2 * BLOCK_COUNT


def test_holder_whose_role_arrives_late_signs_the_pending_table():
    network = create_network()
    issuer = network.manifest.lane_mask_issuers[0]
    holder = network.roster.neighbors[issuer][0]
    records = hide_holding(network, holder, issuer)

    def list_signed_stages():
        attestations = network.get_sent_messages(Attestation)
        return [
            item.stage
            for sender, peer, item in attestations
            if (sender, peer) == (holder, issuer) and item.stage >= 0
        ]

    mix_exactly(network)
    assert list_signed_stages() == []
    del records.load_holding
    for listener in records.holding_listeners:
        listener(issuer)
    network.run_ticks()
    assert list_signed_stages() == [0, 1]


def test_withheld_lane_and_blinding_stay_secret_in_a_recovery():
    network = Network(lane_count=140)
    spec = network.session_layout.spec
    for index in range(len(network.submissions)):
        network.submissions[index] = Submission((np.arange(140) != 70) | (index < 4), spec.maximums)
    network.run_contribution()
    network.finalize_manifest()
    issuer = network.manifest.lane_mask_issuers[0]
    seeds = get_lane_seeds(network, issuer)
    network.crash_member(issuer)
    mix_exactly(network)
    assert np.flatnonzero(~network.get_live_members()[0].lane_totals.opened_groups).tolist() == [70]
    messages = {message for _, _, message in network.sent_messages}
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


@pytest.mark.parametrize("role_count", [3, 2])
def test_three_roles_suffice_and_fewer_delay_the_opening(role_count):
    network = create_network()
    issuer = network.manifest.lane_mask_issuers[0]
    holders = network.roster.neighbors[issuer]
    role_holders = {get_holding(network, holder, issuer).role: holder for holder in holders}
    network.crash_member(issuer)
    drop_messages(network, BlockOffer, *set(holders) - {role_holders[role] for role in range(role_count)})
    network.run_mixing()
    if role_count == 3:
        network.check_totals()
    for member in network.get_live_members():
        delay = member.lane_opening.describe_delay() or ""
        assert (
            (network.roster.members[issuer].name in delay)
            == (member.lane_totals is None)
            == (role_count == 2)
        )


def test_holder_serves_nothing_before_it_knows_the_groups_and_each_block_a_bounded_number_of_times():
    network = create_network()
    issuer = network.manifest.lane_mask_issuers[0]
    holder, requester = network.roster.neighbors[issuer][:2]
    network.members[holder].start_mixing()
    for stage in (-1, 0, 1) * (MAX_ANSWERS + 1):
        for block in range(-1, BLOCK_COUNT + 1):
            deliver_message(network, requester, holder, BlockRequest(stage, issuer, block))
    served = [(share.stage, share.block) for _, _, share in network.get_sent_messages(BlockShare)]
    assert served == MAX_ANSWERS * [
        (0, block) for block in ROLE_BLOCKS[get_holding(network, holder, issuer).role]
    ]
    assert list_blamed(network, "was not offered") == [requester]


@pytest.mark.parametrize("seed", range(10))
def test_lying_issuer_and_two_holders_change_no_value(seed):
    network = create_network(member_count=64, seed=seed)
    issuer = network.manifest.lane_mask_issuers[seed % 3]
    network.add_liars([issuer, *network.roster.neighbors[issuer][:2]])
    mix_exactly(network)
    assert list_blamed(network) == sorted(network.liars)


def test_backlog_is_bounded():
    network = create_network()
    for stage in range(MAX_EARLY_MESSAGES + 3):
        deliver_message(network, 1, 0, BlockQuery(stage, 0))
    assert len(network.violations) == 3
