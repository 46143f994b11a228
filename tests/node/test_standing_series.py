"""A standing rule does not fix the history of sessions that are announced ahead."""

import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from unittest.mock import Mock

import pytest

from peermean.node.automation.standing import DeferredSubmissionError, check_predecessors
from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until
from tests.node.test_consent import has_warning
from tests.node.test_standing_rules import announce_session, wait_for_input, wait_for_rejection, write_file

HOUR_SECONDS = 3600
FILE_TEXT = "lane,cost\nA,1000\n"


def configure_rules(cluster):
    with Path(cluster.nodes[1].config_file).open("a") as file:
        for topic in ("series", "admitted", "terms"):
            file.write(f'\n[[standing_submissions]]\ntopic = "{topic}"\nfile = "{topic}.csv"\n')
            file.write("reuse_file = true\n")
        file.write('\n[[standing_submissions]]\ntopic = "dated"\nfile = "dated.csv"\n')
        file.write('read_options = { date_column = "shipped" }\n')


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), configure_rules) as running_cluster:
        yield running_cluster


def announce_series(cluster, topic, count):
    """Return once the rule has handled every session. They close a day apart."""
    member = cluster.nodes[1].create_client()
    write_file(cluster, topic, FILE_TEXT)
    session_ids = [
        announce_session(cluster, topic, f"2027-0{index}", closes_at=time.time() + 24 * index * HOUR_SECONDS)
        for index in range(1, count + 1)
    ]
    wait_for_input(member, session_ids[0])
    for item in session_ids[1:]:
        wait_until(lambda item=item: member.get_session(item).has_input or has_warning(member, item))
    return session_ids


def submit_manually(nodes, session_id):
    for node in nodes:
        with node.create_client() as client:
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            client.submit_file(session_id, FILE_TEXT.encode())


def test_each_session_of_a_series_counts_the_file_and_has_its_predecessor_as_history(cluster):
    organizer, member = (node.create_client() for node in cluster.nodes[:2])
    session_ids, history_ids = announce_series(cluster, "series", 3), []
    for session_id in session_ids:
        wait_for_input(member, session_id)
        submit_manually([cluster.nodes[0], *cluster.nodes[2:]], session_id)
        organizer.close_session(session_id)
        result = organizer.wait_for_result(session_id, TIMEOUT_SECONDS)
        assert cluster.nodes[1].name in result.counted
        history_ids.append(result.history_session)
    assert history_ids == [None, *session_ids[:-1]]


def test_rule_submits_once_another_member_has_fixed_the_history(cluster):
    member, (_, session_id) = cluster.nodes[1].create_client(), announce_series(cluster, "admitted", 2)
    submit_manually([cluster.nodes[2]], session_id)
    assert wait_for_input(member, session_id) == [(1000, None)]
    assert member.get_session(session_id).early_submitter == cluster.nodes[2].name
    wait_until(lambda: not has_warning(member, session_id))


def test_rule_with_dated_rows_waits_only_for_a_period_that_has_not_begun(cluster):
    """The next export may lack the rows of the current period."""
    member, today = cluster.nodes[1].create_client(), datetime.now(UTC).date()
    days = [today + timedelta(days=offset) for offset in (-1, 0, 3)]
    write_file(cluster, "dated", "lane,cost,shipped\n" + "".join(f"A,1000,{day}\n" for day in days[:2]))
    _, current_id, future_id = (
        announce_session(cluster, "dated", str(day), closes_at=time.time() + 24 * index * HOUR_SECONDS)
        for index, day in enumerate(days, 5)
    )
    assert wait_for_input(member, current_id) == [(1000, None)]
    wait_until(lambda: has_warning(member, f"{future_id}: it waits for the result"))
    assert not member.get_session(future_id).has_input


def test_wait_hides_no_error_that_outlasts_it(cluster):
    member, _ = cluster.nodes[1].create_client(), announce_series(cluster, "terms", 1)
    closes_at = time.time() + 48 * HOUR_SECONDS
    session_id = announce_session(cluster, "terms", "2027-02", closes_at=closes_at, decimals=1)
    assert "not approved" in wait_for_rejection(member, session_id)
    wait_until(
        lambda: ("submission_failed", "terms") in {(item.kind, item.topic) for item in member.list_alerts()}
    )


def create_record(closes_at_hours, organizer=0, topic="van"):
    closes_at = None if closes_at_hours is None else closes_at_hours * HOUR_SECONDS
    return Mock(session_id=b"\x01", organizer=organizer, topic=topic, closes_at=closes_at)


@pytest.mark.parametrize("now_hours", [0, 100.9])
def test_rule_waits_until_an_hour_after_the_deadline_of_a_predecessor(now_hours):
    with pytest.raises(DeferredSubmissionError, match="session 01"):
        check_predecessors(create_record(112), [create_record(100, topic="Van")], now_hours * HOUR_SECONDS)


@pytest.mark.parametrize(
    ("closes_at_hours", "other_record", "now_hours"),
    [
        pytest.param(200, create_record(100), 101, id="overdue predecessor"),
        pytest.param(111, create_record(100), 0, id="close deadlines"),
        pytest.param(100, create_record(200), 0, id="successor"),
        pytest.param(None, create_record(100), 0, id="no own deadline"),
        pytest.param(200, create_record(None), 0, id="no other deadline"),
        pytest.param(200, create_record(100, organizer=1), 0, id="other organizer"),
        pytest.param(200, create_record(100, topic="reefer"), 0, id="other topic"),
    ],
)
def test_rule_does_not_wait_for_other_sessions(closes_at_hours, other_record, now_hours):
    check_predecessors(create_record(closes_at_hours), [other_record], now_hours * HOUR_SECONDS)
