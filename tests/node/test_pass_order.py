"""Which session is a pass, if a cheating organizer has announced it several times."""

import asyncio
from itertools import permutations
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from peermean.api.documents import SessionInfo
from peermean.errors import ConflictError
from peermean.membership.identity import Identity
from peermean.membership.policy import Policy, SessionPolicy
from peermean.membership.roster import create_local_roster
from peermean.owner.passes.answers import PassAnswerer
from peermean.owner.passes.progress import Progress, ProgressReader
from peermean.owner.sessions import MemberSessions
from peermean.protocol.chain.refusals import CANCELLATION_REASON, compute_min_input_count
from peermean.protocol.core.slots import compute_consensus_id
from peermean.protocol.sessions.outcome import Outcome
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.profit.search import PriceSearch
from peermean.statistics.results import LaneResult, SessionResult
from peermean.statistics.spec import Objective, SessionSpec
from peermean.testing.simulator import override_protocol

NAMES = [f"member-{index:04}" for index in range(12)]
ROSTER = create_local_roster(
    [Identity.from_seed(name, bytes([index]) * 32) for index, name in enumerate(NAMES)],
    [f"127.0.0.1:{9000 + index}" for index in range(12)],
)
SPEC = SessionSpec(
    "profit", "1", [LaneSpec("A-B", 1000, 5000)], max_volume=1000, objective=Objective("profit", pass_count=2)
)
FIRST_ID = "0" * 64
FIRST_LANES = [LaneResult("A-B", 12, starting_price=2000.0, starting_weight=1200.0)]
FIRST_RESULT = SessionResult(FIRST_ID, "profit", "1", NAMES, {}, FIRST_LANES)
PASS_SPEC = PriceSearch.from_first_pass(SPEC, FIRST_RESULT, NAMES, 1).create_pass_spec()


def create_attempt(slot_number, state, roster_version=1):
    """The ID ends with `slot_number`, and falls as that rises."""
    status, reason = ("refused", CANCELLATION_REASON) if state == "cancelled" else (state, None)
    arguments = f"{9 - slot_number}{slot_number:063}", "", "", status, reason, "", False, None, []
    return SessionInfo(*arguments, roster_version=roster_version)


class StoredSessions(MemberSessions):
    """The part of `MemberSessions` that `ProgressReader` uses. `attempts` are in the order of arrival."""

    def __init__(self, attempts):
        self.attempts = attempts
        self.late_ids = set()
        """The attempts that were announced after all others had finished."""

    def find_rows(self, query):
        return [
            SimpleNamespace(
                id=bytes.fromhex(item.id), announced_at=2 * (item.id in self.late_ids), finished_at=1
            )
            for item in self.attempts
        ]

    def get_session(self, session_id):
        first = SessionInfo(FIRST_ID, "", "", "done", None, "", False, None, [], roster_version=1)
        return next(item for item in (first, *self.attempts) if item.id == session_id)

    def get_spec(self, session_id):
        return SPEC if session_id == FIRST_ID else PASS_SPEC

    def get_organizer(self, session_id):
        return NAMES[0]

    def get_roster(self, session_id):
        return ROSTER

    def get_outcome(self, session_id):
        return session_id[-1].encode()

    async def compute_result(self, session_id):
        lanes = [LaneResult("A-B", 12, float(session_id[-1]))]
        return FIRST_RESULT if session_id == FIRST_ID else SessionResult(session_id, "", "", NAMES, {}, lanes)


@pytest.fixture(autouse=True)
def decode_slot_numbers(monkeypatch):
    def decode_outcome(data):
        certificate = SimpleNamespace(consensus_id=compute_consensus_id(ROSTER, int(data)))
        return Outcome(b"", None, None, certificate, format_version=5)

    monkeypatch.setattr("peermean.owner.passes.progress.decode_outcome", decode_outcome, raising=False)


def read_report(reader):
    return asyncio.run(reader.read_report(FIRST_ID))


@pytest.mark.parametrize(
    ("attempts", "status", "result_index"),
    [
        ([(1, "done"), (2, "open")], "done", 0),
        ([(1, "done"), (2, "cancelled")], "done", 0),
        ([(1, "done"), (2, "refused"), (3, "refused"), (4, "refused")], "done", 0),
        ([(1, "done"), (2, "done")], "done", 0),
        ([(1, "refused"), (2, "done"), (3, "done")], "done", 1),
        ([(1, "cancelled", 1), (2, "done", 2)], "done", 1),
        ([(1, "cancelled"), (2, "done")], "stopped", None),
        ([(1, "cancelled"), (2, "open")], "stopped", None),
        ([(1, "running"), (2, "cancelled")], "running", None),
    ],
)
def test_every_order_of_arrival_gives_one_report(attempts, status, result_index):
    attempts = [create_attempt(*item) for item in attempts]
    report, *others = (read_report(ProgressReader(StoredSessions(item))) for item in permutations(attempts))
    assert others == [report] * len(others)
    assert report.status == status
    expected_ids = [] if result_index is None else [attempts[result_index].id]
    assert [item.session for item in report.passes[1:]] == expected_ids


@pytest.mark.parametrize("refusals", [[(1, "cancelled")], [(1, "refused"), (2, "refused"), (3, "refused")]])
def test_stop_awaits_an_earlier_attempt_whose_result_would_override_it(refusals):
    sessions = StoredSessions([create_attempt(4, "open", 2), *(create_attempt(*item) for item in refusals)])
    reader = ProgressReader(sessions)
    assert read_report(reader).status == "running"
    with pytest.raises(ConflictError, match="no pass of session"):
        asyncio.run(PassAnswerer(sessions, reader, None, ()).get_question(FIRST_ID))
    for state, status in (("refused", "stopped"), ("done", "done")):
        sessions.attempts[0] = create_attempt(4, state, 2)
        assert read_report(ProgressReader(sessions)).status == status


@pytest.mark.parametrize("roster_version", [1, 2])
@pytest.mark.parametrize("state", ["open", "running", "refused"])
def test_attempt_after_a_stop_does_not_resume_the_session(state, roster_version):
    sessions = StoredSessions([create_attempt(1, "cancelled"), create_attempt(2, state, roster_version)])
    sessions.late_ids.add(sessions.attempts[1].id)
    assert read_report(ProgressReader(sessions)).status == "stopped"


def test_later_pass_needs_as_many_inputs_as_the_first():
    """Otherwise 7 colluders of 40 members could isolate an answer, where the first pass takes 9."""
    names = [f"member-{index:04}" for index in range(40)]
    roster = create_local_roster(
        [Identity.from_seed(name, bytes([index]) * 32) for index, name in enumerate(names)],
        [f"127.0.0.1:{9000 + index}" for index in range(40)],
        Policy(sessions=SessionPolicy()),
    )
    assert compute_min_input_count(roster, SPEC) == 10
    for first_count, expected_count in ((10, 10), (13, 10), (20, 15)):
        result = SessionResult(FIRST_ID, "profit", "1", names[:first_count], {}, FIRST_LANES)
        pass_spec = Progress.from_first_pass(SPEC, result, roster).next_spec
        assert compute_min_input_count(roster, pass_spec) == expected_count
        assert pass_spec.later_pass.members == tuple(names[:first_count])


def test_node_that_fetches_a_later_cancellation_first_catches_up():
    sessions = StoredSessions([create_attempt(2, "cancelled")])
    reader = ProgressReader(sessions)
    assert read_report(reader).status == "stopped"
    sessions.attempts.append(create_attempt(1, "done"))
    assert read_report(reader) == read_report(ProgressReader(StoredSessions(sessions.attempts[1:])))


@pytest.mark.parametrize(
    ("protocol_version", "light_count", "status", "member_count", "min_input_count"),
    [
        (6, 4, "running", 12, 12),
        (6, 5, "stopped", 12, 13),
        (7, 5, "running", 17, 9),
        (7, 100, "running", 112, 9),
    ],
)
def test_light_inputs_stop_the_passes_only_under_protocol_6(
    protocol_version, light_count, status, member_count, min_input_count
):
    result = replace(FIRST_RESULT, counted=[*NAMES, *(f"light-{index}" for index in range(light_count))])
    sessions = StoredSessions([])
    sessions.get_roster = lambda _: override_protocol(ROSTER, protocol_version)
    sessions.compute_result = AsyncMock(return_value=result)
    reader = ProgressReader(sessions)
    assert read_report(reader).status == status
    later_pass = asyncio.run(reader.read_progress(FIRST_ID)).next_spec.later_pass
    assert (len(later_pass.members), later_pass.min_input_count) == (member_count, min_input_count)
