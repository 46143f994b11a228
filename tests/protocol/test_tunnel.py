"""Frames between two outbound-only members, and frames that exceed a link's limit."""

import random
from functools import partial

import pytest
from msgspec.structs import replace

from peermean.membership.roster import Roster
from peermean.protocol.components.component import Component
from peermean.protocol.components.runtime import Runtime
from peermean.protocol.core.frames import BaseFrame, encode
from peermean.protocol.delivery import fragments, tunnel
from peermean.protocol.delivery.fragments import MAX_ASSEMBLED_BYTES, Fragment
from peermean.protocol.delivery.tunnel import Tunneled
from peermean.testing.resources import Resources
from peermean.testing.simulator import Simulation

SOURCE, DESTINATION, OTHER = 15, 16, 17
"""Outbound-only members."""


class Note(BaseFrame, tag=1000, frozen=True):
    data: bytes


class Recorder(Component):
    def __init__(self, services):
        super().__init__(services)
        self.notes, self.lost_peers = [], []

    def get_frame_handlers(self):
        return {Note: lambda peer, note: self.notes.append((peer, note.data))}

    def handle_link_loss(self, peer):
        self.lost_peers.append(peer)


class RecordingEngine(Runtime):
    def __init__(self, roster, identity, host):
        super().__init__(roster, identity, host)
        self.recorder = Recorder(self.services)
        self.add_components(self.recorder)


def create_simulation(seed=0):
    engines = dict.fromkeys(range(20), RecordingEngine)
    return Simulation(20, seed, cheaters=engines, resources=Resources(outbound_only_share=0.25))


@pytest.fixture
def simulation():
    return create_simulation()


def send_frame(simulation, frame, source=SOURCE, destination=DESTINATION):
    node = simulation.nodes[source]
    node.execute(node.host, partial(node.engine.services.send_frame, destination, frame))


def get_recorder(simulation, member=DESTINATION):
    return simulation.nodes[member].engine.recorder


def count_violations(simulation, member):
    return simulation.nodes[member].engine.counters["protocol_violations"]


def record_forwarded_frames(simulation):
    """Return a list that receives the relay and the frame of each forwarded segment or acknowledgement."""
    forwarded = []

    def record_frame(sender, recipient, data):
        frame = simulation.nodes[sender].engine.decode_frame(data)
        if isinstance(frame, Tunneled) and recipient == frame.destination:
            forwarded.append((sender, frame))

    simulation.frame_listeners.append(record_frame)
    return forwarded


@pytest.mark.parametrize("seed", range(6))
def test_frames_arrive_once_and_in_order_although_relays_drop_repeat_and_pause(seed):
    simulation, generator = create_simulation(seed), random.Random(seed)
    forwarded, expected = record_forwarded_frames(simulation), []
    simulation.drop_frames(lambda sender, recipient, data: len(data) > 100 and generator.random() < 0.02)
    for index in range(40):
        expected.append((SOURCE, generator.randbytes(generator.choice([20, 1000, 300_000]))))
        send_frame(simulation, Note(expected[-1][1]))
        simulation.run_for(generator.choice([0, 0.01, 0.3]))
        if forwarded:
            relay, frame = generator.choice(forwarded)
            send_frame(simulation, frame, relay, frame.destination)
        if index == 20:
            simulation.pause([relay for relay, frame in forwarded if len(frame.ciphertext) > 1000][-1])
    simulation.run_until(lambda: len(get_recorder(simulation).notes) >= len(expected))
    simulation.run_for(5)
    assert get_recorder(simulation).notes == expected
    assert DESTINATION not in get_recorder(simulation, SOURCE).lost_peers
    assert len({relay for relay, frame in forwarded if len(frame.ciphertext) > 1000}) > 1
    assert not any(expected[0][1] in frame.ciphertext for _, frame in forwarded)


def test_lost_first_segment_of_a_stream_is_resent(simulation):
    note = Note(bytes(1000))
    stop_dropping = simulation.drop_frames(lambda sender, recipient, data: len(data) > len(note.data))
    send_frame(simulation, note)
    simulation.run_for(0.2)
    assert not get_recorder(simulation).notes
    stop_dropping()
    simulation.run_until(lambda: get_recorder(simulation).notes, timeout_seconds=2)


@pytest.mark.parametrize(("restarted", "other"), [(SOURCE, DESTINATION), (DESTINATION, SOURCE)])
def test_restart_is_reported_as_a_loss_and_recorded_segments_are_ignored(simulation, restarted, other):
    forwarded = record_forwarded_frames(simulation)
    send_frame(simulation, Note(b"first"))
    simulation.run_for(1)
    simulation.restart(restarted)
    get_recorder(simulation).notes.clear()
    for note in (b"second", b"third"):
        for relay, frame in forwarded[:20]:
            send_frame(simulation, frame, relay, frame.destination)
        send_frame(simulation, Note(note))
        simulation.run_for(1)
    assert get_recorder(simulation).notes == [(SOURCE, b"second"), (SOURCE, b"third")]
    assert get_recorder(simulation, other).lost_peers.count(restarted) == 1


def test_frames_for_an_absent_member_expire_and_both_ends_learn_of_the_loss(simulation):
    send_frame(simulation, Note(b"first"))
    simulation.run_for(1)
    stop_dropping = simulation.drop_frames(lambda sender, recipient, data: recipient == DESTINATION)
    send_frame(simulation, Note(b"lost"))
    simulation.run_for(tunnel.QUEUE_TIMEOUT_SECONDS + 2)
    assert DESTINATION in get_recorder(simulation, SOURCE).lost_peers
    stop_dropping()
    send_frame(simulation, Note(b"last"))
    simulation.run_for(1)
    assert get_recorder(simulation).notes == [(SOURCE, b"first"), (SOURCE, b"last")]
    assert SOURCE in get_recorder(simulation).lost_peers


@pytest.mark.parametrize(
    "changes",
    [
        {"source": OTHER},
        {"source": 0},
        {"source": 20},
        {"ciphertext": bytes(40)},
        {"ciphertext": bytes(2**18)},
    ],
    ids=["other-source", "addressed-source", "unknown-source", "forged", "oversized"],
)
def test_altered_segment_is_a_violation(simulation, changes):
    forwarded = record_forwarded_frames(simulation)
    send_frame(simulation, Note(b"first"))
    simulation.run_for(1)
    relay, frame = forwarded[0]
    send_frame(simulation, replace(frame, **changes), relay)
    simulation.run_for(1)
    assert count_violations(simulation, DESTINATION) == 1


def test_relay_forwards_a_quota_of_a_flood_and_nothing_in_another_name(simulation):
    forwarded, relay = record_forwarded_frames(simulation), 0
    send_frame(simulation, Tunneled(SOURCE, DESTINATION, b""), OTHER, relay)
    for _ in range(200):
        send_frame(simulation, Tunneled(OTHER, DESTINATION, bytes(tunnel.MAX_SEGMENT_BYTES)), OTHER, relay)
    send_frame(simulation, Tunneled(SOURCE, DESTINATION, b"later"), SOURCE, relay)
    simulation.run_for(0.1)
    assert count_violations(simulation, relay) == 1
    byte_count = sum(len(frame.ciphertext) for _, frame in forwarded)
    assert 0.9 < byte_count / (tunnel.SOURCE_BYTES_PER_SECOND * tunnel.BURST_SECONDS) < 1.01
    assert [frame.ciphertext for _, frame in forwarded if frame.source == SOURCE] == [b"later"]


@pytest.mark.parametrize("source", [0, SOURCE], ids=["link", "tunnel"])
def test_frame_above_the_limit_of_a_link_arrives(simulation, source):
    data = random.Random(0).randbytes(MAX_ASSEMBLED_BYTES - 100)
    send_frame(simulation, Note(data), source)
    simulation.run_until(lambda: get_recorder(simulation).notes)
    assert get_recorder(simulation).notes == [(source, data)]


def test_full_tunnel_queue_is_reported_as_a_loss(simulation):
    for _ in range(2):
        send_frame(simulation, Note(bytes(tunnel.MAX_QUEUED_BYTES // 2)))
    simulation.run_for(60)
    assert len(get_recorder(simulation).notes) == 1
    assert get_recorder(simulation, SOURCE).lost_peers == [DESTINATION]


def create_single_fragment(frame):
    return Fragment(len(encode(frame)), 0, encode(frame))


@pytest.mark.parametrize(
    "fragment",
    [
        Fragment(MAX_ASSEMBLED_BYTES + 1, 0, b"x"),
        Fragment(1, 0, b"xy"),
        create_single_fragment(create_single_fragment(Note(b"nested"))),
    ],
)
def test_oversized_or_nested_fragment_is_a_violation(simulation, fragment):
    send_frame(simulation, fragment, 0, 1)
    simulation.run_for(0.1)
    assert (count_violations(simulation, 1), get_recorder(simulation, 1).notes) == (1, [])


def test_incomplete_frames_are_bounded_and_their_eviction_is_reported(simulation, monkeypatch):
    monkeypatch.setattr(fragments, "MAX_BUFFERED_BYTES", 3000)
    for source in range(1, 6):
        send_frame(simulation, Fragment(2000, 0, bytes(1000)), source, 0)
        simulation.run_for(0.1)
    assert simulation.nodes[0].engine.reassembler.buffered_bytes == 3000
    assert get_recorder(simulation, 0).lost_peers == [1, 2]


@pytest.mark.parametrize("has_new_key", [False, True])
def test_tunnel_takes_only_the_newest_key_of_its_ends(simulation, has_new_key):
    roster, successor = simulation.roster, simulation.identities[SOURCE].generate_successor()
    members = list(roster.members)
    members[SOURCE] = successor.describe_member(None)
    draft = replace(roster.draft, version=2, members=tuple(members))
    rosters = [roster, Roster(replace(roster.document, draft=draft))]
    for member in (SOURCE, DESTINATION):
        simulation.nodes[member].engine.services.lineage.set_rosters(rosters)
    if has_new_key:
        simulation.nodes[SOURCE].engine.services.lineage._identity = successor
    send_frame(simulation, Note(b"correction"))
    simulation.run_for(10)
    assert get_recorder(simulation).notes == [(SOURCE, b"correction")] * has_new_key


def test_members_that_have_become_outbound_only_use_the_tunnel_of_an_earlier_version(simulation):
    roster, ends = simulation.roster, (0, 1)
    members = [
        replace(item, address=None) if index in ends else item for index, item in enumerate(roster.members)
    ]
    successor = Roster(
        replace(roster.document, draft=replace(roster.draft, version=2, members=tuple(members)))
    )
    for node in simulation.nodes:
        node.engine.services.lineage.set_rosters([roster, successor])
    simulation.drop_frames(lambda sender, recipient, _: sender in ends and recipient in ends)
    send_frame(simulation, Note(b"withdrawal"), *ends)
    simulation.run_for(10)
    assert get_recorder(simulation, 1).notes == [(0, b"withdrawal")]


@pytest.mark.parametrize("other_upload_count", [0, 14])
def test_frame_is_sent_once_beside_other_uploads(other_upload_count):
    resources = Resources(uplink_bits_per_second=20e6, outbound_only_share=0.25)
    simulation = Simulation(20, 0, cheaters=dict.fromkeys(range(20), RecordingEngine), resources=resources)
    send_frame(simulation, Note(b"opens the stream"))
    simulation.run_for(1)
    note = Note(bytes(2**20))
    for destination in range(other_upload_count):
        send_frame(simulation, note, destination=destination)
    earlier_bytes = simulation.nodes[SOURCE].sent_bytes
    send_frame(simulation, note)
    simulation.run_until(lambda: len(get_recorder(simulation).notes) == 2)
    assert simulation.nodes[SOURCE].sent_bytes - earlier_bytes < 1.5 * len(note.data)
