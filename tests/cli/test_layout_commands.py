"""The flags that `session submit` prints lead to the right costs."""

import shlex

import pytest

from peermean.cli.common import ExitCode
from tests.cli.support import run_command
from tests.open_bugs.clusters import announce_session, run_members

EXPORT = """Order,Picked up,Route,Base,Fuel Chg,Status
101,{month}-05,A-B,1500.00,400.00,Delivered
102,{month}-19,A-B,1700.00,400.00,Delivered
103,{month}-20,A-B,2900.00,400.00,Won't haul
104,2026-09-28,A-B,1000.00,400.00,Delivered
"""


@pytest.fixture
def client(tmp_path, monkeypatch):
    with run_members(tmp_path / "cluster") as (cluster, clients):
        monkeypatch.setenv("PEERMEAN_CONFIG", cluster.nodes[0].config_file)
        yield clients[0]


def find_flags(output, label):
    line = next(line for line in output.splitlines() if line.strip().startswith(label))
    return shlex.split(line.partition(": ")[2])


def test_printed_flags_confirm_a_layout_for_the_next_period(client, tmp_path):
    session_id, file = announce_session([client], "loads", "2026-11"), tmp_path / "loads.csv"
    file.write_text(EXPORT.format(month="2026-11"))
    command = ("session", "submit", session_id, file)
    output = run_command(*command, expected_code=ExitCode.INVALID_INPUT)
    assert "  Picked up  Date of the load" in output
    answers = [*find_flags(output, "Add it to the cost"), *find_flags(output, "Leave out the rows")]
    output = run_command(*command, *shlex.split(output.splitlines()[-1]), *answers)
    assert not client.get_session(session_id).has_input
    run_command(*command, expected_code=ExitCode.INVALID_INPUT)  # The dry run has saved nothing.
    run_command(*command, *shlex.split(output.splitlines()[-1]))
    assert client.get_input(session_id)[0].cost == 2000

    session_id = announce_session([client], "loads", "2026-12")
    file.write_text(EXPORT.format(month="2026-12").replace("1700", "2100"))
    run_command("session", "submit", session_id, file)
    assert client.get_input(session_id)[0].cost == 2200

    file.write_text("lane,linehaul,fuel\nA-B,1500,400\n")
    output = run_command(
        "session",
        "submit",
        session_id,
        file,
        "--cost-column",
        "linehaul",
        expected_code=ExitCode.INVALID_INPUT,
    )
    assert find_flags(output, "Add it to the cost") == ["--cost-column", "fuel"]
