"""Delivery, catch-up and the rollback detector reject a frame with one invalid field."""

import pytest
from msgspec.structs import replace

from peermean.protocol.components.runtime import MAX_REQUESTS_PER_ROUND
from peermean.protocol.core import frames
from peermean.protocol.core.slots import compute_consensus_id
from peermean.protocol.liveness.rollback_detector import Progress
from peermean.protocol.liveness.witness import MAX_RECORD_BYTES
from peermean.protocol.sessions.announcement import Announcement, sign_announcement, sign_close
from peermean.protocol.sessions.catch_up import MAX_LISTED_SESSIONS
from peermean.protocol.sessions.registry import MAX_FORKED_SESSIONS
from peermean.statistics.spec import encode_spec
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.protocol.frame_support import decode_frame
from tests.protocol.injection_harness import (
    CONSENSUS_ID,
    IDENTITIES,
    NEIGHBOR,
    NON_NEIGHBOR,
    RECEIVER,
    ROSTER,
    SLOT_NUMBER,
    STEP_SECONDS,
    Injector,
)

UNKNOWN_ID = bytes(32)
INVENTORY = frames.Inventory(
    announcement_counts={0: 1}, open_ids=(), closed_ids=(), slot_numbers=(), forked_ids=()
)


@pytest.mark.parametrize(
    ("valid_frame", "changes"),
    [
        (frames.HistoryRequest(UNKNOWN_ID, b""), {"session_id": UNKNOWN_ID + b"\0"}),
        (frames.RouteUpdate(()), {"unusable_members": tuple(range(ROSTER.member_count))}),
        (frames.WitnessQuery(bytes(32)), {"epoch": bytes(33)}),
        (frames.WitnessStore(0, b"", epoch=bytes(32)), {"record": bytes(MAX_RECORD_BYTES + 1)}),
        (INVENTORY, {"announcement_counts": {NEIGHBOR: 1}}),
        (INVENTORY, {"open_ids": (UNKNOWN_ID,) * (MAX_LISTED_SESSIONS + 1)}),
        (INVENTORY, {"forked_ids": (UNKNOWN_ID,) * (MAX_FORKED_SESSIONS + 1)}),
    ],
)
def test_frame_past_a_limit_is_rejected(valid_frame, changes):
    injector = Injector()
    assert not injector.inject_frame(NEIGHBOR, valid_frame)
    assert injector.inject_frame(NEIGHBOR, replace(valid_frame, **changes))


def test_history_is_served_to_neighbors_only():
    assert Injector().inject_frame(NON_NEIGHBOR, frames.HistoryRequest(UNKNOWN_ID, b""))


def test_gossip_offer_needs_a_digest_of_the_right_size():
    injector = Injector().run_to_phase("agreement")
    assert not injector.inject_frame(NEIGHBOR, frames.GossipOffer(CONSENSUS_ID, 0, bytes(32)))
    assert injector.inject_frame(NEIGHBOR, frames.GossipOffer(CONSENSUS_ID, 0, bytes(33)))
    injector.assert_exact_result()


def test_replayed_decision_makes_no_honest_member_exceed_the_quota_of_its_neighbors():
    simulation = Simulation(ROSTER.member_count, seed=1)
    session, engine = FreightSession(simulation), simulation.nodes[RECEIVER].engine
    session.close()
    session.wait_for_result(simulation.list_live_members())
    head_id = engine.chain.head.context.consensus_id
    decision = engine.chain.read_decision(compute_consensus_id(simulation.roster, SLOT_NUMBER))
    replay = frames.Finished(head_id), frames.OutcomeReply(head_id, decision), frames.Close(UNKNOWN_ID)
    for _ in range(4 * MAX_REQUESTS_PER_ROUND):
        engine.receive_frames(NON_NEIGHBOR, map(frames.encode, replay))
        simulation.run_for(0.001)
    assert not any(node.engine.counters["protocol_violations"] for node in simulation.nodes)


def test_catch_up_requests_have_a_quota():
    injector, request = Injector(), frames.OutcomeRequest(UNKNOWN_ID)
    injector.simulation.run_for(3)  # The queries at the start count toward the quota.
    assert not any(injector.inject_frame(NON_NEIGHBOR, request) for _ in range(MAX_REQUESTS_PER_ROUND))
    assert injector.inject_frame(NON_NEIGHBOR, request)


@pytest.mark.parametrize(("signer", "is_closed"), [(0, True), (NEIGHBOR, False)])
def test_only_the_organizer_closes_a_session(signer, is_closed):
    injector = Injector()
    injector.inject_frame(NEIGHBOR, sign_close(IDENTITIES[signer], frames.Close(injector.session_id)))
    injector.simulation.run_for(0.01)  # A status shows only a durable close.
    assert (injector.get_status().status != "open") == is_closed


@pytest.mark.parametrize("forgery", [None, "signer", "organizer", "specification"])
def test_only_a_valid_announcement_of_an_organizer_is_stored(forgery):
    injector = Injector()
    encoded_spec = (
        b"" if forgery == "specification" else encode_spec(replace(injector.session.spec, period="1"))
    )
    announcement = sign_announcement(ROSTER, IDENTITIES[0], 1, encoded_spec)
    if forgery == "signer":
        signature = IDENTITIES[NEIGHBOR].sign(announcement.compute_session_id(ROSTER))
        announcement = replace(announcement, signature=signature)
    elif forgery == "organizer":
        announcement = sign_announcement(ROSTER, IDENTITIES[NEIGHBOR], 0, encoded_spec)
    is_rejected = injector.inject_frame(NEIGHBOR, frames.AnnouncementReply((frames.encode(announcement),)))
    assert (is_rejected, len(injector.node.engine.owner.list_sessions())) == (
        (True, 1) if forgery else (False, 2)
    )


def test_progress_record_of_a_non_neighbor_is_not_stored():
    injector = Injector()
    injector.inject_frame(NON_NEIGHBOR, frames.WitnessStore(1, b"foreign record", epoch=bytes(32)))
    injector.simulation.run_for(0.1)
    assert not any(b"foreign record" in value for value in injector.node.disk.values())


@pytest.mark.parametrize(
    "record",
    [b"\xc1", frames.encode((Progress(counter=10**9, joined_slot_number=100), bytes(64)))],
    ids=["malformed", "unsigned"],
)
def test_forged_progress_record_does_not_make_a_restarted_member_abstain(record):
    injector, epochs = Injector(), []
    simulation = injector.simulation

    def record_epoch(source, destination, data):
        frame = decode_frame(data)
        if source == RECEIVER and isinstance(frame, frames.WitnessQuery):
            epochs.append(frame.epoch)

    simulation.frame_listeners.append(record_epoch)
    simulation.partition([NEIGHBOR], [RECEIVER], one_way=True)
    simulation.restart(RECEIVER)
    simulation.run_until(lambda: epochs, step_seconds=STEP_SECONDS)
    assert injector.inject_frame(NEIGHBOR, frames.WitnessAnswer(epochs[0], record))
    simulation.run_until(lambda: injector.node.engine.owner.is_ready)
    simulation.heal()
    assert injector.node.engine.owner.is_storage_intact
    injector.assert_exact_result()


@pytest.mark.parametrize("sequence", [0, 1])
def test_announcement_of_an_unknown_organizer_is_rejected_and_leaves_no_state(sequence):
    injector = Injector()
    registry = injector.simulation.nodes[RECEIVER].engine.lifecycle.registry
    for organizer in (-1, NEIGHBOR, ROSTER.member_count):
        reply = frames.AnnouncementReply((frames.encode(Announcement(organizer, sequence, b"")),))
        assert injector.inject_frame(NEIGHBOR, reply)
    assert registry._invalid_ids.keys() <= ROSTER.organizers
