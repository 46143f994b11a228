"""A month of standing submissions gives the right averages on running nodes."""

import os
import random
import statistics
import time
from datetime import UTC, date, datetime, timedelta
from pathlib import Path
from typing import NamedTuple

import pytest

from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until
from tests.node.test_consent import has_warning
from tests.node.test_standing_submissions import announce_session

GROWING, ROLLING, CORRECTED, STALLED, ABORTED, LATE, MANUAL, WITHDRAWN = MEMBERS = range(1, 9)
RULES = """
[[standing_submissions]]
topic = "loads"
file = "loads.csv"
read_options = { date_column = "shipped", load_column = "load", duplicates = "mean" }

[[standing_submissions]]
topic = "rates"
file = "rates.csv"

[[standing_submissions]]
topic = "contract"
file = "contract.csv"
reuse_file = true

[[standing_submissions]]
topic = "charges"
file = "charges.csv"

[standing_submissions.read_options]
date_column = "Ship Date"
load_column = "Load #"
cost_column = "Amount"
volume_source = "rows"
value_meaning = ["Status:Void=skip", "Charge:Discount=subtract"]
"""
FIRST_DAY = date(2026, 11, 1)


class Load(NamedTuple):
    number: int
    day: int
    lane: str
    cost: int


def configure_rules(cluster):
    for node in cluster.nodes:
        Path(node.config_file).write_text(Path(node.config_file).read_text() + RULES)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), configure_rules) as running_cluster:
        yield running_cluster


@pytest.fixture
def clients(cluster):
    return [node.create_client() for node in cluster.nodes]


def get_file(cluster, member, topic):
    return Path(cluster.nodes[member].config_file).with_name(f"{topic}.csv")


def generate_loads(member):
    """Return a load per lane and day. Days 0 to 29 are November; the others cost far more."""
    generator = random.Random(member)
    pairs = [(day, lane) for day in range(-3, 45) for lane in "ABC"]
    return [
        Load(70_000 + index, day, lane, generator.randrange(1500, 2500) + 1000 * (day not in range(30)))
        for index, (day, lane) in enumerate(pairs)
    ]


def format_loads(loads):
    rows = (f"{load.number},{FIRST_DAY + timedelta(load.day)},{load.lane},{load.cost}\n" for load in loads)
    return "load,shipped,lane,cost\n" + "".join(rows)


def compute_costs(loads):
    november = [load for load in loads if load.day in range(30)]
    lanes = {load.lane for load in november}
    return {lane: statistics.mean(load.cost for load in november if load.lane == lane) for lane in lanes}


def wait_for_costs(client, session_id, expected):
    wait_until(lambda: client.get_session(session_id).has_input)
    expected = pytest.approx(expected, abs=0.006)
    wait_until(lambda: {lane.lane: lane.cost for lane in client.get_input(session_id)} == expected)


def wait_for_warning(client, session_id, text):
    wait_until(lambda: has_warning(client, f"{session_id}: {text}"))


def finish_session(clients, session_id):
    wait_until(lambda: clients[0].close_session(session_id))
    return clients[0].wait_for_result(session_id, TIMEOUT_SECONDS)


def test_month_of_load_exports_gives_the_true_averages(cluster, clients):
    loads = {member: generate_loads(member) for member in MEMBERS}
    files = {member: get_file(cluster, member, "loads") for member in MEMBERS}
    session_id = announce_session(clients, "loads", "2026-11", "ABC", mode="exact")

    def export_loads(member, last_day):
        first_day = last_day - 31 if member == ROLLING else 0
        exported = [load for load in loads[member] if first_day <= load.day <= last_day]
        files[member].write_text(format_loads(exported))
        return exported

    export_loads(LATE, -1)
    os.utime(files[LATE], (datetime(2026, 10, 31, tzinfo=UTC).timestamp(),) * 2)
    for day in (6, 13, 20, 30):
        exports = {member: export_loads(member, day) for member in MEMBERS if member not in (LATE, STALLED)}
        for member, exported in exports.items():
            wait_for_costs(clients[member], session_id, compute_costs(exported))

    manual_costs = {"A": 1111, "B": 2222}
    clients[MANUAL].submit_file(session_id, b"lane,cost\nA,1111\nB,2222\n")
    clients[WITHDRAWN].withdraw_input(session_id)
    cluster.stop()
    cluster.start()
    for member in (CORRECTED, MANUAL, WITHDRAWN):
        kept = (load for load in loads[member] if load.day <= 0 or (load.lane != "C" and load.day != 12))
        loads[member] = [load._replace(cost=load.cost + 40) for load in kept]
        export_loads(member, 30)
    wait_for_warning(clients[CORRECTED], session_id, "an earlier export counts")
    export_loads(CORRECTED, 30)  # It deletes the last row, so it needs a second save.
    for member, day in ((GROWING, 44), (ROLLING, 44), (LATE, 35), (ABORTED, 15)):
        export_loads(member, day)
    with files[STALLED].open("w") as stream:
        stream.write(prefix := format_loads(loads[STALLED][:50]))
        stream.flush()
        wait_for_warning(clients[STALLED], session_id, "a program still has the file open")
        assert not clients[STALLED].get_session(session_id).has_input
        stream.write(format_loads(loads[STALLED]).removeprefix(prefix))
    for member in (ROLLING, ABORTED):
        wait_for_warning(clients[member], session_id, "an earlier export counts")

    expected = {member: compute_costs(loads[member]) for member in MEMBERS if member != WITHDRAWN}
    expected[MANUAL] = manual_costs
    for member, costs in expected.items():
        wait_for_costs(clients[member], session_id, costs)
    result = finish_session(clients, session_id)
    assert sorted(result.counted) == [cluster.nodes[member].name for member in expected]
    for lane in result.lanes:
        values = [costs[lane.lane] for costs in expected.values() if lane.lane in costs]
        assert (lane.count, lane.mean) == (len(values), pytest.approx(statistics.mean(values), abs=0.006))


def test_short_window_leaves_no_partial_input_in_the_result(cluster, clients):
    """Member 9 has no file in the other tests."""
    client, file = clients[9], get_file(cluster, 9, "loads")
    session_id = announce_session(clients, "loads", "2026-10", "A", mode="exact")
    for rows, costs in (("1,2026-10-01,A,1400\n", {"A": 1400}), ("2,2026-10-10,A,1600\n", {})):
        file.write_text(f"load,shipped,lane,cost\n{rows}")
        wait_for_costs(client, session_id, costs)
    wait_for_warning(client, session_id, "the input has no lanes until this is resolved")
    wait_until(
        lambda: (
            (session_id, "submission_failed") in {(item.session, item.kind) for item in client.list_alerts()}
        )
    )
    for index in range(5):
        clients[index].submit_file(session_id, b"lane,cost\nA,%d\n" % (3000 + 10 * index))
    (lane,) = finish_session(clients, session_id).lanes
    assert (lane.count, lane.mean) == (5, 3020)
    file.unlink()


def format_charges(loads):
    """Split each cost into three charges. Every fifth load follows a void invoice with its number."""
    lines = ["Ship Date,Load #,Status,Lane,Charge,Amount"]
    for load in loads:
        start = f"{FIRST_DAY + timedelta(load.day):%b %d %Y},{load.number}"
        if load.number % 5 == 0:
            lines.append(f'{start},Void,{load.lane},Linehaul,"$2,900.00"')
        lines.append(f'{start},Delivered,{load.lane},Linehaul,"${load.cost - 250:,.2f}"')
        lines += [f"{start},,{load.lane},Fuel,$300.00", f"{start},,{load.lane},Discount,$50.00"]
    return "\r\n".join([*lines, ""])


def test_month_of_weekly_charge_exports_gives_the_true_weighted_averages(cluster, clients):
    """Member N exports its last 34 + N days, and lacks every (N + 3)th load.

    The seeds differ from those above, because an exact session refuses repeated data.
    """
    loads = {
        member: [load for load in generate_loads(100 + member) if load.number % (member + 3)]
        for member in MEMBERS
    }
    fields = {"mode": "exact", "statistics": ["weighted_mean"], "max_volume": 100}
    session_id = announce_session(clients, "charges", "2026-11", "ABC", **fields)
    for day in (6, 13, 20, 27, 34):
        for member in MEMBERS:
            window = [load for load in loads[member] if day - 34 - member < load.day <= day]
            get_file(cluster, member, "charges").write_text(format_charges(window))
        for member in MEMBERS:
            expected = compute_costs(load for load in loads[member] if load.day <= day)
            wait_for_costs(clients[member], session_id, expected)
        if day == 13:
            cluster.stop()
            cluster.start()
    result = finish_session(clients, session_id)
    november = [load for items in loads.values() for load in items if load.day in range(30)]
    assert {lane.lane: lane.weighted_mean for lane in result.lanes} == pytest.approx(
        compute_costs(november), abs=0.011
    )


def test_undated_export_counts_only_for_the_first_period(cluster, clients):
    def export_cost(member, cost):
        get_file(cluster, member, "rates").write_text(f"lane,cost\nX,{cost}\n")

    for member in MEMBERS:
        export_cost(member, 1000)
    november_id = announce_session(clients, "rates", "2026-11", "X")
    for member in MEMBERS:
        wait_for_costs(clients[member], november_id, {"X": 1000})
    finish_session(clients, november_id)
    for member in MEMBERS[4:]:  # Each may be a late correction for November.
        export_cost(member, 1200)
    cluster.stop()
    cluster.start()
    december_id = wait_until(lambda: announce_session(clients, "rates", "2026-12", "X"))
    for member in MEMBERS:
        wait_for_warning(clients[member], december_id, "neither the file's name nor its rows show")
        alerts = clients[member].list_alerts()
        assert [alert.kind for alert in alerts if alert.session == december_id] == ["submission_failed"]
        assert not clients[member].get_session(december_id).has_input


def test_reuse_file_submits_one_table_for_every_period_and_a_correction_deletes_lanes(cluster, clients):
    (file := get_file(cluster, 1, "contract")).write_text("lane,cost\nY,900\nZ,950\n")
    for period in ("2026-11", "2026-12"):
        session_id = announce_session(clients, "contract", period, "YZ", closes_at=time.time() + 3600)
        wait_for_costs(clients[1], session_id, {"Y": 900, "Z": 950})
    file.write_text("lane,cost\nZ,950\n")
    wait_for_costs(clients[1], session_id, {"Z": 950})
