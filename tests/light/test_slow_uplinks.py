"""Light members on office links send each byte once, and finish in about the time of the busiest uplink."""

import pytest

from peermean.membership.protocols import PROTOCOLS
from peermean.protocol.delivery import tunnel
from peermean.testing.light_burst import announce_sessions, run_burst
from peermean.testing.light_network import LightSimulation
from peermean.testing.resources import Resources


def create_network(node_count, light_count, session_count, node_rate, light_rate, **options):
    """The rates are bits per second. They apply once the sessions have their lane masks."""
    resources = Resources(uplink_bits_per_second=1e12)
    network = LightSimulation(
        node_count, light_count, 1, max_delay_seconds=0.05, resources=resources, **options
    )
    announce_sessions(network, session_count, 2000)
    for member in range(len(network.nodes)):
        network.set_uplink(member, light_rate if network.roster.is_light(member) else node_rate)
    return network


def count_dealt_bytes(network, member):
    counters = network.get_light_engine(member).services.counters
    return sum(count for name, count in counters.items() if name.startswith("encrypted_bytes_"))


def test_member_on_a_slow_uplink_needs_little_more_than_the_time_of_its_bytes():
    network = create_network(16, 1, 8, node_rate=20e6, light_rate=2e6)
    (member,) = network.light_members
    report = run_burst(network, [member])
    assert report.sent_bytes[member] < 1.15 * count_dealt_bytes(network, member)
    assert report.acknowledgement_seconds[member] < 1.5 * 8 * report.sent_bytes[member] / 2e6
    assert report.counters["entry_attempts"] == 1


@pytest.mark.parametrize("protocol_version", PROTOCOLS)
def test_rush_through_slow_gateways_repeats_nothing(protocol_version):
    network = create_network(12, 24, 6, node_rate=5e6, light_rate=1e9, protocol_version=protocol_version)
    report = run_burst(network, network.light_members)
    dealt_bytes = sum(count_dealt_bytes(network, member) for member in network.light_members)
    assert sum(map(report.sent_bytes.get, network.light_members)) < 1.2 * dealt_bytes
    assert report.counters["entry_attempts"] == len(network.light_members)
    busiest_seconds = 8 * max(map(report.sent_bytes.get, network.full_members)) / 5e6
    assert max(report.acknowledgement_seconds.values()) < 2 * busiest_seconds


def test_paused_holders_get_no_offsets_and_so_the_verifiers_get_none():
    network = create_network(16, 1, 8, node_rate=20e6, light_rate=20e6)
    (member,) = network.light_members
    issuer = network.roster.placements[member].issuers[0]
    for holder in [holder for holder in network.full_members[1:] if holder != issuer][-3:]:
        network.pause(holder)
    run_burst(network, [member])
    for node in network.nodes[:16]:
        store = node.engine.lifecycle.chain.pipeline.entry.offset_server.store
        for sharing_id in store.list_sharings(session_id := bytes.fromhex(next(iter(network.markets)))):
            assert not any((store.read_part(session_id, sharing_id) or {}).values())


def test_slow_gateway_holds_one_window_and_the_others_carry_the_rest():
    network = create_network(40, 1, 1, node_rate=20e6, light_rate=20e6)
    (member,) = network.light_members
    gateways = network.roster.list_gateways(member)
    network.open_light_sessions(member, network.markets)
    network.run_for(1)
    network.set_uplink(gateways[0], 1e5)
    holders, received = set(network.full_members).difference(gateways), []
    earlier_bytes = [node.sent_bytes for node in network.nodes]
    for holder in holders:
        network.nodes[holder].engine.services.tunnel.on_light_frame = lambda _, data: received.append(data)
        network.get_light_engine(member).services.tunnel.send_frame(holder, bytes(tunnel.MAX_SEGMENT_BYTES))
    network.run_until(lambda: received.count(bytes(tunnel.MAX_SEGMENT_BYTES)) == len(holders), 10)
    slow_bytes, *other_bytes = (network.nodes[key].sent_bytes - earlier_bytes[key] for key in gateways)
    assert tunnel.MAX_SEGMENT_BYTES < slow_bytes < 1.2 * tunnel.WINDOW_BYTES < min(other_bytes)
