"""The rounds, the filter, and the recomputation of states whose vertex fails."""

from collections import Counter
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.crypto.field import MODULUS
from peermean.protocol.phases.audit.messages import (
    CLUSTER_STAGE,
    ClaimCertificate,
    ClaimMessage,
    ClaimNotice,
    ClaimRequest,
    ClaimVector,
)
from peermean.protocol.phases.lane_opening.messages import (
    BlockQuery,
)
from peermean.protocol.phases.mixing import phase
from peermean.protocol.phases.mixing.messages import (
    TOTALS_STAGE,
    MixingState,
    StateDigest,
    StateKey,
    StateRequest,
)
from peermean.protocol.phases.mixing.state_filter import hash_state
from peermean.protocol.phases.opening.messages import ShareRequest
from peermean.protocol.phases.opening.summing_step import MAX_ANSWERS, MAX_EARLY_BYTES, MAX_EARLY_MESSAGES
from tests.protocol.mixing_harness import (
    create_network,
    deliver_message,
    drop_messages,
    list_blamed,
    mix_exactly,
)

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 64
STATE_TYPES = StateDigest | MixingState


@pytest.fixture(params=[0, phase.MAX_REDUNDANT_BYTES], ids=["one payload", "three payloads"])
def network(request, monkeypatch):
    monkeypatch.setattr(phase, "MAX_REDUNDANT_BYTES", request.param)
    return create_network(MEMBER_COUNT)


def test_honest_run_needs_no_request_and_no_timeout(network):
    for member in network.members:
        member.call_later = lambda *_: None
    mix_exactly(network)
    assert network.get_sent_messages(StateRequest | ClaimRequest | ShareRequest | BlockQuery) == []
    assert list_blamed(network) == []
    payload_counts = Counter(
        (peer, state.key)
        for _, peer, state in network.get_sent_messages(MixingState)
        if len(network.graph.list_vertices(peer)) < 2
    )
    assert set(payload_counts.values()) == {3 if phase.MAX_REDUNDANT_BYTES else 1}


def test_round_is_a_laplacian_step(network):
    mix_exactly(network)
    states = {
        state.key: np.frombuffer(state.payload, "<u4")
        for _, _, state in network.get_sent_messages(MixingState)
        if state.key.round_count < 2
    }
    before, after = (
        np.array([states[StateKey(0, index, vertex >> index)] for vertex in range(4)], np.int64)
        for index in (0, 1)
    )
    laplacian = np.kron(np.eye(2, dtype=int), [[1, -1], [-1, 1]])
    assert np.array_equal(after, (2 * before - laplacian @ before) % MODULUS)


def send_false_state(network, senders, receiver, key, payload):
    for sender in senders:
        deliver_message(network, sender, receiver, StateDigest(key, hash_state(payload)))
        deliver_message(network, sender, receiver, MixingState(key, payload))


@pytest.mark.parametrize("is_selection", [False, True])
def test_filter_needs_five_equal_copies_from_one_vertex(network, is_selection):
    graph, issuers = network.graph, network.manifest.lane_mask_issuers
    holders = {holder for issuer in issuers for holder in network.roster.neighbors[issuer]}
    member = network.members[min(holders.difference(*graph.replicas))]
    member.start_mixing()
    replicas = graph.replicas[graph.home_vertices[member.own_index]]
    honest_members = {replica for other in graph.replicas for replica in other[4:]}
    key = StateKey(0 if is_selection else TOTALS_STAGE, graph.round_count, 0)
    payload = (
        bytes(0 if is_selection else 4 * network.layout.length)
        + np.packbits([1] * network.layout.group_count).tobytes()
    )
    for senders, is_accepted in ((set(range(MEMBER_COUNT)) - honest_members, False), (replicas[:5], True)):
        send_false_state(network, senders, member.own_index, key, payload)
        network.run_ticks(0.1)
        assert (len(member.lane_opening.stages) > 1 or member.lane_totals is not None) == is_accepted


def test_payload_that_differs_from_its_digest_is_discarded(network):
    network.liars = {replica for replicas in network.graph.replicas for replica in replicas[:2]}
    network.rewrite = lambda sender, peer, message: (
        replace(message, payload=b"x" + message.payload[1:])
        if sender in network.liars and isinstance(message, MixingState)
        else message
    )
    mix_exactly(network)
    assert list_blamed(network, "the filter discarded") == list_blamed(network) != []
    assert network.liars.issuperset(list_blamed(network))


@pytest.mark.parametrize("dropped_types", [STATE_TYPES, MixingState])
def test_two_silent_replicas_per_vertex_cause_no_recomputation(network, dropped_types):
    drop_messages(
        network, dropped_types, *(replica for replicas in network.graph.replicas for replica in replicas[:2])
    )
    mix_exactly(network)
    assert network.get_sent_messages(ClaimRequest) == []


@pytest.mark.parametrize(
    ("failed_count", "is_down", "tick_count"),
    [(3, False, 40), (3, True, 40), (7, True, 120), (7, False, 2000)],
)
def test_state_of_a_failed_vertex_is_recomputed(network, failed_count, is_down, tick_count):
    failed_replicas = network.graph.replicas[0][:failed_count]
    drop_messages(network, STATE_TYPES, *failed_replicas)
    for replica in failed_replicas if is_down else ():
        network.crash_member(replica)
    mix_exactly(network, tick_count=tick_count)
    assert network.get_sent_messages(ClaimRequest)


@pytest.mark.parametrize("dropped_types", [STATE_TYPES, MixingState, STATE_TYPES | ClaimMessage])
def test_every_member_computes_the_totals_if_no_vertex_works(dropped_types):
    network = create_network(member_count=40)
    drop_messages(network, dropped_types, *range(40))
    mix_exactly(network, tick_count=10_000)


@pytest.mark.parametrize("seed", range(10))
def test_liars_crashes_and_restarts_never_change_the_totals(network, seed):
    network.random.seed(seed)
    members = network.random.sample(range(MEMBER_COUNT), 12)
    network.add_liars(members[:2], probability=0.5)

    def restart_member(index):
        network.restart_member(index).start_mixing()
        network.resend_messages(index)

    for member in members[2:]:
        crash_ticks = network.random.uniform(0, 4)
        network.schedule_event(crash_ticks, partial(network.crash_member, member))
        if member in members[6:]:
            network.schedule_event(
                crash_ticks + network.random.uniform(0, 10), partial(restart_member, member)
            )
    mix_exactly(network)
    assert set(list_blamed(network)) <= network.liars


def test_restarted_replica_finishes_although_no_peer_resends_anything(network):
    mix_exactly(network)
    for _ in range(2):
        network.restart_member(network.graph.replicas[1][0]).start_mixing()
        network.run_ticks(2000)
        network.check_totals()


def test_filter_keeps_no_payload_of_a_replica_of_an_unrelated_vertex(network):
    graph = network.graph
    member = network.members[min(set(range(MEMBER_COUNT)).difference(*graph.replicas))]
    member.start_mixing()
    vertex = (graph.home_vertices[member.own_index] - 1) % len(graph.replicas)
    sender = next(replica for replica in graph.replicas[vertex] if graph.list_vertices(replica) == [vertex])
    send_false_state(
        network, [sender], member.own_index, StateKey(TOTALS_STAGE, graph.round_count, 0), b"false"
    )
    for other in network.members:
        if other is not member:
            other.start_mixing()
    network.run_ticks()
    network.check_totals()
    assert list_blamed(network) == []


def test_holder_that_receives_the_groups_and_computes_the_totals_has_each_stage_once(network):
    network.rewrite = lambda sender, peer, message: (
        None if isinstance(message, STATE_TYPES) and message.key.stage == TOTALS_STAGE else message
    )
    mix_exactly(network)
    assert {len(member.lane_opening.stages) for member in network.members} == {2}


def test_states_and_claims_of_members_without_that_role_are_not_buffered(network):
    graph = network.graph
    sender = min(
        set(range(1, MEMBER_COUNT)).difference(
            graph.heads, network.manifest.lane_mask_issuers, *graph.replicas
        )
    )
    network.members[0].start_mixing()
    assert "is no replica" in deliver_message(network, sender, 0, MixingState(StateKey(9, 0, 0), b""))
    assert "is no head or issuer" in deliver_message(network, sender, 0, ClaimVector(9, b""))


def test_distinct_early_messages_have_a_byte_quota_per_sender():
    network, payload = create_network(), bytes(MAX_EARLY_BYTES // 2)
    for sender in (1, 2, 1):
        assert not deliver_message(network, sender, 0, MixingState(StateKey(0, 1, 0), payload))
    assert "too many early" in deliver_message(network, 1, 0, MixingState(StateKey(0, 2, 0), payload))


def test_early_messages_have_a_count_quota_per_sender():
    network = create_network()
    *messages, last_message = (
        MixingState(StateKey(0, 1, block), b"") for block in range(MAX_EARLY_MESSAGES + 1)
    )
    assert not any(deliver_message(network, 1, 0, message) for message in messages)
    assert "too many early" in deliver_message(network, 1, 0, last_message)
    assert not deliver_message(network, 2, 0, last_message)


def test_each_request_is_answered_a_bounded_number_of_times(network):
    mix_exactly(network)
    head, replica = network.graph.get_head(0), network.graph.replicas[0][0]
    requester = min(set(range(MEMBER_COUNT)).difference(*network.graph.replicas))
    network.sent_messages.clear()
    for _ in range(MAX_ANSWERS + 2):
        deliver_message(network, requester, replica, StateRequest(StateKey(0, 0, 0), True))
        deliver_message(network, requester, head, ClaimRequest(CLUSTER_STAGE))
    assert [type(message) for _, _, message in network.sent_messages] == MAX_ANSWERS * [
        MixingState,
        ClaimNotice,
        ClaimVector,
        ClaimCertificate,
    ]


def test_three_rounds_with_mixed_radices_are_exact(monkeypatch):
    monkeypatch.setattr("peermean.protocol.manifest.mixing_graph.MEMBERS_PER_VERTEX", 5)
    network = create_network(member_count=90)
    assert network.graph.strides == [1, 3, 9, 18]
    for member in network.members:
        member.call_later = lambda *_: None
    mix_exactly(network)
