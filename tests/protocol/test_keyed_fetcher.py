"""A fetch adds nothing to the send queue of a source whose reply is still in transit."""

from peermean.protocol.core.frames import Finished, encode
from peermean.protocol.delivery.keyed_fetcher import KeyedFetcher
from peermean.testing.resources import Resources
from tests.protocol.transfer_support import create_simulation

MEMBER, SOURCE = 8, 1
REPLY_SECONDS = 4
UPLINK_BITS_PER_SECOND = 2e6


def test_source_is_asked_again_only_after_its_reply_has_arrived():
    simulation = create_simulation(resources=Resources(uplink_bits_per_second=UPLINK_BITS_PER_SECOND))
    simulation.run_for(5)
    node, source, request_times = simulation.nodes[MEMBER], simulation.nodes[SOURCE], []
    useless_reply = encode(Finished(bytes(int(REPLY_SECONDS * UPLINK_BITS_PER_SECOND / 8))))

    def send_reply(peer, keys):
        request_times.append(simulation.now_seconds)
        source.host.send_frame(MEMBER, useless_reply)

    services = node.engine.services
    fetcher = KeyedFetcher(
        services.host, services.clock, services.delivery_tracker, services.can_reach, send_reply
    )
    node.execute(node.host, lambda: fetcher.fetch_key("key", [SOURCE], is_required=True))
    for _ in range(30 * REPLY_SECONDS):
        simulation.run_for(0.1)
        node.execute(node.host, fetcher.send_due_requests)
    assert len(request_times) == 3
    assert request_times[1] - request_times[0] >= REPLY_SECONDS
