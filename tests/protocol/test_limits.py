"""Per-peer quotas and session limits: past a limit, work is refused or queued, and sessions stay exact."""

from unittest.mock import Mock, call

import pytest
from msgspec.structs import replace

from peermean.decoding import ProtocolViolationError
from peermean.errors import LimitExceededError
from peermean.protocol.core.frames import Poll, Resend, encode
from peermean.protocol.core.timeouts import MIN_ROUND_TRIP_SECONDS
from peermean.protocol.instance import router
from peermean.protocol.instance.context import InstanceContext
from peermean.protocol.instance.endpoint import MAX_RESENDS_PER_PEER
from peermean.protocol.sessions import registry
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBERS = range(9)


@pytest.fixture
def simulation():
    return Simulation(len(MEMBERS), seed=1)


def get_head_id(simulation):
    return simulation.nodes[0].engine.chain.head.context.consensus_id


def test_announcement_past_the_limit_is_refused_until_a_session_ends(simulation, monkeypatch):
    monkeypatch.setattr(registry, "MAX_UNFINISHED_SESSIONS", 2)
    first, _ = FreightSession(simulation, 0), FreightSession(simulation, 1)
    with pytest.raises(LimitExceededError, match="unfinished sessions"):
        simulation.announce(replace(first.spec, period="refused"))
    assert simulation.announce(first.spec) == first.id
    first.close()
    first.wait_for_result(MEMBERS)
    third = FreightSession(simulation, 2)
    third.close()
    assert len(third.wait_for_result(MEMBERS).counted) == len(MEMBERS)


def test_flood_queues_no_more_than_the_peer_quota(simulation, monkeypatch):
    quota_bytes = 100_000
    monkeypatch.setattr(router, "MAX_QUEUED_BYTES_PER_PEER", quota_bytes)
    session = FreightSession(simulation)
    session.close()
    engine = simulation.nodes[0].engine
    for _ in range(5000):
        engine.receive_frames(1, [encode(Poll(get_head_id(simulation)))])
    polls = []
    with monkeypatch.context() as patch:
        patch.setattr(InstanceContext, "handle_poll", polls.append)
        while engine.run_job():
            pass
    assert 0 < len(polls) <= quota_bytes / router.QUEUED_FRAME_OVERHEAD_BYTES
    assert len(session.wait_for_result(MEMBERS).counted) == len(MEMBERS)


def test_sender_of_many_invalid_frames_is_delayed_and_loses_none(simulation, monkeypatch):
    FreightSession(simulation).close()
    node, free_count = simulation.nodes[0], router.MAX_FREE_VIOLATIONS
    handle_poll = Mock(side_effect=ProtocolViolationError("invalid poll"))
    monkeypatch.setattr(InstanceContext, "handle_poll", handle_poll)
    polls = [encode(Poll(get_head_id(simulation)))] * (free_count + 3)
    node.execute(node.host, lambda: node.engine.receive_frames(1, polls))
    assert handle_poll.call_count == free_count + 1
    node.execute(node.host, lambda: node.engine.receive_frames(2, polls[:1]))
    assert handle_poll.call_args.args == (2,)
    simulation.run_for(1.5 * MIN_ROUND_TRIP_SECONDS)
    assert handle_poll.call_args_list.count(call(1)) == free_count + 2
    simulation.run_for(MIN_ROUND_TRIP_SECONDS)
    assert handle_poll.call_args_list.count(call(1)) == free_count + 3


def test_resend_requests_past_the_quota_are_ignored(simulation):
    session = FreightSession(simulation)
    session.close()
    head = simulation.nodes[0].engine.chain.head
    simulation.run_until(lambda: head.agreement.proposed_views, step_seconds=0.0005)  # It forwards that.
    node, sent_frames, answered_count = simulation.nodes[0], [], 0
    simulation.frame_listeners.append(lambda source, destination, frame: sent_frames.append(frame))
    request = encode(Resend(get_head_id(simulation)))
    for _ in range(3 * MAX_RESENDS_PER_PEER):
        sent_frames.clear()
        node.execute(node.host, lambda: node.engine.receive_frames(1, [request]))
        answered_count += bool(sent_frames)
    assert answered_count == MAX_RESENDS_PER_PEER


def test_exception_in_a_handler_drops_no_other_frame(simulation, monkeypatch):
    session = FreightSession(simulation)
    session.close()
    engine, handle_poll = simulation.nodes[0].engine, Mock(side_effect=[RuntimeError, None])
    monkeypatch.setattr(router.FrameRouter, "_record_dropped_frame", Mock(side_effect=RuntimeError))
    monkeypatch.setattr(InstanceContext, "handle_poll", handle_poll)
    poll = encode(Poll(get_head_id(simulation)))
    with pytest.raises(RuntimeError):
        engine.receive_frames(1, [encode(Poll(bytes(32))), poll, poll])
    with pytest.raises(RuntimeError):
        engine.run_job()
    assert engine.run_job()
    assert handle_poll.call_count == 2
