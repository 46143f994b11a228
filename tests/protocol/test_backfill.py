"""A member with an empty disk contributes before it has the old sessions, and keeps their locks."""

import pytest
from msgspec.structs import replace

from peermean.errors import ConflictError, UnavailableError
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.frames import (
    AnnouncementReply,
    AnnouncementRequest,
    Inventory,
    PeriodReply,
    PeriodRequest,
    encode,
)
from peermean.protocol.engine import lifecycle
from peermean.protocol.sessions.announcement import sign_announcement
from peermean.protocol.sessions.backfill import MAX_SESSIONS_PER_PERIOD
from peermean.protocol.sessions.history import compute_topic_digest
from peermean.statistics.spec import encode_spec
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.protocol.chain_support import MEMBERS, deliver_frames
from tests.protocol.frame_support import decode_frame

MEMBER = 5
OLD_SESSION_COUNT = 6


class Scenario:
    """MEMBER restarts with an empty disk, and gets no batch of old sessions while `is_backfill_blocked`."""

    def __init__(self):
        simulation = self.simulation = Simulation(len(MEMBERS), seed=1)
        self.old_sessions, self.results = [], []
        for number in range(OLD_SESSION_COUNT):
            self.old_sessions.append(session := FreightSession(simulation, number, dense=True))
            session.close()
            self.results.append(session.wait_for_result(MEMBERS))
        simulation.run_for(60)
        self.neighbors = simulation.roster.neighbors[MEMBER]
        self.is_backfill_blocked = True
        self.forged_answers = {}
        """Per neighbor, the fields that it forges, or None if it is silent."""
        self._transmit, simulation.transmit = simulation.transmit, self._transmit_frame
        simulation.crash(MEMBER)
        simulation.nodes[MEMBER].disk = {}
        simulation.restart(MEMBER)
        simulation.run_until(lambda: self.owner.is_ready)
        assert self.owner.skipped_session_count >= OLD_SESSION_COUNT - 1

    @property
    def owner(self):
        return self.simulation.nodes[MEMBER].engine.owner

    def submit_to_period(self, number, **fields):
        session = FreightSession(self.simulation, number, submitters=[], dense=True, **fields)
        self.simulation.run_for(5)
        self.simulation.submit(MEMBER, session.id, session.market.get_submission(MEMBER))
        return session

    def _transmit_frame(self, source, destination, data):
        frame = decode_frame(data)
        if isinstance(frame, AnnouncementRequest) and source == MEMBER and self.is_backfill_blocked:
            if frame.first_sequence == 0:
                return
        elif isinstance(frame, Inventory):  # The period check must not rely on the spreading of forks.
            data = encode(replace(frame, forked_ids=()))
        elif isinstance(frame, PeriodReply) and source in self.forged_answers:
            if self.forged_answers[source] is None:
                return
            data = encode(replace(frame, **self.forged_answers[source]))
        self._transmit(source, destination, data)


@pytest.fixture
def scenario(monkeypatch):
    monkeypatch.setattr(lifecycle, "MIN_SKIPPED_COUNT", 4)
    return Scenario()


def test_member_is_counted_at_once_and_gets_the_old_results_in_order_despite_a_restart(scenario):
    simulation, session = scenario.simulation, scenario.submit_to_period(OLD_SESSION_COUNT)
    histories = simulation.nodes[MEMBER].engine.lifecycle.histories
    assert histories.get_latest_id("freight").hex() == scenario.old_sessions[-1].id
    for member in set(MEMBERS) - {MEMBER}:
        simulation.submit(member, session.id, session.market.get_submission(member))
    session.close()
    assert session.list_counted(session.wait_for_result(MEMBERS)) == list(MEMBERS)
    simulation.restart(MEMBER)
    assert scenario.owner.skipped_session_count > 0
    scenario.is_backfill_blocked = False
    assert [item.wait_for_result([MEMBER]) for item in scenario.old_sessions] == scenario.results
    assert scenario.owner.skipped_session_count == 0
    listed_ids = [status.id for status in scenario.owner.list_sessions()]
    assert listed_ids == [item.id for item in (*scenario.old_sessions, session)]
    with pytest.raises(ConflictError, match="already have a submission"):
        scenario.submit_to_period(0)


@pytest.mark.parametrize(
    "forged_answer", [{"session_ids": ()}, {"session_ids": (bytes(32),)}, {"result_count": 999}, None]
)
def test_skipped_period_stays_locked_and_a_new_one_opens_despite_lying_neighbors(scenario, forged_answer):
    scenario.forged_answers = dict.fromkeys(scenario.neighbors[:FAULT_BOUND], forged_answer)
    with pytest.raises(
        ConflictError, match=f"already have a submission in session {scenario.old_sessions[2].id}"
    ):
        scenario.submit_to_period(2)
    scenario.submit_to_period(OLD_SESSION_COUNT)
    assert scenario.owner.skipped_session_count > 0


def test_decoy_with_the_sequence_number_of_a_skipped_session_does_not_unlock_its_period(
    scenario, monkeypatch
):
    monkeypatch.setattr("peermean.protocol.sessions.registry.MAX_FORKED_SESSIONS", 0)
    simulation, session = scenario.simulation, scenario.old_sessions[2]
    identity, spec = simulation.nodes[0].engine.services.identity, replace(session.spec, topic="decoy")
    decoy = sign_announcement(simulation.roster, identity, 2, encode_spec(spec))
    deliver_frames(simulation, MEMBER, AnnouncementReply((encode(decoy),)))
    simulation.run_for(1)
    registry = simulation.nodes[MEMBER].engine.lifecycle.registry
    assert registry.get_record(decoy.compute_session_id(simulation.roster)).is_backfilled
    with pytest.raises(ConflictError, match=f"already have a submission in session {session.id}"):
        scenario.submit_to_period(2)


def test_unfetched_results_count_toward_the_exposure_budget_despite_lying_neighbors(scenario):
    scenario.forged_answers = {neighbor: {"result_count": 0} for neighbor in scenario.neighbors[:FAULT_BOUND]}
    ledger = scenario.simulation.nodes[MEMBER].engine.lifecycle.submissions.exposure
    ledger._budget = OLD_SESSION_COUNT
    with pytest.raises(UnavailableError, match="still fetching"):
        scenario.submit_to_period(OLD_SESSION_COUNT, mode="protected")
    ledger._budget += 1
    scenario.submit_to_period(OLD_SESSION_COUNT + 1, mode="protected")


def test_session_takes_no_input_with_too_few_answers_until_the_backfill_ends(scenario):
    scenario.forged_answers = dict.fromkeys(scenario.neighbors[2 * FAULT_BOUND :])
    with pytest.raises(UnavailableError):
        scenario.submit_to_period(OLD_SESSION_COUNT)
    scenario.is_backfill_blocked = False
    scenario.simulation.run_until(lambda: scenario.owner.skipped_session_count == 0)
    scenario.submit_to_period(OLD_SESSION_COUNT + 1)


def test_only_a_neighbor_with_every_requested_announcement_answers(scenario):
    simulation, replies = scenario.simulation, []
    complete_member = scenario.neighbors[0]
    record = simulation.nodes[complete_member].engine.lifecycle.registry.list_records()[2]
    simulation.transmit = lambda source, _, data: replies.append((source, decode_frame(data)))
    request = PeriodRequest(
        compute_topic_digest("freight"), record.compute_period_digest(), {0: OLD_SESSION_COUNT}
    )
    deliver_frames(simulation, MEMBER, request)
    deliver_frames(simulation, complete_member, request, replace(request, announcement_counts={0: 99}))
    simulation.run_for(0.01)
    replies = [item for item in replies if isinstance(item[1], PeriodReply)]
    assert replies == [(complete_member, PeriodReply(request, (record.session_id,), OLD_SESSION_COUNT))]


def test_invalid_period_frames_are_violations():
    simulation = Simulation(len(MEMBERS), seed=1)
    engine, neighbors = simulation.nodes[MEMBER].engine, simulation.roster.neighbors[MEMBER]
    stranger = min(set(MEMBERS) - {MEMBER, *neighbors})
    request = PeriodRequest(bytes(32), bytes(12), {0: 1})
    frames = [
        (stranger, request),
        (neighbors[0], replace(request, period_digest=b"")),
        (neighbors[0], replace(request, announcement_counts={7: 1})),
        (stranger, PeriodReply(request, (), 0)),
        (neighbors[0], PeriodReply(request, (b"",) * (MAX_SESSIONS_PER_PERIOD + 1), 0)),
    ]
    for peer, frame in frames:
        engine.receive_frames(peer, [encode(frame)])
    assert engine.counters["protocol_violations"] == len(frames)
