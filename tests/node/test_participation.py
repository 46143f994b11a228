from peermean.node.http.participation import Participation, summarize_participation

ABSENT = "absent, or omitted by coordinator a"
INVALID = "invalid contribution, reported by a, b, c"


def test_accused_members_come_first_and_only_frequent_absence_is_persistent():
    results = [
        Participation(["a", "rare"], {"gone": ABSENT, "idle": "no input"}),
        Participation(["a", "rare"], {"gone": ABSENT, "liar": INVALID}),
        Participation(["a", "liar"], {"gone": ABSENT, "rare": ABSENT}),
    ]
    members = summarize_participation([], results).members
    assert [
        (m.name, m.absent_count, m.session_count, m.is_persistently_absent, m.accusations) for m in members
    ] == [
        ("liar", 0, 2, False, [INVALID]),
        ("gone", 3, 3, True, []),
        ("rare", 1, 3, False, []),
    ]
