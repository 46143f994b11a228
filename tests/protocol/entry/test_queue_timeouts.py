"""Queues that fill during an entry delay it, but add no attempt, verifier or repeated frame."""

import pytest

from peermean.protocol.entry import frames
from peermean.testing.entry_network import EntryNetwork
from tests.protocol.entry.support import OWNER, open_ready_session, record_type

QUEUE_SECONDS = 3


@pytest.mark.parametrize("frame_type", [frames.MaskRequest, frames.Certify, frames.Register])
def test_queues_that_fill_after_a_fast_start_add_no_work(frame_type):
    network = EntryNetwork(24)
    simulation, session_id = network.simulation, open_ready_session(network)
    sent = {kind: record_type(network, OWNER, kind) for kind in (frames.Certify, frames.Register)}
    sent.setdefault(frame_type, record_type(network, OWNER, frame_type))
    request = network.submit_input(OWNER, session_id)
    simulation.run_until(lambda: sent[frame_type], step_seconds=0.0001)
    simulation.delay_frames(lambda source, destination, data: destination == OWNER, QUEUE_SECONDS)
    network.check_committed(request)
    assert network.sum_counter("entry_attempts") == 1
    assert network.sum_counter("entry_verifier_timeouts") == 0
    for copies in (sent[frames.Certify], sent[frames.Register]):
        assert len(copies) == len({peer for peer, _ in copies})
