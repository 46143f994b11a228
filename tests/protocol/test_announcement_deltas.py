"""An announcement travels as its difference from the topic's previous one, or whole if that is missing."""

from unittest import mock

import pytest
import zstandard

from peermean.protocol.core.frames import AnnouncementDelta, AnnouncementReply, AnnouncementRequest
from peermean.protocol.delivery.uploader import BUILD_BURST_SECONDS, BUILT_BYTES_PER_SECOND
from peermean.protocol.sessions.announcement_deltas import MAX_ANNOUNCEMENT_BYTES, AnnouncementDeltas
from peermean.statistics.spec import encode_spec
from peermean.testing.scenario import FreightSession
from tests.protocol.frame_support import decode_frame
from tests.protocol.transfer_support import (
    MEMBERS,
    assert_status_spreads,
    create_simulation,
    create_spec,
    inject_frames,
)

MEMBER = 8


def finish_first_period(simulation):
    session = FreightSession(simulation, 0, lane_count=400, market_seed=1, mode="protected")
    session.close()
    simulation.wait_until_final(session.id, MEMBERS)
    return session


def record_replies(simulation):
    replies = []

    def add_reply(source, destination, data):
        if isinstance(frame := decode_frame(data), AnnouncementReply):
            replies.append((destination, frame.announcements, len(data)))

    simulation.frame_listeners.append(add_reply)
    return replies


@pytest.mark.parametrize("lacks_base", [False, True])
def test_next_period_takes_a_few_hundred_bytes_unless_the_base_is_missing(monkeypatch, lacks_base):
    simulation = create_simulation()
    finish_first_period(simulation)
    read_base, registry = AnnouncementDeltas._read_base, simulation.nodes[MEMBER].engine.lifecycle.registry
    if lacks_base:
        monkeypatch.setattr(
            AnnouncementDeltas,
            "_read_base",
            lambda self, base_id: None if self._registry is registry else read_base(self, base_id),
        )
    replies = record_replies(simulation)
    session = FreightSession(simulation, 1, lane_count=400, submitters=[], market_seed=1, mode="protected")
    assert_status_spreads(simulation, session.id, "open", timeout_seconds=1)
    whole_receivers = {member for member, items, _ in replies if any(type(item) is bytes for item in items)}
    assert whole_receivers == ({MEMBER} if lacks_base else set())
    assert 0 < max(size for member, _, size in replies if member != MEMBER) < 400
    assert len(encode_spec(session.spec)) > 5000


def test_invalid_deltas_are_violations():
    simulation = create_simulation()
    base_id = bytes.fromhex(finish_first_period(simulation).id)
    deltas = [
        AnnouncementDelta(0, 1, base_id, b"no frame"),
        AnnouncementDelta(0, 1, base_id, zstandard.compress(b"no announcement")),
        AnnouncementDelta(0, 1, base_id, zstandard.compress(bytes(MAX_ANNOUNCEMENT_BYTES + 1))),
        AnnouncementDelta(0, 1, base_id[1:], b""),
        AnnouncementDelta(MEMBER, 0, bytes(32), b""),
    ]
    engine = simulation.nodes[MEMBER].engine
    inject_frames(simulation, 1, MEMBER, *(AnnouncementReply((delta,)) for delta in deltas))
    assert engine.counters["protocol_violations"] == len(deltas)
    assert engine.lifecycle.registry.announcement_counts == {0: 1}


def test_deltas_count_toward_the_quota_of_their_requester_with_their_plain_size():
    simulation, session_count = create_simulation(), 20
    finish_first_period(simulation)
    for period in range(1, session_count + 1):
        session = FreightSession(
            simulation, period, lane_count=400, submitters=[], market_seed=1, mode="protected"
        )
    simulation.run_for(3)
    replies = record_replies(simulation)
    for _ in range(400):
        inject_frames(simulation, 1, MEMBER, AnnouncementRequest(0, 1, None))
    simulation.run_for(0.1)
    plain_size = session_count * len(encode_spec(session.spec))
    assert {len(items) for _, items, _ in replies} == {session_count}
    assert len(replies) * plain_size < BUILD_BURST_SECONDS * BUILT_BYTES_PER_SECOND


def test_oversized_base_is_read_only_once():
    simulation, spec = create_simulation(), create_spec(0, 6000)
    assert len(encode_spec(spec)) > MAX_ANNOUNCEMENT_BYTES
    assert_status_spreads(simulation, session_id := simulation.announce(spec), "open")
    registry = simulation.nodes[MEMBER].engine.lifecycle.registry
    reply = AnnouncementReply((AnnouncementDelta(0, 1, bytes.fromhex(session_id), b""),))
    with mock.patch.object(registry, "read_announcement", wraps=registry.read_announcement) as read:
        inject_frames(simulation, 1, MEMBER, *[reply] * 10)
    assert read.call_count == 1
