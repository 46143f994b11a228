"""Schedules for a completed period, the least age of the data, and a session's definition of its costs."""

import json
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from peermean.api.config import StandingSubmission, load_config, save_config
from peermean.api.documents import Schedule
from peermean.cli.common import ExitCode
from peermean.errors import ConflictError, InvalidInputError
from peermean.files.options import ReadOptions
from peermean.membership import policy
from peermean.node.automation.schedule_runs import list_runs
from peermean.statistics.data_age import check_data_age
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.cli.support import run_command
from tests.node.support import run_cluster, wait_until


def parse_time(text):
    return datetime.fromisoformat(text).replace(tzinfo=UTC)


@pytest.mark.parametrize(
    ("every", "now", "period", "opens_at"),
    [
        ("month", "2027-02-01", "2027-01", "2027-02-03"),
        ("month", "2027-01-05", "2026-12", "2027-01-03"),
        ("month", "2027-12-08", "2027-12", "2028-01-03"),
        ("quarter", "2027-01-02", "2026-Q4", "2027-01-03"),
        ("week", "2027-01-04", "2026-W53", "2027-01-06"),
    ],
)
def test_run_names_the_previous_period_and_counts_hours_from_the_current_one(every, now, period, opens_at):
    run = next(list_runs(Schedule("t", "s", every, 168, period_offset=-1, delay_hours=48), parse_time(now)))
    assert (run.period, run.opens_at) == (period, parse_time(opens_at).timestamp())
    assert run.closes_at == run.opens_at + 120 * 3600


def test_data_are_old_enough_after_the_given_days_from_the_end_of_their_period():
    earliest_seconds = parse_time("2027-03-03").timestamp()
    check_data_age("2027-01", 30, earliest_seconds)
    with pytest.raises(ConflictError, match="from 2027-03-03 00:00 UTC"):
        check_data_age("2027-01", 30, earliest_seconds - 1)
    for period in ("January", "9999-12"):
        with pytest.raises(InvalidInputError, match="calendar period"):
            check_data_age(period, 30, earliest_seconds)


def test_node_withholds_recent_costs_although_the_session_is_open(monkeypatch):
    session_policy = replace(policy.IMPLIED_SESSION_POLICY, min_data_age_days=90)
    monkeypatch.setattr(policy, "IMPLIED_SESSION_POLICY", session_policy)
    simulation = Simulation(9, seed=1)
    now = datetime.fromtimestamp(simulation.nodes[0].host.get_unix_seconds(), UTC)
    with pytest.raises(ConflictError, match="min_data_age_days"):
        FreightSession(simulation, f"{now - timedelta(days=80):%Y-%m-%d}")
    with pytest.raises(InvalidInputError, match="must close after"):
        FreightSession(simulation, f"{now:%Y-%m}", closes_at=now.timestamp() + 3600)
    session = FreightSession(simulation, f"{now - timedelta(days=92):%Y-%m-%d}")
    session.close()
    simulation.wait_until_final(session.id, range(9))
    assert simulation.get_status(0, session.id) == "done"


def test_scheduled_session_keeps_its_markets_and_cost_definition(tmp_path):
    for name, text in {
        "lanes.csv": "lane,min,max\nATL-CHI,400,6000\n",
        "markets.csv": "zip,market\n300,ATL\n606,CHI\n",
        "costs.csv": "origin,destination,cost\n30060,60601,$1900\n",
    }.items():
        (tmp_path / name).write_text(text)
    with run_cluster(tmp_path / "cluster") as cluster, cluster.nodes[1].create_client() as client:

        def run_session_command(index, *arguments, **options):
            return run_command("session", *arguments, "--config", cluster.nodes[index].config_file, **options)

        options = ("--topic", "van", "--period", "2020-01-01", "--currency", "USD", "--cost-includes", "fuel")
        session_id = run_session_command(
            0, "create", tmp_path / "lanes.csv", "--locations", tmp_path / "markets.csv", *options
        ).strip()
        options = ("schedule", session_id, "--every", "week", "--open-hours", 168, "--period-offset=-1")
        run_session_command(0, *options, "--delay-hours", 168, expected_code=ExitCode.INVALID_INPUT)
        assert "open from" in run_session_command(0, *options)
        session = wait_until(lambda: next((s for s in client.list_sessions() if "W" in s.period), None))
        closes_at = datetime.fromtimestamp(client.get_spec(session.id).closes_at, UTC)
        assert session.period == f"{closes_at - timedelta(days=8):%G-W%V}"
        [schedule] = json.loads(run_session_command(0, "schedules", "--json"))
        assert schedule["next_run"]["opens_at"] == closes_at.timestamp()
        assert "Currency:  USD\nIncludes:  fuel" in run_session_command(1, "status", session.id)
        run_session_command(1, "submit", session.id, tmp_path / "costs.csv", "--approve-terms", session.id)
        assert [(lane.lane, lane.cost) for lane in client.get_input(session.id)] == [("ATL-CHI", 1900)]
        (tmp_path / "markets.csv").write_text("zip,market\n301,ATL\n")
        options = (
            "--copy-from",
            session_id,
            "--period",
            "2020-01-02",
            "--locations",
            tmp_path / "markets.csv",
        )
        copy_id = run_session_command(0, "create", *options).strip()
        with cluster.nodes[0].create_client() as organizer:
            spec = organizer.get_spec(copy_id)
        assert (spec.currency, spec.lane_names, spec.markets[0].locations) == ("USD", ["ATL-CHI"], ("301",))


def test_standing_submission_that_awaits_the_data_age_raises_no_alert(tmp_path, monkeypatch):
    def configure_member(cluster):
        config_file = Path(cluster.nodes[0].config_file)
        config_file.with_name("costs.csv").write_text("lane,cost\nA,1900\n")
        rules = (StandingSubmission(topic="van", file=Path("costs.csv")),)
        save_config(replace(load_config(config_file), standing_submissions=rules), config_file)

    sessions = policy.SessionPolicy(min_data_age_days=30)
    monkeypatch.setattr("peermean.cluster.plan.Policy", partial(policy.Policy, sessions=sessions))
    with run_cluster(tmp_path, configure_member) as cluster, cluster.nodes[0].create_client() as client:
        lanes = [{"lane": "A", "min": 400, "max": 6000}]
        client.create_session({"topic": "van", "period": f"{datetime.now(UTC):%Y-%m}", "lanes": lanes})
        wait_until(lambda: any("min_data_age_days" in text for text in client.get_node().warnings))
        assert client.list_alerts() == []


def test_date_to_does_not_admit_rows_below_the_minimum_age(tmp_path, monkeypatch):
    sessions = policy.SessionPolicy(min_data_age_days=30)
    monkeypatch.setattr("peermean.cluster.plan.Policy", partial(policy.Policy, sessions=sessions))
    today = f"{datetime.now(UTC):%Y-%m-%d}"
    options = ReadOptions(duplicates="mean", date_column="ran", date_to=today)
    text = "lane,ran,cost\nA,2020-01-06,1800\nA,{},2000\n"
    with run_cluster(tmp_path) as cluster, cluster.nodes[0].create_client() as client:
        lanes = [{"lane": "A", "min": 400, "max": 6000}]
        session_id = client.create_session({"topic": "van", "period": "2020-01", "lanes": lanes})
        with pytest.raises(ConflictError, match="column 'ran' has a more recent date"):
            client.submit_file(session_id, text.format(today).encode(), options)
        assert not client.get_session(session_id).has_input
        client.submit_file(session_id, text.format("2020-02-01").encode(), options)
        assert client.get_input(session_id)[0].cost == 1900
