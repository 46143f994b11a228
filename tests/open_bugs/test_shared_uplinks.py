"""Resends of frames that only wait for a slow uplink."""

from peermean.protocol.core.timeouts import MIN_UPLINK_BYTES_PER_SECOND
from peermean.testing.resources import Resources
from peermean.testing.simulator import Simulation
from tests.open_bugs.support import parametrize_trigger
from tests.protocol.test_tunnel import SOURCE, Note, RecordingEngine, get_recorder, send_frame

NOTE = Note(bytes(2**20))


@parametrize_trigger("other_upload_count", 0, 14, "a tunnel's timeout allows only for its own upload")
def test_tunnel_sends_a_frame_once_beside_other_uploads(other_upload_count):
    resources = Resources(uplink_bits_per_second=8 * MIN_UPLINK_BYTES_PER_SECOND, outbound_only_share=0.25)
    simulation = Simulation(20, 0, cheaters=dict.fromkeys(range(20), RecordingEngine), resources=resources)
    send_frame(simulation, Note(b"opens the stream"))
    simulation.run_for(1)
    for destination in range(other_upload_count):
        send_frame(simulation, NOTE, destination=destination)
    earlier_bytes = simulation.nodes[SOURCE].sent_bytes
    send_frame(simulation, NOTE)
    simulation.run_until(lambda: len(get_recorder(simulation).notes) == 2)
    assert simulation.nodes[SOURCE].sent_bytes - earlier_bytes < 1.5 * len(NOTE.data)
