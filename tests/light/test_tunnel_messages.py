"""A light member's tunnels need few messages, and still recover the replies that gateways drop."""

from collections import Counter

import pytest

from peermean.protocol.core.timeouts import MIN_UPLINK_BYTES_PER_SECOND
from peermean.protocol.delivery.tunnel import (
    ACKNOWLEDGEMENT_DELAY_SECONDS,
    MAX_SEGMENT_BYTES,
    QUEUE_TIMEOUT_SECONDS,
    Tunnel,
)
from peermean.protocol.entry.frames import Receipt, RegisterReply
from peermean.protocol.services import Services
from peermean.testing.light_network import LightSimulation
from peermean.testing.resources import Resources

MEMBER_COUNT = 40
LIGHT_MEMBER = MEMBER_COUNT


def create_session(seed):
    network = LightSimulation(MEMBER_COUNT, 1, seed)
    return network, network.open_session("1", range(8), mode="exact")


def test_holder_exchanges_four_round_trips_and_resends_nothing_to_an_ended_process(monkeypatch):
    network, session_id = create_session(seed=1)
    send_message, message_counts = Tunnel._send_message, Counter()

    def count_message(tunnel, relay, peer, message):
        message_counts[min(peer, tunnel._own_index)] += 1
        send_message(tunnel, relay, peer, message)

    monkeypatch.setattr(Tunnel, "_send_message", count_message)
    network.submit_light_inputs(session_id, [LIGHT_MEMBER])
    network.run_for(QUEUE_TIMEOUT_SECONDS + 5)
    # The stream's opening, the channel keys, the share and the registration. Issuers and verifiers have more.
    assert Counter(message_counts.values()).most_common(1)[0][0] == 8


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("reply_type", [Receipt, RegisterReply])
def test_late_replies_are_resent_although_their_requests_were_acknowledged(monkeypatch, reply_type, seed):
    """Each holder's first reply follows a separate acknowledgement, and its gateway drops it."""
    network, session_id = create_session(seed)
    send_frame, delayed_holders = Services.send_frame, set()

    def send_and_drop(services, peer, frame):
        send_to_gateway, services.host.send_frame = services.host.send_frame, lambda peer, data: None
        send_frame(services, peer, frame)
        services.host.send_frame = send_to_gateway

    def delay_first_reply(services, peer, frame):
        if peer != LIGHT_MEMBER or not isinstance(frame, reply_type):
            send_frame(services, peer, frame)
        elif services.own_index not in delayed_holders:
            delayed_holders.add(services.own_index)
            delay_seconds = 3 * ACKNOWLEDGEMENT_DELAY_SECONDS
            services.host.call_later(delay_seconds, lambda: send_and_drop(services, peer, frame))

    monkeypatch.setattr(Services, "send_frame", delay_first_reply)
    network.submit_light_inputs(session_id, [LIGHT_MEMBER])
    shard = network.roster.shard_assignment.shards[network.roster.placements[LIGHT_MEMBER].home_shard_index]
    assert delayed_holders == shard.share_indexes.keys()
    assert LIGHT_MEMBER in network.finish_session(session_id)


def test_segments_that_wait_for_a_slow_uplink_are_not_resent():
    resources = Resources(uplink_bits_per_second=8 * MIN_UPLINK_BYTES_PER_SECOND)
    network = LightSimulation(MEMBER_COUNT, 1, seed=1, resources=resources)
    network.open_light_session(LIGHT_MEMBER, network.open_session("1", []))
    tunnel, sent_sizes, received = network.get_light_engine(LIGHT_MEMBER).services.tunnel, [], []
    network.frame_listeners.append(
        lambda source, _, data: sent_sizes.append(len(data) * (source == LIGHT_MEMBER))
    )
    for member in network.full_members:
        network.nodes[member].engine.services.tunnel.on_light_frame = lambda _, data: received.append(data)
        tunnel.send_frame(member, bytes(MAX_SEGMENT_BYTES))
    network.run_for(10)
    assert received.count(bytes(MAX_SEGMENT_BYTES)) == MEMBER_COUNT
    assert sum(sent_sizes) < 1.05 * MEMBER_COUNT * MAX_SEGMENT_BYTES
