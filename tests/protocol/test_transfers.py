"""Announcements, outcomes and histories cross a slow link once, and delay no session."""

import tracemalloc
from collections import Counter

import pytest

from peermean.protocol.core.frames import (
    AnnouncementRequest,
    ChunkAcknowledgement,
    Finished,
    ForkRequest,
    HistoryOffer,
    HistoryRecordRequest,
    HistoryReply,
    HistoryRequest,
    Inventory,
    OutcomeRequest,
    Probe,
    ReplyChunk,
    encode,
)
from peermean.protocol.delivery import downloader, uploader
from peermean.protocol.delivery.uploader import INITIAL_CHUNK_BYTES, MIN_CHUNK_BYTES
from peermean.protocol.sessions.history import HistoryRank, HistoryRecord, compute_topic_digest
from peermean.statistics.spec import encode_spec
from peermean.testing.resources import Resources
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import DAMAGED_VALUE
from tests.protocol.chain_support import assert_all_counted
from tests.protocol.frame_support import decode_frame
from tests.protocol.transfer_support import (
    MEMBERS,
    OFFICE_UPLINK,
    assert_status_spreads,
    create_simulation,
    create_spec,
    inject_frames,
)

HISTORY = HistoryRecord(HistoryRank(1, 0, b"s" * 32), bytes(1_000_000))


def count_received_bytes(simulation):
    counts = Counter()
    simulation.frame_listeners.append(lambda _, member, frame: counts.update({member: len(frame)}))
    return counts


def record_frames(simulation, kind):
    frames = []

    def add_frame(source, destination, data):
        if isinstance(frame := decode_frame(data), kind):
            frames.append((source, destination, frame))

    simulation.frame_listeners.append(add_frame)
    return frames


def cancel_session(simulation, session_id):
    node = simulation.nodes[0]
    node.execute(node.host, lambda: node.engine.owner.cancel_session(session_id))


def create_missed_outcomes(simulation, count, **fields):
    """Return sessions that member 8 knows, and that have ended while it is down."""
    session_ids = [simulation.announce(create_spec(number, **fields)) for number in range(count)]
    assert_status_spreads(simulation, session_ids[-1], "open")
    simulation.run_for(1)
    simulation.crash(8)
    for session_id in session_ids:
        cancel_session(simulation, session_id)
        assert_status_spreads(simulation, session_id, "refused", range(8))
    simulation.run_for(5)
    return session_ids


@pytest.mark.parametrize(("session_count", "lane_count"), [(40, 2000), (1, 50_000)])
def test_announcements_cross_an_office_uplink_once_and_exclude_nobody(session_count, lane_count):
    simulation = create_simulation(resources=OFFICE_UPLINK)
    sessions = [FreightSession(simulation, number, dense=True, organizer=1) for number in range(3)]
    specs = [create_spec(number, lane_count) for number in range(session_count)]
    chunks = record_frames(simulation, ReplyChunk)
    session_ids = list(map(simulation.announce, specs))
    for session in sessions:
        simulation.run_for(0.5)
        session.close()
        assert_all_counted([session], MEMBERS)
    assert simulation.get_status(8, session_ids[-1]) is None  # The sessions ran during the transfer.
    assert_status_spreads(simulation, session_ids[-1], "open")
    simulation.run_for(20)
    assert sum(len(chunk.data) for *_, chunk in chunks) < 1.1 * 8 * sum(
        len(encode_spec(spec)) for spec in specs
    )


def test_returning_member_receives_each_outcome_once():
    simulation = create_simulation(resources=OFFICE_UPLINK)
    session_ids, counts = (
        create_missed_outcomes(simulation, 4, lane_count=30_000),
        count_received_bytes(simulation),
    )
    simulation.restart(8)
    simulation.run_for(30)
    assert counts[8] < 1.2 * sum(
        len(simulation.nodes[8].engine.owner.get_outcome(key)) for key in session_ids
    )


def test_outcome_above_the_frame_limit_is_fetched_despite_a_link_loss():
    simulation = create_simulation()
    (session_id,) = create_missed_outcomes(simulation, 1, lane_count=29_000, name="路" * 195)
    chunks = record_frames(simulation, ReplyChunk)
    simulation.restart(8)
    simulation.run_until(lambda: chunks and chunks[-1][2].offset > 1_000_000)
    simulation.reset_link(chunks[-1][0], 8)
    assert_status_spreads(simulation, session_id, "refused", timeout_seconds=10)
    assert len(simulation.nodes[8].engine.owner.get_outcome(session_id)) > 2**24


def test_sources_that_send_chunks_forever_delay_the_outcomes_for_a_bounded_time():
    simulation, cheaters = create_simulation(), (2, 3)
    session_ids = create_missed_outcomes(simulation, 30, lane_count=1000)
    requests, offsets = record_frames(simulation, OutcomeRequest), Counter()
    for cheater in cheaters:
        simulation.crash(cheater)
    transmit = simulation.transmit
    simulation.transmit = lambda source, member, data: (
        simulation.frame_listeners[-1](source, member, data)
        if member in cheaters
        else transmit(source, member, data)
    )
    simulation.restart(8)
    for cheater in cheaters:
        inject_frames(simulation, cheater, 8, *(Finished(bytes.fromhex(key)) for key in session_ids))
    started_at_seconds = simulation.now_seconds
    while not all(simulation.get_status(8, key) == "refused" for key in session_ids):
        assert simulation.now_seconds - started_at_seconds < 50
        for _, cheater, request in [item for item in requests if item[1] in cheaters]:
            chunk = ReplyChunk(request, 2**27, offsets[cheater, request], bytes(MIN_CHUNK_BYTES))
            offsets[cheater, request] += MIN_CHUNK_BYTES
            inject_frames(simulation, cheater, 8, chunk)
        simulation.run_for(0.1)
    assert simulation.now_seconds - started_at_seconds > downloader.SOLE_SOURCE_SECONDS


@pytest.mark.parametrize("is_neighbor", [True, False])
def test_flood_of_requests_holds_and_queues_little(is_neighbor):
    simulation = create_simulation(12)
    session_id = simulation.announce(create_spec(0, 30_000))
    peer = next(item for item in range(1, 12) if (item in simulation.roster.neighbors[0]) == is_neighbor)
    simulation.run_for(10)
    simulation.pause(peer)
    counts = count_received_bytes(simulation)
    requests = [ForkRequest(bytes.fromhex(session_id))] * 200
    requests += [AnnouncementRequest(0, 0, count) for count in range(1, 200)]
    tracemalloc.start()
    inject_frames(simulation, peer, 0, *requests)
    simulation.run_for(1)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < 10_000_000
    assert INITIAL_CHUNK_BYTES < counts[peer] < 2_000_000


def test_replies_to_other_members_than_neighbors_have_a_common_limit(monkeypatch):
    monkeypatch.setattr(uploader, "MAX_NON_NEIGHBOR_BYTES", 50_000)
    simulation = create_simulation(12)
    request = ForkRequest(bytes.fromhex(simulation.announce(create_spec(0, 2000))))
    simulation.run_for(1)
    chunks = record_frames(simulation, ReplyChunk)
    for peer in sorted(set(range(1, 12)) - set(simulation.roster.neighbors[0])):
        simulation.pause(peer)
        inject_frames(simulation, peer, 0, request)
    simulation.run_for(1)
    assert [bool(chunk.data) for *_, chunk in chunks] == [True, False, False]


def test_peer_that_declines_each_reply_is_throttled():
    simulation = create_simulation()
    simulation.announce(spec := create_spec(0, 50_000))
    simulation.run_for(5)
    chunks, requests = (
        record_frames(simulation, ReplyChunk),
        [AnnouncementRequest(0, 0, n) for n in range(1, 200)],
    )
    inject_frames(simulation, 1, 0, *requests)  # Member 1 declines what it has not requested itself.
    simulation.run_for(2)
    assert 2 < len(chunks) * len(encode_spec(spec)) / uploader.BUILT_BYTES_PER_SECOND < 3.5


def test_repeated_inventories_queue_each_close_once():
    simulation = create_simulation()
    session_id = simulation.announce(create_spec(0))
    simulation.run_for(1)
    for member in MEMBERS[1:]:
        simulation.pause(member)
    simulation.close(session_id)
    simulation.run_for(1)
    counts = count_received_bytes(simulation)
    inject_frames(simulation, 1, 0, *[Inventory({}, (bytes.fromhex(session_id),) * 500, (), (0,), ())] * 20)
    simulation.run_for(0.1)
    assert 0 < counts[1] < 1000


@pytest.mark.parametrize(
    "frame",
    [
        ForkRequest(bytes(uploader.MAX_REQUEST_BYTES)),
        ReplyChunk(ForkRequest(b""), 1, 1, b"x"),
        ReplyChunk(ForkRequest(b""), 2, 0, b"x"),
        ReplyChunk(ForkRequest(b""), downloader.MAX_REPLY_BYTES + 1, 0, bytes(MIN_CHUNK_BYTES)),
        ReplyChunk(ForkRequest(b"requested"), len(encode(Probe(b""))), 0, encode(Probe(b""))),
    ],
    ids=["request size", "offset", "chunk size", "reply size", "reply type"],
)
def test_invalid_transfer_frame_is_a_violation(frame):
    simulation = create_simulation()
    engine = simulation.nodes[0].engine
    engine.lifecycle.downloader.send_request(1, ForkRequest(b"requested"))
    inject_frames(simulation, 1, 0, frame)
    assert engine.counters["protocol_violations"] == 1


def test_largest_incomplete_reply_is_dropped_at_the_buffer_limit(monkeypatch):
    monkeypatch.setattr(downloader, "MAX_BUFFERED_BYTES", 3 * MIN_CHUNK_BYTES)
    simulation = create_simulation()
    acknowledgements = record_frames(simulation, ChunkAcknowledgement)
    for peer in (1, 2):
        simulation.nodes[0].engine.lifecycle.downloader.send_request(peer, ForkRequest(bytes([peer])))
    for peer, index in [(1, 0), (1, 1), (1, 2), (2, 0), (1, 3), (2, 1)]:
        chunk = ReplyChunk(ForkRequest(bytes([peer])), 2**20, index * MIN_CHUNK_BYTES, bytes(MIN_CHUNK_BYTES))
        inject_frames(simulation, peer, 0, chunk)
    assert [frame.received_size for *_, frame in acknowledgements[-2:]] == [None, 2 * MIN_CHUNK_BYTES]


def create_history_simulation(**options):
    simulation = create_simulation(**options)
    for node in simulation.nodes[:8]:
        node.engine.lifecycle.histories.add_history("freight", HISTORY)
    return simulation, simulation.nodes[8].engine.lifecycle.histories


def test_history_is_received_once_however_often_it_is_requested():
    simulation, histories = create_history_simulation(resources=Resources(uplink_bits_per_second=2e6))
    counts = count_received_bytes(simulation)
    for _ in range(20):
        simulation.nodes[8].engine.lifecycle.history_exchange.request_history("freight", b"")
        simulation.run_for(0.5)
    assert histories.read_history("freight", histories.get_latest_id("freight")) == HISTORY
    assert counts[8] < 1.2 * len(HISTORY.summary)


def test_history_needs_three_equal_offers_and_their_digest():
    simulation, histories = create_history_simulation()
    request = HistoryRequest(compute_topic_digest("freight"), b"")
    record_request = HistoryRecordRequest(request.topic_digest, HISTORY.rank.session_id)
    forged_reply = HistoryReply(record_request, encode(HistoryRecord(HISTORY.rank, b"forged")))
    requests = record_frames(simulation, HistoryRecordRequest)
    simulation.nodes[8].engine.lifecycle.history_exchange.request_history("freight", b"")
    for cheater in (1, 2):
        inject_frames(simulation, cheater, 8, HistoryOffer(request, HISTORY.rank.session_id, bytes(32)))
    inject_frames(simulation, 1, 8, HistoryOffer(request, bytes(33), b""))
    assert not requests
    simulation.run_until(lambda: requests, step_seconds=0.001)
    inject_frames(simulation, requests[0][1], 8, forged_reply)
    simulation.crash(requests[0][1])
    simulation.run_for(5)
    assert simulation.nodes[8].engine.counters["protocol_violations"] == 2
    assert histories.read_history("freight", HISTORY.rank.session_id) == HISTORY


def test_damaged_pointer_to_the_newest_history_is_restored():
    simulation, histories = create_history_simulation()
    histories.add_history("freight", HISTORY)
    simulation.run_for(1)
    simulation.crash(8)
    disk = simulation.nodes[8].disk
    disk[next(key for key in disk if key.endswith("/latest"))] = DAMAGED_VALUE
    simulation.restart(8)
    simulation.run_for(5)
    assert simulation.nodes[8].engine.lifecycle.histories.get_latest_id("freight") == HISTORY.rank.session_id


def measure_catch_up(session_count, lane_count):
    """Return the seconds that a member needs for missed announcements, at a round trip of 200 ms."""
    simulation = create_simulation()
    simulation.crash(8)
    session_ids = [simulation.announce(create_spec(number, lane_count)) for number in range(session_count)]
    assert_status_spreads(simulation, session_ids[-1], "open", range(8))
    simulation.max_delay_seconds = 0.1 / 0.6
    simulation.random.random = lambda: 0.5  # Every frame takes the mean delay.
    simulation.restart(8)
    start_seconds = simulation.now_seconds
    assert_status_spreads(simulation, session_ids[-1], "open")
    return simulation.now_seconds - start_seconds


def test_chunks_grow_to_fill_a_long_round_trip(monkeypatch):
    duration_seconds = measure_catch_up(10, 10_000)
    monkeypatch.setattr("peermean.protocol.delivery.uploader.MAX_CHUNK_BYTES", INITIAL_CHUNK_BYTES)
    assert duration_seconds < 0.6 * measure_catch_up(10, 10_000)


def test_many_missed_announcements_arrive_within_seconds():
    assert measure_catch_up(60, 2000) < 5


def test_slow_download_of_a_large_announcement_is_not_restarted():
    simulation = create_simulation()
    simulation.crash(8)
    session_id = simulation.announce(create_spec(0, 50_000))
    assert_status_spreads(simulation, session_id, "open", range(8))
    simulation.max_delay_seconds, first_chunk_sources = 3, []

    def record_first_chunk(source, _destination, data):
        frame = decode_frame(data)
        if isinstance(frame, ReplyChunk) and frame.data and frame.offset == 0:
            first_chunk_sources.append(source)

    simulation.frame_listeners.append(record_first_chunk)
    simulation.restart(8)
    channels, sizes = simulation.nodes[8].engine.lifecycle.downloader._channels, []

    def has_announcement():
        if simulation.get_status(8, session_id):
            return True
        downloads = [item for channel in channels.values() for item in channel.downloads.values()]
        sizes.append(max((len(item.data) for item in downloads), default=0))
        return False

    simulation.run_until(lambda: first_chunk_sources)
    start_seconds = simulation.now_seconds
    simulation.run_until(has_announcement, 600)
    assert simulation.now_seconds - start_seconds > downloader.SOLE_SOURCE_SECONDS
    assert sizes == sorted(sizes)
