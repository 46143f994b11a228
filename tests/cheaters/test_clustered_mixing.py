"""Mixing among cluster heads and group sums, which are for long vectors, forced on short ones."""

from collections import Counter
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.protocol.core.quorum import get_leader
from peermean.protocol.core.slots import compute_rotation_seed
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.manifest import mixing_schedule
from peermean.protocol.manifest.mixing_graph import PROMPT_VIEW_COUNT, build_mixing_graph
from peermean.protocol.phases.audit import auditor
from peermean.protocol.phases.audit.group_sums import Aggregator, get_group_size
from peermean.protocol.phases.audit.messages import Candidate, DirectSumRequest, GroupSum, GroupSumRequest
from peermean.protocol.phases.mixing.messages import FailureHint, MixingState, StallQuery
from peermean.protocol.phases.opening.value_fetcher import ValueReply
from peermean.testing.cheaters import slow, trials
from peermean.testing.cheaters._vectors import add_offset
from tests.cheaters.support import record_messages, run_exact_session

MEMBER_COUNT = 48
ROSTER = trials.get_roster(MEMBER_COUNT)
AUDITOR = trials.get_first_leader(ROSTER, "audit")
_GRAPH = build_mixing_graph(ROSTER, np.ones(MEMBER_COUNT, np.bool_), bytes(32), is_clustered=True)
HEAD = max(set(range(1, MEMBER_COUNT)) - {AUDITOR}, key=lambda member: len(_GRAPH.list_cluster(member)))


@pytest.fixture(autouse=True)
def lower_thresholds(monkeypatch):
    monkeypatch.setattr(mixing_schedule, "MIN_CLUSTERED_LENGTH", 1)
    monkeypatch.setattr(mixing_schedule, "MIN_CLUSTERED_DEALER_COUNT", 1)
    monkeypatch.setattr(auditor, "MAX_DIRECT_ELEMENT_COUNT", 0)


def list_engines(trial):
    return [trial.simulation.nodes[member].engine for member in trial.list_honest_members()]


@pytest.mark.parametrize("absent_share", [0, 0.25])
def test_overlay_counts_each_dealer_once_and_keeps_its_heads(absent_share):
    roster = trials.get_roster(300)
    dealer_mask = np.random.default_rng(0).random(300) >= absent_share
    graph, next_graph = (build_mixing_graph(roster, dealer_mask, bytes([seed]) * 32, True) for seed in (1, 2))
    heads = np.flatnonzero(graph.vertex_mask).tolist()

    members = [member for head in heads for member in graph.list_cluster(head)]
    assert sorted(members) == np.flatnonzero(dealer_mask).tolist()
    for head in heads:
        assert set(graph.list_cluster(head)) <= {head, *roster.neighbors[head]}
        assert all(head in graph.neighbors[other] for other in graph.neighbors[head])
        assert set(roster.get_distances(head)[list(graph.neighbors[head])]) <= {1, 2}
    assert np.count_nonzero(graph.vertex_mask & ~next_graph.vertex_mask) <= 2 * PROMPT_VIEW_COUNT


def test_avoided_members_are_no_heads_and_the_schedule_names_them():
    roster, dealer_mask = trials.get_roster(300), np.ones(300, np.bool_)
    heads = np.flatnonzero(build_mixing_graph(roster, dealer_mask, b"", True).vertex_mask).tolist()
    schedule = mixing_schedule.plan_schedule(roster, dealer_mask, b"", 1, heads)
    graph = build_mixing_graph(roster, dealer_mask, b"", True, schedule.avoided_members)

    assert np.count_nonzero(graph.vertex_mask[heads]) <= PROMPT_VIEW_COUNT
    assert all(head in (member, *roster.neighbors[member]) for member, head in enumerate(graph.heads))
    assert graph.vertex_mask[graph.heads].all()
    assert mixing_schedule.verify_schedule(roster, dealer_mask, schedule)
    assert not mixing_schedule.verify_schedule(roster, dealer_mask, replace(schedule, avoided_members=()))


def test_only_heads_send_states():
    trial = trials.Trial(MEMBER_COUNT, {}, seed=0)
    states = record_messages(trial, MixingState)

    assert not run_exact_session(trial).has_direct_sum
    heads = np.flatnonzero(trial.get_instance().mixing.graph.vertex_mask).tolist()
    assert sorted({source for source, _, _ in states}) == heads
    assert len(heads) < MEMBER_COUNT / 2


def test_cluster_of_a_silent_head_is_fetched_and_recomputed():
    trial = trials.Trial(MEMBER_COUNT, {HEAD: "withhold"}, seed=0)
    replies = record_messages(trial, ValueReply)

    assert not run_exact_session(trial).has_direct_sum
    cluster = trial.get_instance().mixing.graph.list_cluster(HEAD)
    assert len(cluster) > 1
    assert set(cluster) <= {reply.vertex for _, _, reply in replies}


def test_hints_spare_the_adjacent_heads_a_timeout():
    trial = trials.Trial(MEMBER_COUNT, {HEAD: "withhold"}, seed=0)
    run_exact_session(trial)
    for member in set(range(MEMBER_COUNT)) - set(ROSTER.neighbors[HEAD]):
        trial.simulation.nodes[member].engine.services.memory.distrusted_members.clear()
    messages = record_messages(trial, StallQuery | FailureHint)
    run_exact_session(trial)

    assert {type(message) for _, _, message in messages if message.vertex == HEAD} == {FailureHint}


@pytest.mark.parametrize("strategy", ["drift", "equivocate"])
def test_lying_head_causes_group_sums_and_is_distrusted(strategy):
    trial = trials.Trial(MEMBER_COUNT, {HEAD: strategy}, seed=0)
    messages = record_messages(trial, ValueReply | DirectSumRequest)

    assert run_exact_session(trial).has_direct_sum
    assert all(isinstance(message, ValueReply) for _, _, message in messages)
    values = {(destination, reply.vertex) for _, destination, reply in messages}
    assert max(Counter(destination for destination, _ in values).values()) <= get_group_size(ROSTER)
    assert all(list(engine.services.memory.distrusted_members) == [HEAD] for engine in list_engines(trial))
    assert not run_exact_session(trial).has_direct_sum


@pytest.mark.parametrize(("lie_count", "attempt_count"), [(1, 3), (3, 3), (1000, 4)])
def test_only_wrong_group_sums_are_requested_again(monkeypatch, lie_count, attempt_count):
    send_sum, senders = Aggregator.send_sum, []

    def send_wrong_sum(aggregator, member, total):
        senders.append(aggregator)
        send_sum(aggregator, member, add_offset(total) if len(senders) <= lie_count else total)

    monkeypatch.setattr(Aggregator, "send_sum", send_wrong_sum)
    trial = trials.Trial(MEMBER_COUNT, {HEAD: "drift"}, seed=0)
    messages = record_messages(trial, Candidate | GroupSum)
    run_exact_session(trial)

    candidates = [message for _, _, message in messages if isinstance(message, Candidate)]
    assert {message.attempt for message in candidates if message.view == 0} == set(range(attempt_count))
    group_count = -(-MEMBER_COUNT // get_group_size(ROSTER))
    assert len(senders) == group_count + (min(lie_count, group_count) if lie_count > 1 else 0)


def test_sum_is_certified_and_spreads_without_the_flood_of_the_candidate(monkeypatch):
    publish_message = auditor.Auditor.publish_message

    def publish_without_candidate(step, message):
        if isinstance(message, Candidate):
            monkeypatch.setattr(step.context, "broadcast", partial(skip_candidate, step.context.broadcast))
        publish_message(step, message)

    def skip_candidate(broadcast, message, origin):
        if not isinstance(message, Candidate):
            broadcast(message, origin)

    monkeypatch.setattr(auditor.Auditor, "publish_message", publish_without_candidate)
    trial = trials.Trial(MEMBER_COUNT, {}, seed=0)
    candidates = record_messages(trial, Candidate)
    run_exact_session(trial)

    assert candidates == []
    assert trial.get_instance().certified_sum.certificate.view == 0


def test_silent_aggregators_are_replaced(monkeypatch):
    monkeypatch.setattr(Aggregator, "send_sum", lambda *_: None)
    trial = trials.Trial(MEMBER_COUNT, {HEAD: "drift"}, seed=0)
    requests = record_messages(trial, DirectSumRequest)

    assert run_exact_session(trial).has_direct_sum
    assert requests == []


def test_invalid_group_sum_requests_are_violations():
    trial = trials.Trial(MEMBER_COUNT, {}, seed=0)
    run_exact_session(trial)
    instance, bitmap = trial.get_instance(), bytes(MEMBER_COUNT // 8)
    aggregator = Aggregator(instance.context, instance.manifest, None)

    for sender, request in [
        (trials.get_first_leader(ROSTER, "audit", 20), GroupSumRequest((1,), bitmap)),
        (AUDITOR, GroupSumRequest(tuple(range(MEMBER_COUNT)), bitmap)),
        (AUDITOR, GroupSumRequest((MEMBER_COUNT,), bitmap)),
        (AUDITOR, GroupSumRequest((1,), b"")),
    ]:
        with pytest.raises(ProtocolViolationError):
            aggregator.handle_request(sender, request)


def test_slow_head_is_recomputed_and_then_avoided_by_a_coordinator_that_never_waited_for_it(monkeypatch):
    monkeypatch.setattr(slow, "TIMEOUT_TICKS", {})
    coordinator = get_leader(ROSTER, compute_rotation_seed(ROSTER, 1), "manifest", 0)
    cheater = next(
        head
        for head in np.flatnonzero(_GRAPH.vertex_mask).tolist()
        if head not in (0, AUDITOR, coordinator, *_GRAPH.neighbors[coordinator])
    )
    trial = trials.Trial(MEMBER_COUNT, {cheater: "slow"}, seed=0)

    run_exact_session(trial)
    assert trial.get_instance().mixing.graph.vertex_mask[cheater]
    run_exact_session(trial)

    manifest = trial.get_instance().manifest
    assert (manifest.coordinator, manifest.schedule.avoided_members) == (coordinator, (cheater,))


def test_member_whose_report_is_missing_is_no_head():
    trial = trials.Trial(MEMBER_COUNT, {HEAD: "slow"}, seed=0)

    assert HEAD in run_exact_session(trial).counted
    assert trial.get_instance().manifest.schedule.avoided_members == (HEAD,)
