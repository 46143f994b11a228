"""On running nodes, a standing file means what it does by hand, whatever the organizer chooses."""

import os
import re
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest

from peermean.errors import ConflictError, InvalidInputError
from peermean.files.options import ReadOptions
from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until
from tests.node.test_consent import has_warning

WEIGHTED = {"statistics": ["weighted_mean"], "max_volume": 1000}
ROWS = {"volume_source": "rows"}
FILES = {
    "credit": ("lane,cost\nA,2400\nA,-150\n", ROWS, "as in a credit note"),
    "lone-credit": ("lane,cost\nB,2400\nA,-150\n", ROWS, "is negative|-150.0 is outside"),
    "part": ("lane,cost\nA,1850\nA,75\n", ROWS, "below the lane's range"),
    "rate": ("lane,miles,rpm,volume\nA,716,2.50,4\n", {"cost_column": "rpm"}, [(1790, 4)]),
    "whole-dollars": ("lane,cost,volume\nA,950,120\n", {}, [(950, 120)]),
}
"""Each file has its options, and the expected error or input."""
EXPORTED_AT = datetime(2027, 1, 3, tzinfo=UTC).timestamp()
DATED = {"date_column": "shipped"}
RULES = {name: options for name, (_, options, _) in FILES.items()}
RULES |= dict.fromkeys(("daily", "weekly", "monthly", "pending", "locked"), DATED)
RULES |= dict.fromkeys(("2026-12", "2026-Q4", "2026"), DATED)
RULES |= {name: {} for name in ("saved", "withdrawn", "freed", "revoked", "zero", "late", "notices")}
RULES["markets"] = {}


def configure_rules(cluster):
    rules = [("named", "named-{period}.csv", {})]
    rules += [(topic, f"{topic}.csv", options) for topic, options in RULES.items()]
    with Path(cluster.nodes[1].config_file).open("a") as file:
        for topic, name, options in rules:
            table = ", ".join(f'{key} = "{value}"' for key, value in options.items())
            file.write(f'\n[[standing_submissions]]\ntopic = "{topic}"\nfile = "{name}"\n')
            file.write(f"read_options = {{ {table} }}\nreuse_file = true\n")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), configure_rules) as running_cluster:
        yield running_cluster


@pytest.fixture
def member(cluster):
    return cluster.nodes[1].create_client()


def write_file(cluster, name, text, modified_at=None):
    file = Path(cluster.nodes[1].config_file).with_name(f"{name}.csv")
    (temporary := file.with_suffix(".tmp")).write_text(text)
    os.utime(temporary, (modified_at or time.time() - 60,) * 2)
    temporary.replace(file)


def announce_session(cluster, topic, period="2027-01", minimum=400, maximum=6000, names="AB", **fields):
    lanes = [{"lane": name, "min": minimum, "max": maximum} for name in names]
    document = {"topic": topic, "period": period, "lanes": lanes} | fields
    session_id = cluster.nodes[0].create_client().create_session(document, allow_repeat=True)
    cluster.nodes[1].create_client().wait_for_announcement(session_id, TIMEOUT_SECONDS)
    return session_id


def wait_for_input(member, session_id):
    wait_until(lambda: member.get_session(session_id).has_input)
    return [(lane.cost, lane.volume) for lane in member.get_input(session_id)]


def wait_for_rejection(member, session_id):
    """Return the warning of the standing submission, which must not have submitted."""

    def find_warning():
        assert not member.get_session(session_id).has_input
        return next(
            (text for text in member.get_node(own_costs=True).warnings if f"session {session_id}: " in text),
            None,
        )

    warning = wait_until(find_warning)
    assert not member.get_session(session_id).has_input
    return warning


@pytest.mark.parametrize("name", FILES)
def test_file_means_the_same_on_every_path(cluster, member, name):
    text, options, expected = FILES[name]
    write_file(cluster, name, text)
    standing_id = announce_session(cluster, name, **WEIGHTED)
    if isinstance(expected, str):
        assert re.search(expected, wait_for_rejection(member, standing_id))
    else:
        assert wait_for_input(member, standing_id) == expected
    session_id = announce_session(cluster, f"manual {name}", **WEIGHTED)
    arguments = session_id, text.encode(), ReadOptions(**options)
    if isinstance(expected, str):
        with pytest.raises(InvalidInputError, match=expected):
            member.preview_file(*arguments)
    else:
        assert [(lane.cost, lane.volume) for lane in member.preview_file(*arguments).lanes] == expected


def test_first_range_of_a_new_lane_is_the_only_approved_one(cluster, member):
    data = b"lane,cost\nA,1850\nC,1900\nC,300\n"
    options = ReadOptions(duplicates="mean", unknown_lanes="skip")
    member.preview_file(announce_session(cluster, "lanes", "0", names="A"), data, options)
    session_id = announce_session(cluster, "lanes", "200", 200, names="Ac")
    assert member.preview_file(session_id, data, options).lanes[1].cost == 1100
    for minimum in (290, 400):
        with pytest.raises(InvalidInputError, match="min of lane 'C'"):
            member.preview_file(announce_session(cluster, "lanes", "1", minimum, names="AC"), data, options)


def test_markets_of_a_first_session_need_an_approval(cluster, member):
    write_file(cluster, "markets", text := "lane,cost\nL-M,2750\n")
    markets = [{"market": "A", "locations": ["L"]}, {"market": "B", "locations": ["M"]}]
    session_id = announce_session(cluster, "markets", names=["A-B"], markets=markets)
    assert f"session terms {session_id[:16]}" in wait_for_rejection(member, session_id)
    member.submit_file(session_id, text.encode(), ReadOptions(approve_terms=session_id[:16]))
    assert wait_for_input(member, session_id) == [(2750, None)]


def test_standing_submission_saves_no_options(cluster, member):
    write_file(cluster, "saved", "lane,customer,cost\nA,Acme,1500\n")
    wait_for_input(member, session_id := announce_session(cluster, "saved"))
    with pytest.raises(InvalidInputError, match="not in the session's catalog"):
        member.submit_file(session_id, b"lane,customer,cost\nA,Acme,1500\nC,Acme,1600\n")


def test_organizer_cannot_divide_an_approved_period(cluster, member):
    write_file(cluster, "monthly", "lane,cost,shipped\nA,1700,2026-12-02\n")
    assert wait_for_input(member, announce_session(cluster, "monthly", "2026-12")) == [(1700, None)]
    for session_id in [announce_session(cluster, "monthly", f"2026-12-0{day}") for day in (1, 2)]:
        assert "format is not approved" in wait_for_rejection(member, session_id)


def test_every_period_gets_an_input_and_later_rows_take_the_place_of_an_empty_one(cluster, member):
    text = "lane,cost,shipped\nA,1710,2026-12-01\nA,1800,2026-12-03\nA,1900,2026-12-03\n"
    write_file(cluster, "daily", text)
    session_ids = [announce_session(cluster, "daily", f"2026-12-0{day}") for day in (1, 2, 3)]
    assert [wait_for_input(member, item) for item in session_ids] == [[(1710, None)], [], []]
    wait_until(
        lambda: has_warning(member, f"{session_ids[2]}: the input has no lanes until this is resolved")
    )
    write_file(cluster, "daily", text.replace("1710", "2500") + "B,2000,2026-12-02\n")
    assert wait_until(lambda: wait_for_input(member, session_ids[1])) == [(2000, None)]
    wait_until(lambda: wait_for_input(member, session_ids[0]) == [(2500, None)])


def test_period_cannot_select_a_sibling_file(cluster, member):
    for index, period in enumerate(["2027-01", "contract-2027-01", "2027-Q1"]):
        write_file(cluster, f"named-{period}", f"lane,cost\nA,{1100 + 100 * index}\n")
    for period in ("2027-01", "2027-Q1"):
        wait_for_input(member, announce_session(cluster, "named", period))
    session_id = announce_session(cluster, "named", "contract-2027-01")
    assert "format is not approved" in wait_for_rejection(member, session_id)


def test_withdrawal_covers_the_other_sessions_of_its_period(cluster, member):
    write_file(cluster, "withdrawn", "lane,cost\nA,2100\n")
    wait_for_input(member, first_id := announce_session(cluster, "withdrawn"))
    second_id = announce_session(cluster, "withdrawn", closes_at=time.time() + 3600)
    member.withdraw_input(first_id)
    wait_until(lambda: "you withdrew from session" in wait_for_rejection(member, second_id))
    member.submit_file(second_id, b"lane,cost\nA,2100\n")
    with pytest.raises(ConflictError, match="already have a submission"):
        member.submit_file(first_id, b"lane,cost\nA,2100\n")


def test_withdrawal_revokes_the_approval_of_new_terms(cluster, member):
    write_file(cluster, "revoked", "lane,cost\nA,2200\n")
    wait_for_input(member, announce_session(cluster, "revoked"))
    member.submit_file(
        session_id := announce_session(cluster, "revoked", "2027-02", decimals=1), b"lane,cost\nA,500"
    )
    member.withdraw_input(session_id)
    assert "not approved" in wait_for_rejection(
        member, announce_session(cluster, "revoked", "2027-03", decimals=1)
    )
    assert wait_for_input(member, announce_session(cluster, "revoked", "2027-04", names="ABC")) == [
        (2200, None)
    ]


def test_cancellation_frees_the_file_for_a_replacement_session(cluster, member):
    write_file(cluster, "freed", "lane,cost\nA,3100\nB,3900\n")
    wait_for_input(member, first_id := announce_session(cluster, "freed", "2072-01", mode="exact"))
    second_id = announce_session(cluster, "freed", mode="exact")
    assert "mostly repeats" in wait_for_rejection(member, second_id)
    cluster.nodes[0].create_client().cancel_session(first_id)
    assert wait_for_input(member, second_id) == [(3100, None), (3900, None)]


def test_lane_without_loads_is_skipped_and_reported(cluster, member):
    write_file(cluster, "zero", "lane,cost,volume\nA,2300,4\nB,2400,0\n")
    assert wait_for_input(member, announce_session(cluster, "zero", **WEIGHTED)) == [(2300, 4)]
    wait_until(lambda: has_warning(member, "row 3 was skipped: a volume of 0"))


def test_first_session_waits_for_a_missing_file(cluster, member):
    session_id = announce_session(cluster, "late")
    assert "No such file" in wait_for_rejection(member, session_id)
    write_file(cluster, "late", "lane,cost\nA,2600\n")
    assert wait_for_input(member, session_id) == [(2600, None)]


def test_notice_lasts_across_a_later_session_and_a_restart_until_the_input_is_replaced(cluster, member):
    write_file(cluster, "notices", "lane,cost\nA,18730\n")
    wait_for_input(member, first_id := announce_session(cluster, "notices"))
    second_id = announce_session(cluster, "notices", "2027-02")
    write_file(cluster, "notices", "lane,cost\nA,1873\n")
    wait_for_input(member, second_id)
    cluster.stop()
    cluster.start()
    wait_until(lambda: has_warning(member, f"{first_id}: lane 'A': cost 18730 counts as"))
    wait_until(lambda: member.submit_file(first_id, b"lane,cost\nA,1874\n"))
    wait_until(lambda: not has_warning(member, first_id))


@pytest.mark.parametrize("period", ["2027-01", "2027-02"])
def test_month_without_rows_gets_no_input(cluster, member, period):
    write_file(cluster, "pending", "lane,cost,shipped\nA,1700,2026-12-02\n", EXPORTED_AT)
    session_id = announce_session(cluster, "pending", period)
    wait_for_rejection(member, session_id)
    assert not member.get_session(session_id).has_input


@pytest.mark.parametrize("is_reversed", [False, True])
def test_rate_has_the_unit_of_each_sessions_own_range(cluster, member, is_reversed):
    data, cases = b"lane,rpm,miles\nA,2.50,710\n%b" % (b"\n" * is_reversed), [(1, 5, 2.5), (400, 6000, 1775)]
    for minimum, maximum, expected in cases[::-1] if is_reversed else cases:
        session_id = announce_session(cluster, f"unit-{is_reversed}-{minimum}", "2027-01", minimum, maximum)
        options = ReadOptions(cost_column="rpm", approve_terms=session_id)
        assert member.preview_file(session_id, data, options).lanes[0].cost == expected


def test_each_cost_column_is_interpreted_under_its_own_ranges(cluster, member):
    data = b"lane,Tolls,Linehaul\nA,25.0,2400\nA,90.0,2300\n"
    for column, minimum, maximum, expected in (("Linehaul", 400, 6000, 2350), ("Tolls", 0, 500, 57.5)):
        session_id = announce_session(cluster, column, "2027-01", minimum, maximum)
        options = ReadOptions(
            cost_column=column,
            duplicates="mean",
            value_meaning="Tolls:*=count" if column == "Linehaul" else (),
        )
        member.submit_file(session_id, data, options)
        assert wait_for_input(member, session_id) == [(expected, None)]
    for minimum in (20, 30):  # A changed minimum cannot query the rows.
        with pytest.raises(InvalidInputError, match="min of lane 'A'"):
            member.preview_file(announce_session(cluster, "Tolls", "2027-02", minimum, 500), data)


@pytest.mark.parametrize("first_column", ["Margin", "Linehaul"])
@pytest.mark.parametrize("lowest_cost", [-150, 150])
def test_lower_first_range_does_not_make_a_part_of_a_cost_a_load(cluster, member, first_column, lowest_cost):
    data = f"lane,Linehaul,Margin,note\nA,2400,300,{first_column}\nA,{lowest_cost},200,\n".encode()
    first_id = announce_session(cluster, f"margin {first_column} {lowest_cost}", "2027-01", -1000, 2000)
    options = ReadOptions(cost_column=first_column, duplicates="mean", approve_terms=first_id)
    member.preview_file(first_id, data, options)
    second_id = announce_session(cluster, f"linehaul {first_column} {lowest_cost}")
    with pytest.raises(InvalidInputError, match="set outliers to keep"):
        member.submit_file(second_id, data, ReadOptions(cost_column="Linehaul", duplicates="mean"))


def test_raised_minimum_cannot_bisect_the_lowest_row(cluster, member):
    data, options = b"lane,cost\nA,2400\nA,700\n", ReadOptions(duplicates="mean")
    member.preview_file(announce_session(cluster, "lowest row"), data, options)
    for minimum in (600, 800):
        with pytest.raises(InvalidInputError, match="you have not approved limits"):
            member.preview_file(
                announce_session(cluster, f"minimum {minimum}", minimum=minimum), data, options
            )


def test_week_without_rows_gets_an_input_without_lanes(cluster, member):
    write_file(cluster, "weekly", "lane,cost,shipped\nA,1700,2026-12-02\n")
    assert wait_for_input(member, announce_session(cluster, "weekly", "2026-W02")) == []


def test_input_without_lanes_locks_its_period_until_it_is_withdrawn(cluster, member):
    write_file(cluster, "locked", "lane,cost,shipped\nA,1700,2026-12-02\n")
    wait_for_input(member, first_id := announce_session(cluster, "locked", "2026-W02"))
    # A second standing input would show that the first has no rows.
    second_id = announce_session(cluster, "locked", "2026-W02", closes_at=time.time() + 3600)
    assert "already have a submission" in wait_for_rejection(member, second_id)
    with pytest.raises(ConflictError, match=f"already have a submission in session {first_id}"):
        member.submit_file(second_id, b"lane,cost\nA,1600\n")
    member.withdraw_input(first_id)
    member.submit_file(second_id, b"lane,cost\nA,1600\n")
    assert [member.get_session(item).has_input for item in (first_id, second_id)] == [False, True]


@pytest.mark.parametrize(
    ("period", "empty_period"), [("2026-12", "2026-11"), ("2026-Q4", "2026-Q3"), ("2026", "2025")]
)
def test_turnout_does_not_show_the_periods_of_a_standing_file(cluster, member, period, empty_period):
    topic = period
    write_file(cluster, topic, "lane,cost,shipped\nA,1750,2026-12-02\n", EXPORTED_AT)
    assert wait_for_input(member, announce_session(cluster, topic, period)) == [(1750, None)]
    assert wait_for_input(member, announce_session(cluster, topic, empty_period)) == []
