"""Which members the participation report names, and what it advises."""

from types import SimpleNamespace

from peermean.alliance.advice import MIN_DELAY_COUNT, advise_on_member
from peermean.node.http.participation import Participation, sample_latest_days, summarize_participation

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
