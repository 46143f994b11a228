"""The stated limits on what an organizer learns from whether a running node has an input."""

import contextlib

import pytest

from peermean.errors import InvalidInputError
from tests.node import test_standing_rules as rules
from tests.node.support import run_cluster, wait_until
from tests.node.test_consent import has_warning


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), rules.configure_rules) as running_cluster:
        yield running_cluster


@pytest.mark.parametrize(("cost_step", "expected_answers"), [(0, [True, True]), (1, [True, False])])
def test_only_a_new_file_shows_whether_a_cost_is_below_a_chosen_maximum(cluster, cost_step, expected_answers):
    member, answers = cluster.nodes[1].create_client(), []
    for index, maximum in enumerate((6000, 1000)):
        session_id = rules.announce_session(cluster, f"search-{cost_step}", str(index), maximum=maximum)
        with contextlib.suppress(InvalidInputError):
            member.submit_file(session_id, b"lane,cost\nA,%d\n" % (1240 + cost_step * (index + 1)))
        answers.append(member.get_session(session_id).has_input)
    assert answers == expected_answers


@pytest.mark.parametrize(("period", "has_ended"), [("2026-11", True), ("2027-01", False)])
def test_only_a_month_that_has_not_ended_shows_that_it_has_no_rows(cluster, period, has_ended):
    member = cluster.nodes[1].create_client()
    rules.write_file(cluster, "pending", "lane,cost,shipped\nA,1700,2026-12-02\n", rules.EXPORTED_AT)
    session_id = rules.announce_session(cluster, "pending", period)
    wait_until(lambda: has_warning(member, f"session {session_id}: "))
    wait_until(lambda: member.get_session(session_id).input_state != "pending")
    assert member.get_session(session_id).has_input == has_ended
