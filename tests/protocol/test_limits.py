"""Per-peer quotas and session limits: past a limit, work is refused or queued, and sessions stay exact."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from peermean.errors import LimitExceededError
from peermean.protocol.core.frames import Close, Poll, Resend, encode
from peermean.protocol.engine import instance_pool as session_pool
from peermean.protocol.instance.context import SessionContext
from peermean.protocol.instance.state_machine import MAX_RESENDS_PER_PEER
from peermean.protocol.sessions import registry
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBERS = range(9)


@pytest.fixture
def simulation():
    return Simulation(len(MEMBERS), seed=1)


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


def test_sessions_past_the_running_limit_are_queued(simulation, monkeypatch):
    monkeypatch.setattr(session_pool, "MAX_RUNNING_SESSIONS", 2)
    sessions = [FreightSession(simulation, number) for number in range(4)]
    for session in sessions:
        session.close()
    phases = [status.phase for status in simulation.nodes[0].engine.list_sessions()]
    assert phases == ["contribution", "contribution", "queued", "queued"]
    assert all(len(session.wait_for_result(MEMBERS).counted) == len(MEMBERS) for session in sessions)


def test_flood_queues_no_more_than_the_peer_quota(simulation, monkeypatch):
    quota_bytes = 100_000
    monkeypatch.setattr(session_pool, "MAX_QUEUED_BYTES_PER_PEER", quota_bytes)
    session = FreightSession(simulation)
    session.close()
    engine = simulation.nodes[0].engine
    for _ in range(5000):
        engine.receive_frames(1, [encode(Poll(bytes.fromhex(session.id)))])
    polls = []
    with monkeypatch.context() as patch:
        patch.setattr(SessionContext, "handle_poll", polls.append)
        while engine.run_job():
            pass
    assert 0 < len(polls) <= quota_bytes / session_pool.QUEUED_FRAME_OVERHEAD_BYTES
    assert len(session.wait_for_result(MEMBERS).counted) == len(MEMBERS)


def test_resend_requests_past_the_quota_are_ignored(simulation):
    session = FreightSession(simulation)
    session.close()
    node, sent_frames, answered_count = simulation.nodes[0], [], 0
    simulation.frame_listeners.append(lambda source, destination, frame: sent_frames.append(frame))
    request = encode(Resend(bytes.fromhex(session.id)))
    for _ in range(3 * MAX_RESENDS_PER_PEER):
        sent_frames.clear()
        node.execute(node.host, lambda: node.engine.receive_frames(1, [request]))
        answered_count += bool(sent_frames)
    assert answered_count == MAX_RESENDS_PER_PEER


def test_exception_in_a_handler_drops_no_other_frame(simulation, monkeypatch):
    session = FreightSession(simulation)
    session.close()
    engine, handle_poll = simulation.nodes[0].engine, Mock(side_effect=[RuntimeError, None])
    monkeypatch.setattr(session_pool.SessionPool, "handle_unexpected_frame", Mock(side_effect=RuntimeError))
    monkeypatch.setattr(SessionContext, "handle_poll", handle_poll)
    poll = encode(Poll(bytes.fromhex(session.id)))
    with pytest.raises(RuntimeError):
        engine.receive_frames(1, [encode(Close(bytes(32), b"")), poll, poll])
    with pytest.raises(RuntimeError):
        engine.run_job()
    assert engine.run_job()
    assert handle_poll.call_count == 2
