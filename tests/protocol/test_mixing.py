from functools import partial

import pytest

from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.liveness.failure_rules import SILENT_SESSION_COUNT, STALLED_SESSION_COUNT
from peermean.protocol.manifest.mixing_schedule import MAX_ROUND_COUNT
from peermean.protocol.phases.mixing.messages import MixingState, StallQuery, StreamRequest
from peermean.protocol.phases.mixing.phase import MAX_EARLY_QUERIES
from peermean.protocol.phases.mixing.streams import list_sources
from peermean.protocol.phases.mixing.subscriptions import MAX_REQUESTS_PER_STREAM
from peermean.testing.placement import place_cheaters
from tests.protocol.mixing_harness import (
    MixingNetwork,
    StalledSender,
    Withholder,
    add_bias,
    create_alliance,
    create_cheater,
)

MEMBER_COUNT = 30

OutOfBandSender = create_cheater(
    lambda mixing, peer, state: add_bias(mixing, state, -9000) if state.round_index else state
)
GarbageSender = create_cheater(
    lambda mixing, peer, state: MixingState(state.vertex, state.round_index, b"garbage")
)
SelectiveSender = create_cheater(lambda mixing, peer, state: state if peer % 2 else None)


def get_sources(network, vertex):
    return list_sources(network.members[0], network.graph, vertex)


@pytest.mark.parametrize(
    ("member_count", "absent"), [(9, ()), (MEMBER_COUNT, ()), (MEMBER_COUNT, (1, 2, 3, 4))]
)
def test_honest_run_is_exact_without_recomputation(member_count, absent):
    network = MixingNetwork(member_count, absent=absent).run_events()

    assert len(network.finish_ticks) == member_count - len(absent)
    assert network.list_wrong_members() == []
    assert network.list_recomputed_vertices() == []
    assert network.violations == []
    assert all(network.sent_bytes[index] == 0 for index in absent)


@pytest.mark.parametrize("crash_tick", [0, 6])
def test_one_neighbor_recomputes_a_crashed_member(crash_tick):
    network = MixingNetwork(MEMBER_COUNT)
    network.call_later(crash_tick, partial(network.crash_member, 5))
    network.run_events()

    assert network.list_wrong_members() == []
    assert network.list_recomputed_vertices() == [5]
    assert network.members[get_sources(network, 5)[1]].mixing.recomputed_vertices == [5]


def test_member_outside_the_dealers_serves_when_all_other_neighbors_crash():
    roster, _ = create_alliance(MEMBER_COUNT)
    survivor, *others = roster.neighbors[5]
    network = MixingNetwork(MEMBER_COUNT, absent=[survivor])
    for index in (5, *others):
        network.crash_member(index)
    network.run_events()

    assert network.list_wrong_members() == []
    assert 5 in network.members[survivor].mixing.recomputed_vertices
    assert network.members[survivor].mixing.result is None


def test_mixing_waits_for_a_vertex_without_sources_and_resumes():
    network = MixingNetwork(MEMBER_COUNT)
    for index in get_sources(network, 5):
        network.crash_member(index)
    network.run_events(60)

    assert network.finish_ticks == {}
    delays = {member.mixing.describe_delay() for member in network.list_honest_dealers()}
    assert "no source serves the mixing states of member-0005" in delays

    network.restart_member(network.roster.neighbors[5][3])
    assert network.run_events().list_wrong_members() == []


@pytest.mark.parametrize("cheater_class", [Withholder, StalledSender, OutOfBandSender, GarbageSender])
def test_only_the_cheater_is_recomputed(cheater_class):
    network = MixingNetwork(MEMBER_COUNT, mixing_classes={5: cheater_class}).run_events()

    assert network.list_wrong_members() == []
    assert network.list_recomputed_vertices() == [5]
    assert {sender for _, sender, _ in network.violations} <= {5}


@pytest.mark.parametrize(
    ("cheater_class", "session_count"),
    [(Withholder, SILENT_SESSION_COUNT), (StalledSender, STALLED_SESSION_COUNT)],
)
def test_neighbors_do_not_wait_twice_for_a_cheater(cheater_class, session_count):
    network = MixingNetwork(MEMBER_COUNT, mixing_classes={5: cheater_class}).run_events()
    neighbors = network.roster.neighbors[5]
    assert [network.memories[index].distrusted_members for index in neighbors] == [{5: session_count}] * 8

    network = MixingNetwork(MEMBER_COUNT, 1, mixing_classes={5: cheater_class}, memories=network.memories)
    network.run_events()
    assert network.list_wrong_members() == []
    assert all(5 not in network.members[index].mixing.streams[5].sources.values() for index in neighbors)


def test_overloaded_member_is_trusted_again_when_it_replies():
    class Overloaded(StalledSender):
        def handle_stall_query(self, sender, query):
            self.context.call_later(20, partial(super().handle_stall_query, sender, query))

    network = MixingNetwork(MEMBER_COUNT, mixing_classes={5: Overloaded}).run_events()

    assert network.list_recomputed_vertices() == [5]
    assert not any(memory.distrusted_members for memory in network.memories)


def test_paused_member_is_trusted_again_when_it_is_marked_down():
    network = MixingNetwork(MEMBER_COUNT)
    network.crash_member(5, detection_ticks=40)
    assert any(memory.distrusted_members for memory in network.run_events(39).memories)
    assert not any(memory.distrusted_members for memory in network.run_events().memories)


def test_distrust_is_renewed_only_for_a_neighbor_that_still_sends_nothing():
    network = MixingNetwork(MEMBER_COUNT, mixing_classes={5: create_cheater(lambda *_: None)})
    observer = network.roster.neighbors[5][0]
    honest = next(index for index in network.roster.neighbors[observer] if index != 5)
    network.memories[observer].distrusted_members.update({5: 1, honest: 1})
    network.run_events()

    assert network.memories[observer].distrusted_members == {5: SILENT_SESSION_COUNT, honest: 1}


def find_distant_input(network, vertex):
    """Return the member that recomputes `vertex`, and a neighbor of `vertex` that is not adjacent to it."""
    _, recomputer, *others = get_sources(network, vertex)
    return recomputer, next(index for index in others if index not in network.roster.neighbors[recomputer])


def test_recomputation_does_not_wait_for_a_source_that_the_vertex_had_bypassed():
    network = MixingNetwork(100)
    recomputer, failed = find_distant_input(network, 5)
    network.crash_member(failed, detection_ticks=5000)
    for neighbor in network.roster.neighbors[failed]:
        network.memories[neighbor].late_members.add(failed)
    network.call_later(6, partial(network.crash_member, 5, detection_ticks=0))
    network.run_events(7.1)

    assert network.members[recomputer].mixing.streams[failed].sources
    assert network.run_events().list_wrong_members() == []


def test_false_failure_report_does_not_exclude_a_source():
    network = MixingNetwork(100)
    recomputer, reported = find_distant_input(network, 5)
    network.memories[recomputer].failure_reports[5] = (reported,)
    network.crash_member(5)

    assert network.run_events().list_wrong_members() == []
    assert network.list_recomputed_vertices() == [5]
    assert reported in network.members[recomputer].mixing.streams[reported].sources.values()


def test_vertex_whose_opening_timed_out_is_recomputed_without_a_timeout():
    network = MixingNetwork(MEMBER_COUNT)
    network.crash_member(5, detection_ticks=5000)
    for neighbor in network.roster.neighbors[5]:
        network.memories[neighbor].late_openers.add(5)

    assert network.run_events(2).list_recomputed_vertices() == [5]
    assert network.run_events().list_wrong_members() == []


def test_a_request_does_not_start_a_recomputation():
    network = MixingNetwork(MEMBER_COUNT)
    network.memories[get_sources(network, 5)[-1]].distrusted_members[5] = 1
    network.run_events()

    assert network.list_wrong_members() == []
    assert network.list_recomputed_vertices() == []


@pytest.mark.parametrize("seed", range(12))
def test_cheaters_crashes_and_restarts_never_change_the_sum(seed):
    roster, _ = create_alliance(MEMBER_COUNT)
    strategies = [Withholder, StalledSender, OutOfBandSender, GarbageSender, SelectiveSender]
    cheaters = place_cheaters(roster.neighbors, None, seed)
    classes = {index: strategies[(seed + rank) % len(strategies)] for rank, index in enumerate(cheaters)}
    network = MixingNetwork(MEMBER_COUNT, seed, absent=[seed + 1], mixing_classes=classes)
    crashed, *restarted = network.random.sample(range(MEMBER_COUNT), 4)
    network.call_later(network.random.uniform(0, 20), partial(network.crash_member, crashed))
    for index in restarted:
        crash_tick = network.random.uniform(0, 40)
        network.call_later(crash_tick, partial(network.crash_member, index))
        network.call_later(crash_tick + network.random.uniform(0, 10), partial(network.restart_member, index))
    network.run_events()

    assert network.list_wrong_members() == []
    assert {sender for _, sender, _ in network.violations} <= set(cheaters)


def test_a_peer_gets_a_stream_a_bounded_number_of_times():
    network = MixingNetwork(MEMBER_COUNT).run_events()
    peer = network.roster.neighbors[0][0]
    network.inboxes[peer].clear()

    for nonce in [0, 0, *range(20)]:
        network.members[0].mixing.handle_stream_request(peer, StreamRequest(0, 0, nonce.to_bytes(8)))

    assert len(network.inboxes[peer]) == MAX_REQUESTS_PER_STREAM * network.manifest.schedule.round_count


def test_requests_outside_the_limits_are_violations():
    network = MixingNetwork(100).run_events(2)
    mixing, neighbor = network.members[0].mixing, network.roster.neighbors[0][0]
    distant = next(index for index in range(1, 100) if not network.graph.is_within_two_hops(index, 0))

    for sender, message in [
        (distant, StreamRequest(0, 0, bytes(8))),
        (neighbor, StreamRequest(distant, 0, bytes(8))),
        (neighbor, StreamRequest(-1, 0, bytes(8))),
        (neighbor, StreamRequest(0, 0, bytes(9))),
        (neighbor, StallQuery(0, MAX_ROUND_COUNT + 1)),
        (neighbor, MixingState(neighbor, MAX_ROUND_COUNT, b"")),
    ]:
        with pytest.raises(ProtocolViolationError):
            mixing.get_handlers()[type(message)](sender, message)


def test_oversized_state_from_the_chosen_source_is_a_violation():
    """It needs its own network, because a source is ignored after its first violation."""
    network = MixingNetwork(100).run_events(2)
    mixing, neighbor = network.members[0].mixing, network.roster.neighbors[0][0]
    state = MixingState(neighbor, mixing.streams[neighbor].next_round, bytes(1000))

    with pytest.raises(ProtocolViolationError):
        mixing.handle_state(neighbor, state)


def test_messages_before_the_manifest_are_bounded():
    network = MixingNetwork(100)
    mixing, neighbor = network.members[0].mixing, network.roster.neighbors[0][0]

    for message in [
        StreamRequest(0, 0, bytes(9)),
        MixingState(neighbor, MAX_ROUND_COUNT, b""),
        MixingState(neighbor, 0, bytes(1000)),
        MixingState(neighbor, 1, bytes(1000)),
    ]:
        with pytest.raises(ProtocolViolationError):
            mixing.get_handlers()[type(message)](neighbor, message)
    for round_index in range(2 * MAX_EARLY_QUERIES):
        mixing.handle_stall_query(neighbor, StallQuery(0, round_index))
    assert len(network.inboxes[neighbor]) == MAX_EARLY_QUERIES
