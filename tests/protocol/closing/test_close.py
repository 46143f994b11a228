"""Snapshots among honest members."""

import pytest

from peermean.protocol.core.frames import WitnessAcknowledgement
from peermean.protocol.core.timeouts import SUBSTITUTE_AFTER_SECONDS
from peermean.protocol.entry.frames import LaneMaskNotice, Register
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.versions import Rank
from peermean.protocol.repair.exchange import FetchRequest
from peermean.protocol.snapshot.certificates import decode_members
from peermean.protocol.snapshot.frames import SnapshotOffer, SnapshotReport, SnapshotSignature
from peermean.protocol.snapshot.reporter import list_proposers
from tests.protocol.closing.network import ClosingNetwork, create_session


@pytest.mark.parametrize(("member_count", "outbound_only_share"), [(9, 0), (20, 0), (20, 0.25), (80, 0.25)])
def test_latest_committed_versions_are_summed(member_count, outbound_only_share):
    network, session_id, requests = create_session(member_count, outbound_only_share=outbound_only_share)
    network.check_committed(network.withdraw_input(0, session_id))
    corrections = network.commit_inputs(session_id, [1])
    network.close_sessions(session_id)
    network.decide_manifest(session_id, dropped_members=[2])
    network.check_total(session_id, corrections + requests[3:])
    certificates = network.wait_for_certificates(session_id)
    has_input = decode_members(network.roster, session_id, certificates)[0]
    assert has_input.nonzero()[0].tolist() == list(range(1, 8))
    assert network.sum_counter("protocol_violations") == 0


def test_sessions_that_close_together_share_certificates_and_need_no_fetch():
    network = ClosingNetwork(20)
    session_ids = [network.open_session() for _ in range(5)]
    requests = {key: [network.submit_input(member, key) for member in range(4)] for key in session_ids}
    for session_requests in requests.values():
        network.check_committed(*session_requests)
    network.simulation.run_for(2)
    fetches = network.record_frames(FetchRequest)
    network.close_sessions(*session_ids)
    for session_id in session_ids:
        network.decide_manifest(session_id)
        network.check_total(session_id, requests[session_id])
    assert all(item.snapshots.keys() == set(session_ids) for item in network.certificates)
    assert not fetches
    network.simulation.run_for(1)
    assert network.sum_counter("snapshot_proposer_timeouts") == 0
    assert not any(network.get_engine(member).is_active for member in network.members)
    for session_id in session_ids:
        network.run_on_engines(lambda engine, key=session_id: engine.finish_session(key))
    network.simulation.run_for(1)
    keys = [key for node in network.simulation.nodes for key in node.disk]
    assert not [key for key in keys if key.startswith(("snapshot/", "repair/"))]


def test_certificate_shows_which_inputs_allow_a_repeat():
    network, session_id, _ = create_session(9, input_count=2)
    results = []
    network.run_on_member(
        5,
        lambda entry: entry.submit_input(
            session_id, network.build_witness, Rank.MANUAL, results.append, True
        ),
    )
    network.simulation.run_until(lambda: results == [WriteResult.COMMITTED])
    network.close_sessions(session_id)
    certificates = network.wait_for_certificates(session_id)
    allows_repeat = decode_members(network.roster, session_id, certificates)[1]
    assert allows_repeat.nonzero()[0].tolist() == [5]


def test_report_waits_for_the_witnesses_of_the_freeze():
    network, session_id, requests = create_session()
    decode_frame, reports = network.get_engine(0).decode_frame, network.record_frames(SnapshotReport)
    stop_dropping = network.simulation.drop_frames(
        lambda source, destination, data: isinstance(decode_frame(data), WitnessAcknowledgement)
    )
    network.close_sessions(session_id)
    network.simulation.run_for(3)
    assert not reports
    assert network.wait_for_results([network.submit_input(9, session_id)]) == [WriteResult.CLOSED]
    stop_dropping()
    network.check_close(session_id, requests)


def test_holder_with_four_paused_witnesses_reports_before_their_timeout():
    network, session_id, _ = create_session(80, input_count=0)
    holder = network.assignment.shards[0].holders[0]
    for witness in network.roster.neighbors[holder][:4]:
        network.simulation.pause(witness)
    reports = network.record_frames(SnapshotReport, [holder])
    network.close_sessions(session_id, members=[holder])
    network.simulation.run_for(0.1)
    assert not reports
    network.simulation.run_until(lambda: bool(reports), SUBSTITUTE_AFTER_SECONDS / 2)


def test_session_without_lane_masks_holds_up_no_other():
    network, session_id, requests = create_session()
    is_blocked = True
    network.alter_frames(network.members, LaneMaskNotice, lambda peer, frame: None if is_blocked else frame)
    waiting_id = network.open_session()
    waiting_requests = network.commit_inputs(waiting_id, range(3))
    network.close_sessions(session_id, waiting_id)
    network.check_close(session_id, requests)
    assert network.sum_counter("snapshot_proposer_timeouts") == 0
    assert not any(waiting_id in certificate.snapshots for certificate in network.certificates)
    is_blocked = False
    network.check_close(waiting_id, waiting_requests)


def test_offer_is_split_if_the_signers_have_finished_one_of_its_sessions():
    network, session_id, requests = create_session()
    other_id = network.open_session()
    network.simulation.run_for(1)
    proposers = list_proposers(network.roster, 0)[:2]
    others = [member for member in network.members if member not in proposers]
    is_blocked = True
    network.alter_frames(proposers, SnapshotOffer, lambda peer, frame: None if is_blocked else frame)
    network.alter_frames(others, SnapshotOffer, lambda peer, frame: frame if frame.shard_index else None)
    network.close_sessions(session_id, other_id)
    network.simulation.run_for(0.1)
    network.run_on_engines(lambda engine: engine.finish_session(other_id), others)
    is_blocked = False
    network.check_close(session_id, requests)
    assert network.sum_counter("snapshot_split_offers") > 0


def test_proposers_that_close_last_use_the_earlier_reports():
    network, session_id, requests = create_session(40)
    proposers = list_proposers(network.roster, 0)[:2]
    network.close_sessions(session_id, members=[item for item in network.members if item not in proposers])
    network.simulation.run_for(0.05)
    assert not network.list_certificates(session_id, 0)
    network.check_close(session_id, requests)
    assert network.sum_counter("snapshot_proposer_timeouts") == 0


@pytest.mark.parametrize("is_reported", [False, True])
def test_pending_correction_counts_wholly_or_not_at_all(is_reported):
    network, session_id, requests = create_session(80)
    shard_index = network.assignment.placements[0].home_shard_index
    holders = list_proposers(network.roster, shard_index)
    recipients = holders[len(holders) // 2 :] if is_reported else []
    network.alter_frames([0], Register, lambda peer, frame: frame if peer in recipients else None)
    correction = network.submit_input(0, session_id)
    network.simulation.run_for(0.5)
    assert not correction.results
    network.check_close(session_id, [correction if is_reported else requests[0], *requests[1:]])
    assert network.sum_counter("fetched_table_row" if is_reported else "fetched_version_list") > 0


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    "frame_type", [WitnessAcknowledgement, SnapshotReport, SnapshotOffer, SnapshotSignature]
)
def test_quarter_fails_at_a_step_and_stays_away(frame_type, seed):
    network, session_id, requests = create_session(64, seed=seed)
    simulation, decode_frame, sent_types = network.simulation, network.get_engine(0).decode_frame, set()
    simulation.frame_listeners.append(
        lambda source, destination, data: sent_types.add(type(decode_frame(data)))
    )
    proposers = list_proposers(network.roster, seed)[:2]
    failed = proposers + simulation.random.sample(sorted(set(network.members) - set(proposers)), 14)
    network.close_sessions(session_id)
    simulation.run_until(lambda: frame_type in sent_types, 1, 0.0002)
    for member in failed:
        (simulation.pause if seed else simulation.crash)(member)
    network.check_close(session_id, requests)
    assert network.sum_counter("snapshot_proposer_timeouts") > 0


@pytest.mark.parametrize("frame_type", [SnapshotReport, SnapshotOffer, SnapshotSignature])
def test_power_loss_of_all_members_during_the_close(frame_type):
    network, session_id, requests = create_session()
    frames = network.record_frames(frame_type)
    network.close_sessions(session_id)
    network.simulation.run_until(lambda: bool(frames), 1, 0.0002)
    assert not network.certificates
    for member in network.members:
        network.simulation.restart(member)
    network.check_close(session_id, requests)


def test_any_member_fetches_a_list_from_signers_that_have_restarted():
    network, session_id, requests = create_session(80)
    network.close_sessions(session_id)
    shard_index = network.assignment.placements[0].home_shard_index
    certificate = network.wait_for_certificates(session_id)[shard_index]
    network.simulation.run_for(0.1)
    for member in network.members:
        network.simulation.restart(member)
    outsider = min(set(network.members) - set(network.assignment.shards[shard_index].holders))
    lists = []
    network.run_on_engines(
        lambda engine: engine.snapshots.lists.resolve_list(
            session_id, certificate, shard_index, lists.append
        ),
        [outsider],
    )
    network.simulation.run_until(lambda: bool(lists))
    assert lists[0].startswith(network.find_committed_version(0, session_id).digest)
    network.decide_manifest(session_id)
    network.check_total(session_id, requests)


@pytest.mark.parametrize("seed", range(4))
def test_close_finishes_after_partitions_link_losses_and_restarts(seed):
    network, session_id, requests = create_session(seed=seed, outbound_only_share=seed % 2 / 4)
    simulation, members = network.simulation, list(network.members)
    simulation.random.shuffle(members)
    simulation.partition(members[:10], members[10:])
    for _ in range(20):
        network.close_sessions(session_id)
        simulation.run_for(simulation.random.random() / 5)
        simulation.reset_link(*simulation.random.sample(members, 2))
        simulation.restart(simulation.random.choice(members))
    assert not all(network.list_certificates(session_id, index) for index in network.shard_indexes)
    simulation.heal()
    network.check_close(session_id, requests)
