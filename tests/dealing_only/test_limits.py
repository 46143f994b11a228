"""Per-peer quotas and session limits: past a limit, work is refused or queued, and sessions stay exact."""

import pytest

from peermean.protocol.core.frames import Resend, encode
from peermean.protocol.core.slots import compute_consensus_id
from peermean.protocol.instance.endpoint import MAX_RESENDS_PER_PEER
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation, create_members

pytestmark = pytest.mark.dealing_only

MEMBERS = range(9)
CONSENSUS_ID = compute_consensus_id(create_members(len(MEMBERS), 8, 0)[1], 0)


@pytest.fixture
def simulation():
    return Simulation(len(MEMBERS), seed=1)


def test_resend_requests_past_the_quota_are_ignored(simulation):
    session = FreightSession(simulation)
    session.close()
    simulation.run_for(3 * simulation.max_delay_seconds)  # Until the first messages, which a request repeats.
    node, sent_frames, answered_count = simulation.nodes[0], [], 0
    simulation.frame_listeners.append(lambda source, destination, frame: sent_frames.append(frame))
    request = encode(Resend(CONSENSUS_ID))
    for _ in range(3 * MAX_RESENDS_PER_PEER):
        sent_frames.clear()
        node.execute(node.host, lambda: node.engine.receive_frames(1, [request]))
        answered_count += bool(sent_frames)
    assert answered_count == MAX_RESENDS_PER_PEER
