"""Light members' inputs in the simulator, with faults and cheaters."""

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.crypto.field import ELEMENT_SIZE
from peermean.decoding import ProtocolViolationError
from peermean.errors import ConflictError, LimitExceededError, UnavailableError
from peermean.membership.identity import Identity
from peermean.membership.roster import create_local_roster
from peermean.protocol.chain.slot import LATER_PASS_REASON
from peermean.protocol.core.frames import Finished, Probe, encode
from peermean.protocol.delivery.fragments import MAX_ASSEMBLED_BYTES
from peermean.protocol.delivery.tunnel import QUEUE_TIMEOUT_SECONDS, Tunneled
from peermean.protocol.engine.light_service import MAX_FRAMES_PER_SECOND
from peermean.protocol.entry import frames
from peermean.protocol.entry.prekey_directory import PrekeyNotice
from peermean.protocol.light.proofs import build_admission_proof, verify_admission_proof
from peermean.protocol.light.roles import LightEntry
from peermean.protocol.sessions.announcement import (
    MAX_FULL_LENGTH_INDEX_COUNT,
    OFFSET_HEADER_BYTES,
    _check_offset_size,
)
from peermean.protocol.sessions.outcome import decode_outcome
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.statistics.plan import Plan
from peermean.statistics.validation import MAX_MEMBER_COUNT
from peermean.testing.cheaters.false_offsets import FalseOffsetEntry
from peermean.testing.cheaters.out_of_range import FORGED_DIGIT, LOWEST_DIGIT_ROW
from peermean.testing.light_network import LightSimulation
from peermean.testing.resources import Resources
from tests.protocol.test_largest_sessions import AVERAGES, CURVE, create_longest_spec

EXACT = {"mode": "exact", "statistics": ["mean"]}
FULL = list(range(12))


def create_network(light_count=3, seed=1, member_count=12, **options):
    return LightSimulation(member_count, light_count, seed, **options)


def check_means(network, session_id, counted, replaced=None):
    submissions = {member: network.markets[session_id].get_submission(member) for member in counted}
    submissions |= replaced or {}
    present = np.array([item.present for item in submissions.values()])
    costs = np.array([item.costs for item in submissions.values()])
    scale = network.nodes[0].engine.owner.get_spec(session_id).scale
    lanes = network.get_result(0, session_id).lanes
    assert [lane.count for lane in lanes] == present.sum(axis=0).tolist()
    expected = (costs * present).sum(axis=0) / present.sum(axis=0) / scale
    assert [lane.mean for lane in lanes] == pytest.approx(expected.tolist(), abs=1 / scale)


def count_events(network, name):
    return sum(network.nodes[member].engine.counters[name] for member in network.full_members)


def settle_outcome(network, member, session_id):
    record = network.start_process(member, session_id)
    network.get_light_engine(member).add_outcome(
        record, network.nodes[0].engine.owner.get_outcome(session_id)
    )
    network.run_for(0.1)
    return record


def test_submission_correction_and_withdrawal_count_as_acknowledged():
    network = create_network(light_count=4)
    session_id = network.open_session("1", FULL, **EXACT)
    network.submit_light_inputs(session_id, [12, 13, 14])
    correction = network.markets[session_id].advance_period().get_submission(13)
    network.wait_for_acknowledgement(
        network.start_light_request(13, session_id, correction),
        network.start_light_request(14, session_id, None),
    )
    assert network.finish_session(session_id) == [*FULL, 12, 13]
    check_means(network, session_id, [*FULL, 12, 13], {13: correction})
    assert list(network.get_result(0, session_id).excluded) == ["light-0014", "light-0015"]
    assert [settle_outcome(network, member, session_id).is_counted for member in (13, 14)] == [True, False]
    assert (
        count_events(network, "protocol_violations")
        == count_events(network, "light_protocol_violations")
        == 0
    )
    network.run_for(QUEUE_TIMEOUT_SECONDS + 5)
    assert not any(network.nodes[member].engine.services.tunnel._senders for member in FULL)


def test_protected_sessions_use_the_certified_history_and_the_exposure_budget():
    network = create_network(light_count=1)
    for period in "12":
        session_id = network.open_session(period, FULL, mode="protected")
        network.submit_light_inputs(session_id, [12])
        lifecycle, key = network.nodes[0].engine.lifecycle, bytes.fromhex(session_id)
        proof = build_admission_proof(network.roster, lifecycle, key)
        assert network.finish_session(session_id) == [*FULL, 12]
        network.run_for(3)
    (history,) = proof.histories
    assert settle_outcome(network, 12, session_id).is_counted
    assert network.get_light_engine(12).submissions.exposure.build_report().cost_sets
    for forged in (
        replace(proof, histories=()),
        replace(proof, histories=(replace(history, summary=history.summary + b"\0"),)),
        replace(proof, decision=proof.decision[:-5] + bytes(5)),
    ):
        with pytest.raises(ProtocolViolationError):
            verify_admission_proof(network.roster, key, forged)
    with pytest.raises(ProtocolViolationError, match="does not admit"):
        verify_admission_proof(network.roster, bytes(32), proof)


@pytest.mark.parametrize("seed", range(3))
def test_inputs_pass_dead_gateways_outbound_only_holders_and_link_resets(seed):
    network = create_network(
        2, seed, 24, resources=Resources(outbound_only_share=0.25), max_delay_seconds=0.03
    )
    session_id = network.open_session("1", range(24), **EXACT)
    gateways = [member for member in network.roster.list_gateways(24) if member]
    network.pause(gateways[0])
    network.crash(gateways[1])
    calls = [
        network.start_light_request(member, session_id, network.markets[session_id].get_submission(member))
        for member in (24, 25)
    ]
    for _ in range(5):
        network.run_for(network.random.uniform(0, 0.2))
        network.reset_link(24, network.random.choice(gateways))
    network.wait_for_acknowledgement(*calls)
    assert network.finish_session(session_id) == list(range(26))
    check_means(network, session_id, range(26))


@pytest.mark.parametrize("seed", range(4))
def test_interrupted_correction_counts_wholly_or_not_at_all(seed):
    network = create_network(1, seed)
    session_id = network.open_session("1", FULL, **EXACT)
    network.submit_light_inputs(session_id, [12])
    correction = network.markets[session_id].advance_period().get_submission(12)
    network.start_light_request(12, session_id, correction)
    network.nodes[12].commits_until_crash = 1 + seed
    network.run_for(2)
    record = network.open_light_session(12, session_id)
    network.run_for(2)
    assert network.get_light_engine(12).get_input_status(record) == "committed"
    stored = network.get_light_engine(12).submissions.read_submission(record)
    assert network.finish_session(session_id) == [*FULL, 12]
    check_means(network, session_id, [*FULL, 12], {12: stored})


def test_lost_disk_can_withdraw_and_is_counted_once_per_period():
    network = create_network(light_count=2)
    first_id = network.open_session("1", FULL[:6], **EXACT)
    network.submit_light_inputs(first_id, [12, 13])
    second_id = network.open_session("1", FULL[6:], lane_count=5, **EXACT)
    with pytest.raises(ConflictError, match="period"):
        network.submit_light_inputs(second_id, [12])
    for member in (12, 13):
        network.crash(member)
        network.nodes[member].disk = {}
    network.wait_for_acknowledgement(network.start_light_request(13, first_id, None))
    network.submit_light_inputs(second_id, [12, 13])
    assert network.finish_session(first_id) == [*FULL[:6], 12]
    assert network.finish_session(second_id) == [*FULL[6:], 13]
    check_means(network, second_id, [*FULL[6:], 13])


def test_light_member_can_request_a_deferred_admission():
    network = create_network(light_count=1)
    network.open_session("1", FULL)
    session_id = network.open_session("2", [])
    network.run_for(3)
    record = network.start_process(12, session_id)
    network.get_light_engine(12).request_admission(record)
    network.run_for(1)
    network.submit_light_inputs(session_id, [12])
    assert network.nodes[0].engine.owner.get_status(session_id).early_submitter == "light-0012"


def test_light_inputs_meet_no_minimum_of_turnout():
    network = create_network(light_count=8)
    session_id = network.open_session("1", [3], **EXACT)
    network.submit_light_inputs(session_id, network.light_members)
    assert network.finish_session(session_id) == []
    reason = network.nodes[0].engine.owner.get_status(session_id).reason
    assert reason.startswith("too few inputs: 1 of")
    assert "light members do not count" in reason


def open_later_pass(monkeypatch, network, members):
    """All full members send an input. The patch stands for the cheaters, and for the nodes' own answers."""
    save_submission = SubmissionStore.save_submission

    def save_to_any_session(self, record, spec, *arguments, **options):
        return save_submission(self, record, replace(spec, later_pass=None), *arguments, **options)

    monkeypatch.setattr(SubmissionStore, "save_submission", save_to_any_session)
    later_pass = {"first_session": "0" * 64, "previous_session": "0" * 64, "number": 2, "min_input_count": 9}
    later_pass["members"] = [network.roster.all_members[member].name for member in members]
    return network.open_session("1", FULL, later_pass=later_pass, **EXACT)


def test_later_pass_counts_only_the_members_of_the_first(monkeypatch):
    network = create_network()
    session_id = open_later_pass(monkeypatch, network, FULL[:9])
    assert network.finish_session(session_id) == FULL[:9]
    check_means(network, session_id, FULL[:9])
    reasons = network.get_result(0, session_id).excluded
    assert {reasons[member.name] for member in network.roster.members[9:]} == {LATER_PASS_REASON}


def test_colluders_cannot_fill_the_turnout_of_a_later_pass(monkeypatch):
    network = create_network()
    session_id = open_later_pass(monkeypatch, network, FULL[:8])
    assert network.finish_session(session_id) == []
    reason = network.nodes[0].engine.owner.get_status(session_id).reason
    assert reason.startswith("too few inputs: 8 of the required 9; 4 more")
    assert reason.endswith("were not counted in the first pass")


def test_later_pass_counts_no_light_input_under_protocol_6(monkeypatch):
    network = create_network(protocol_version=6)
    session_id = open_later_pass(monkeypatch, network, [*FULL, *network.light_members])
    network.submit_light_inputs(session_id, network.light_members)
    assert network.finish_session(session_id) == FULL
    check_means(network, session_id, FULL)
    assert set(network.get_result(0, session_id).excluded.values()) == {LATER_PASS_REASON}


def test_bounds_of_a_result_allow_for_the_counted_light_liars():
    network, bounds = create_network(light_count=8), []
    for light_count in (0, 1, 4):
        session_id = network.open_session(str(light_count), FULL, **EXACT)
        network.submit_light_inputs(session_id, network.light_members[:light_count])
        network.finish_session(session_id)
        part = decode_outcome(network.nodes[0].engine.owner.get_outcome(session_id)).create_part(
            network.roster
        )
        bounds.append(part.layout.threshold.read_liar_bound(part.totals.total))
    assert bounds == [0, 1, 2]


def test_input_out_of_range_is_never_certified():
    network = create_network(light_count=2)
    session_id = network.open_session("1", FULL, **EXACT)
    call = network.start_light_request(12, session_id, network.markets[session_id].get_submission(12))
    layout = network.get_light_engine(12).plans[bytes.fromhex(session_id)].layout
    build_witness = layout.build_witness

    def forge_witness(*arguments):
        witness = build_witness(*arguments)
        witness.blocks = [block.astype("uint32") for block in witness.blocks]
        witness.blocks[0][LOWEST_DIGIT_ROW] = FORGED_DIGIT
        return witness

    layout.build_witness = forge_witness
    with pytest.raises(UnavailableError, match="unchanged"):
        network.wait_for_acknowledgement(call)
    assert count_events(network, "entry_invalid_proofs") > 0
    network.submit_light_inputs(session_id, [13])
    assert network.finish_session(session_id) == [*FULL, 13]
    check_means(network, session_id, [*FULL, 13])


def test_false_shares_of_a_light_member_change_no_sum_and_bar_its_later_inputs(monkeypatch):
    network = create_network(light_count=1)
    session_id = network.open_session("1", FULL, **EXACT)
    with monkeypatch.context() as patch:
        patch.setattr(LightEntry, "submitter_class", FalseOffsetEntry.submitter_class)
        network.submit_light_inputs(session_id, [12])
    network.run_for(5)
    assert all(
        network.nodes[item].engine.chain.pipeline.entry.context.fraudulent_dealers == {12} for item in FULL
    )
    correction = network.markets[session_id].advance_period().get_submission(12)
    with pytest.raises(UnavailableError, match="unchanged"):
        network.wait_for_acknowledgement(network.start_light_request(12, session_id, correction))
    assert network.finish_session(session_id) == [*FULL, 12]
    check_means(network, session_id, [*FULL, 12])


def test_member_without_a_working_issuer_deals_its_own_mask():
    network = create_network(light_count=1)
    session_id = network.open_session("1", FULL, **EXACT)
    for member in FULL:
        network.nodes[member].engine.chain.pipeline.entry.issuer._mask_counts[bytes.fromhex(session_id)][
            12
        ] = 99
    network.submit_light_inputs(session_id, [12])
    assert network.get_light_engine(12).services.counters["entry_self_issued_masks"] == 1
    assert network.finish_session(session_id) == [*FULL, 12]
    check_means(network, session_id, [*FULL, 12])


def test_cheating_light_member_has_no_role_of_a_node_and_gets_no_gateway_blamed():
    network = create_network(light_count=2)
    session_id = network.open_session("1", FULL, **EXACT)
    network.open_light_session(12, session_id)
    services, gateway = network.get_light_engine(12).services, network.roster.list_gateways(12)[0]
    forbidden = Finished(bytes(32)), PrekeyNotice(()), frames.OffsetRequest(())
    for frame in forbidden:
        services.multicast_frame(FULL, frame)
    for member in FULL:
        for source, destination in ((12, member), (13, member), (member, 13), (12, 13), (-1, 12), (12, 99)):
            network.transmit(12, gateway, encode(Tunneled(source, destination, bytes(64))))
    network.transmit(12, gateway, encode(Probe(b"")))
    network.run_for(1)
    assert count_events(network, "light_protocol_violations") == len(forbidden) * len(FULL)
    for _ in range(3 * MAX_FRAMES_PER_SECOND):
        services.send_frame(5, Probe(b""))
    network.submit_light_inputs(session_id, [13])
    assert count_events(network, "light_throttled_frames") >= MAX_FRAMES_PER_SECOND
    assert count_events(network, "protocol_violations") == 0
    assert network.finish_session(session_id) == [*FULL, 13]


def test_two_cheating_issuers_cannot_thin_the_prekeys():
    network = create_network(light_count=1)
    session_id = network.open_session("1", FULL, **EXACT)
    issuers = network.roster.placements[12].issuers
    for issuer in issuers[:2]:
        services = network.nodes[issuer].engine.services
        directory = network.nodes[issuer].engine.chain.pipeline.entry.context.prekey_directory
        notice = PrekeyNotice(tuple(directory.bundles.values())[:9], is_complete=True)
        directory.handle_query = lambda peer, _, services=services, notice=notice: services.send_frame(
            peer, notice
        )
    for issuer in issuers[2:]:
        network.partition([issuer], network.roster.list_gateways(12))
        network.partition([issuer], [12])
    network.call_later(1.0, network.heal)
    network.submit_light_inputs(session_id, [12])
    assert network.get_light_engine(12).services.counters["entry_missing_prekeys"] == 0


def test_session_whose_offsets_would_exceed_a_frame_is_refused():
    identities = [Identity.from_seed(f"m{index}", index.to_bytes(32)) for index in range(10)]
    roster = create_local_roster(identities[1:], ["127.0.0.1:1"] * 9, None, 0, identities[:1])
    roster.total_member_count = MAX_MEMBER_COUNT
    fields = {"statistics": [*AVERAGES, "median"], "objective": CURVE}
    spec = create_longest_spec(fields, 0, MAX_MEMBER_COUNT)
    _check_offset_size(roster, replace(spec, lanes=spec.lanes[:1000]))
    with pytest.raises(LimitExceededError, match="split the catalog"):
        _check_offset_size(roster, spec)
    length = Plan(spec, MAX_MEMBER_COUNT, 5, b"", 0).layout.length
    assert MAX_FULL_LENGTH_INDEX_COUNT * ELEMENT_SIZE * length + OFFSET_HEADER_BYTES < MAX_ASSEMBLED_BYTES


def test_result_is_rejected_if_the_gateways_have_refused_its_session():
    network = LightSimulation(12, 1, seed=1)
    network.finish_session(session_id := network.open_session("1", range(12)))
    outcome, member = network.nodes[0].engine.owner.get_outcome(session_id), network.light_members[0]
    record, engine = network.start_process(member, session_id), network.get_light_engine(member)
    with pytest.raises(ProtocolViolationError, match="contradicts"):
        engine.add_outcome(record, outcome, status="refused")
    engine.add_outcome(record, outcome, status="done")
    assert record.finished_at is not None
