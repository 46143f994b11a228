"""Which members the participation report names, and what it advises."""

import asyncio
from collections import namedtuple
from types import SimpleNamespace

import msgspec

from peermean.alliance.advice import MIN_DELAY_COUNT, advise_on_member
from peermean.node.http.participation import (
    PERSISTENT_ABSENCE_DAY_COUNT,
    Participation,
    build_participation_report,
    sample_latest_days,
    summarize_participation,
)
from peermean.protocol.sessions.outcome import compute_result, verify_outcome
from peermean.testing.checked_network import CheckedNetwork
from tests.protocol.engine.support import MEMBER, MEMBER_COUNT, MEMBERS, OTHERS, drop_frames

Row = namedtuple("Row", ["id", "status", "finished_at"])

ABSENT = "absent, or omitted by coordinator a"
INVALID = "invalid contribution, reported by a, b, c"
RESULTS = [
    Participation(["a", "rare"], {"gone": ABSENT, "idle": "no input"}),
    Participation(["a", "rare"], {"gone": ABSENT, "liar": INVALID}),
    Participation(["a", "liar"], {"gone": ABSENT, "rare": ABSENT}),
]


def test_accused_members_come_first_and_only_frequent_absence_is_persistent():
    members = summarize_participation([], RESULTS, RESULTS, {}).members
    assert [
        (m.name, m.absent_count, m.session_count, m.is_persistently_absent, m.accusations) for m in members
    ] == [
        ("liar", 0, 2, False, [INVALID]),
        ("gone", 3, 3, True, []),
        ("rare", 1, 3, False, []),
    ]


def test_one_burst_is_one_day_however_many_sessions_it_has():
    def create_rows(day, count):
        return [SimpleNamespace(status="done", finished_at=86_400 * day + index) for index in range(count)]

    assert sample_latest_days(create_rows(1, 1) + create_rows(2, 40)) == []
    rows = create_rows(0, 1) + create_rows(1, 1) + create_rows(2, 1) + create_rows(30, 40)
    assert [row.finished_at // 86_400 for row in sample_latest_days(rows)] == [30, 30, 30, 30, 2, 1]


def test_advice_needs_proof_a_node_that_stays_off_or_repeated_delays():
    delays = {"a": {"coordinator": 1}, "staller": {"coordinator": MIN_DELAY_COUNT}}
    records = summarize_participation([], RESULTS, RESULTS, delays).members

    def list_advised_names(states):
        return [record.name for record in records if advise_on_member(record, states.get(record.name))]

    assert list_advised_names({"gone": "unreachable"}) == ["liar", "gone", "staller"]
    assert list_advised_names({"gone": "ready"}) == ["liar", "staller"]


def create_session_service(network, session_ids):
    """Return the methods of member 0 that the report reads. Each session has finished on another day."""
    roster, owner = network.roster, network.get_engine(0).owner
    rows = [Row(bytes.fromhex(key), "done", 86_400 * day) for day, key in enumerate(session_ids)]

    async def render_result(session_id):
        outcome = verify_outcome(roster, owner.get_outcome(session_id))
        return msgspec.json.encode(compute_result(roster, outcome.encoded))

    return SimpleNamespace(
        find_finished_rows=lambda limit: rows,
        render_result=render_result,
        get_session=owner.get_status,
        get_outcome=owner.get_outcome,
        get_roster=lambda _: roster,
    )


def test_member_without_inputs_or_certified_votes_is_persistently_absent_only_if_it_is_not_ready():
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    drop_frames(network, "Vote", MEMBER)  # As if each vote arrived after the quorum.
    session_ids = [network.open_session(OTHERS) for _ in range(PERSISTENT_ABSENCE_DAY_COUNT)]
    for session_id in session_ids:
        network.close_session(session_id)
        network.simulation.wait_until_final(session_id, MEMBERS)
    service, name = create_session_service(network, session_ids), network.roster.members[MEMBER].name

    def list_persistent_names(is_ready):
        async def is_member_ready(_):
            return is_ready

        report = asyncio.run(build_participation_report(service, len(session_ids), {}, is_member_ready))
        return [member.name for member in report.members if member.is_persistently_absent]

    assert list_persistent_names(is_ready=False) == [name]
    assert list_persistent_names(is_ready=True) == []
