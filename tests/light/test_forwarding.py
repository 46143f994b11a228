"""Holders pass on a light member's entry that has reached only one of them."""

from collections import Counter

import pytest
from msgspec.structs import replace

from peermean.decoding import ProtocolViolationError
from peermean.protocol.entry.registers import Registers
from peermean.protocol.repair.forwarding import EntryOffer, EntryReference, EntryRequest, ForwardedEntries
from peermean.testing.light_network import LightSimulation


@pytest.fixture
def interrupted(monkeypatch):
    """A network whose light member has ended after one holder got its entry, and that holder's index."""
    handle_register, received = Registers.handle_register, []

    def handle_first_register(registers, peer, frame):
        if not registers._services.roster.is_light(peer):
            handle_register(registers, peer, frame)
        elif not received:
            received.append((registers._services.own_index, frame.entry))
            handle_register(registers, peer, frame)

    monkeypatch.setattr(Registers, "handle_register", handle_first_register)
    network = LightSimulation(40, 1, seed=1)
    session_id, member = network.open_session("1", range(8), mode="exact"), network.light_members[0]
    network.start_light_request(member, session_id, network.markets[session_id].get_submission(member))
    network.run_until(lambda: received)
    network.crash(member)
    return network, session_id, *received[0]


def get_pipeline(network, member):
    return network.nodes[member].engine.lifecycle.chain.pipeline


def test_entry_at_one_holder_reaches_the_shard_and_counts_without_that_holder(interrupted):
    network, session_id, first_holder, entry = interrupted
    member = network.light_members[0]
    shard_index = network.roster.placements[member].home_shard_index
    network.run_for(12.0)
    for holder in network.roster.shard_assignment.shards[shard_index].share_indexes:
        table = get_pipeline(network, holder).entry.registers.holders[shard_index]
        assert table.find_registered(bytes.fromhex(session_id), member) == entry.signed.version
    if first_holder:  # Member 0 is the organizer.
        network.crash(first_holder)
    assert member in network.finish_session(session_id)


def test_forged_or_misdirected_entries_are_violations(interrupted):
    network, _, first_holder, entry = interrupted
    shard_index = network.roster.placements[entry.signed.member].home_shard_index
    holders = network.roster.shard_assignment.shards[shard_index].share_indexes
    receiver = max(holders.keys() - {first_holder})
    handle_entries = get_pipeline(network, receiver).repair.get_frame_handlers()[ForwardedEntries]
    for peer, frame in (
        (entry.signed.member, ForwardedEntries(shard_index, (entry,))),
        (first_holder, ForwardedEntries(-1, (entry,))),
        (first_holder, ForwardedEntries(shard_index, (entry,) * 65)),
        (
            first_holder,
            ForwardedEntries(shard_index, (replace(entry, signed=replace(entry.signed, member=0)),)),
        ),
        (first_holder, ForwardedEntries(shard_index, (replace(entry, certificate=b""),))),
    ):
        with pytest.raises(ProtocolViolationError):
            handle_entries(peer, frame)


def test_malformed_offers_and_requests_are_violations(interrupted):
    network, _, first_holder, entry = interrupted
    owner, version, session_ids = entry.signed.member, entry.signed.version, entry.signed.session_ids
    shard_index = network.roster.placements[owner].home_shard_index
    receiver = max(network.roster.shard_assignment.shards[shard_index].share_indexes.keys() - {first_holder})
    handlers = get_pipeline(network, receiver).repair.get_frame_handlers()
    for peer, frame in (
        (owner, EntryOffer(shard_index, (EntryReference(owner, version, session_ids),))),
        (first_holder, EntryOffer(shard_index, (EntryReference(-1, version, session_ids),))),
        (first_holder, EntryOffer(shard_index, (EntryReference(owner, version, session_ids * 1000),))),
        (owner, EntryRequest(shard_index, (version,))),
        (first_holder, EntryRequest(shard_index, (version,) * 65)),
    ):
        with pytest.raises(ProtocolViolationError):
            handlers[type(frame)](peer, frame)


def test_entry_that_every_holder_has_is_only_offered():
    network = LightSimulation(12, 1, seed=1)
    session_id = network.open_session("1", range(8), mode="exact")
    network.submit_light_inputs(session_id, network.light_members)
    network.run_for(5)
    counters = sum((network.nodes[member].engine.counters for member in network.full_members), Counter())
    assert counters["bytes_EntryOffer"] > 0 == counters["bytes_ForwardedEntries"]
