"""Counts of what one entry costs its holders: Python calls, merged circuits, reads, bytes and requests."""

import sys
from collections import Counter

import pytest

from peermean.crypto.circuit_merging import MergedCircuit
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.parameters import GROUP_THRESHOLD
from peermean.protocol.core.timeouts import PROBE_INTERVAL_SECONDS
from peermean.protocol.entry import frames
from peermean.protocol.entry.header import SharingId
from peermean.protocol.entry.holder import ShareHolder
from peermean.protocol.entry.lane_masks import LaneMasks
from peermean.protocol.register import holder as register_holder
from peermean.testing.entry_network import EntryNetwork
from tests.protocol.entry.support import OWNER, record_type

MEMBER_COUNT = 72
MAX_CALLS_PER_SESSION = 20


@pytest.fixture
def network(monkeypatch):
    monkeypatch.setattr(LaneMasks, "open_session", lambda *_: None)
    return EntryNetwork(MEMBER_COUNT, lane_count=400)


def open_sessions(network, session_count):
    session_ids = [network.open_session() for _ in range(session_count)]
    network.simulation.run_for(2)
    return session_ids


def submit_batch(network, session_ids):
    requests = [network.submit_input(OWNER, session_id) for session_id in session_ids]
    network.check_committed(*requests)
    versions = {network.find_committed_version(OWNER, session_id) for session_id in session_ids}
    assert len(versions) == 1
    return SharingId(versions.pop().digest, Role.INPUT)


def test_further_session_adds_few_python_calls_to_a_share(monkeypatch):
    call_counts, handle_share = {}, ShareHolder.handle_share

    def count_calls(holder, dealer, frame):
        events = Counter()
        sys.setprofile(lambda _frame, event, _argument: events.update([event]))
        try:
            handle_share(holder, dealer, frame)
        finally:
            sys.setprofile(None)
        if frame.role is Role.INPUT and len(frame.offsets) == 1:
            call_counts.setdefault(len(frame.header.scope.session_ids), []).append(events["call"])

    monkeypatch.setattr(ShareHolder, "handle_share", count_calls)
    monkeypatch.setattr(LaneMasks, "open_session", lambda *_: None)
    network = EntryNetwork(MEMBER_COUNT)
    for session_count in (2, 4, 24):  # The first entry also derives the keys.
        session_ids = open_sessions(network, session_count)
        for member in range(MEMBER_COUNT):
            network.get_component(member).context.get_batch(tuple(sorted(session_ids)))
        submit_batch(network, session_ids)
    assert min(call_counts[24]) - min(call_counts[4]) <= 20 * MAX_CALLS_PER_SESSION


def test_only_the_owner_and_the_verifiers_merge_the_circuits_of_a_batch(network, monkeypatch):
    session_ids, merged_circuits, merge_blocks = open_sessions(network, 3), [], MergedCircuit._merge_blocks
    network._batch.circuit.create_witness()
    monkeypatch.setattr(
        MergedCircuit,
        "_merge_blocks",
        lambda circuit: merged_circuits.append(circuit) or merge_blocks(circuit),
    )
    submit_batch(network, session_ids)
    assert GROUP_THRESHOLD <= len(merged_circuits) <= GROUP_THRESHOLD + 1


def test_second_phase_reads_no_record(network, monkeypatch):
    session_ids = open_sessions(network, 2)
    monkeypatch.setattr(register_holder, "read_record", lambda _, key: pytest.fail(f"{key} was read"))
    submit_batch(network, session_ids)


def test_share_without_an_offset_is_stored_as_its_seed_and_survives_a_restart(network):
    session_ids, shares = open_sessions(network, 2), record_type(network, OWNER, frames.Share)
    sharing_id = submit_batch(network, session_ids)
    holder = next(
        holder
        for holder, share in shares
        if share.role is Role.INPUT and not any(offset.parts for offset in share.offsets.values())
    )
    network.simulation.run_for(2)
    expected = network.open_sharing(session_ids[1], sharing_id)
    network.simulation.restart(holder)
    store = network.get_component(holder).shares
    assert all(not part.values for part in store.read_part(session_ids[1], sharing_id).values())
    summed = store.sums.compute_sum(session_ids[1], [sharing_id])
    for index, share in store.read_shares(session_ids[1], sharing_id).items():
        assert len(share) * 4 == len(expected)
        assert share.tolist() == summed[index].tolist()
    assert network.open_sharing(session_ids[1], sharing_id).tolist() == expected.tolist()


def test_missing_share_is_requested_from_a_further_verifier_only_after_a_timeout(network):
    holder, *verifiers = network.assignment.get_home_shard(OWNER).share_indexes
    offer = frames.OffsetOffer((SharingId(bytes(32), Role.INPUT),))
    requests = record_type(network, holder, frames.OffsetRequest)
    for verifier, delay_seconds in zip(verifiers, (1.2, 1.2, PROBE_INTERVAL_SECONDS, 1), strict=False):
        network.run_on_member(verifier, lambda entry: entry.services.send_frame(holder, offer))
        network.simulation.run_for(delay_seconds)
    assert [len(request.missing_ids) for _, request in requests] == [1, 0, 0, 1]
