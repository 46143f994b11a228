"""What an organizer learns from whether a running node has an input."""

import contextlib

import pytest

from peermean.errors import InvalidInputError
from tests.node import test_standing_rules as rules
from tests.node.support import run_cluster, wait_until
from tests.node.test_consent import has_warning
from tests.open_bugs.support import parametrize_trigger


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), rules.configure_rules) as running_cluster:
        yield running_cluster


def search_cost(cluster, cost_step):
    """Return whether the member has an input under a maximum above its cost, and under one below it."""
    member, answers = cluster.nodes[1].create_client(), []
    for index, maximum in enumerate((6000, 1000)):
        session_id = rules.announce_session(cluster, f"search-{cost_step}", str(index), maximum=maximum)
        with contextlib.suppress(InvalidInputError):
            member.submit_file(session_id, b"lane,cost\nA,%d\n" % (1240 + cost_step * (index + 1)))
        answers.append(member.get_session(session_id).has_input)
    return answers


def has_input_without_rows(cluster, period):
    member = cluster.nodes[1].create_client()
    rules.write_file(cluster, "pending", "lane,cost,shipped\nA,1700,2026-12-02\n", rules.EXPORTED_AT)
    session_id = rules.announce_session(cluster, "pending", period)
    wait_until(lambda: has_warning(member, f"session {session_id}: "))
    wait_until(lambda: member.get_session(session_id).input_state != "pending")
    return member.get_session(session_id).has_input


@parametrize_trigger("cost_step", 0, 1, "each new file is rejected if a cost is outside the first range")
def test_input_does_not_show_whether_a_cost_is_below_a_chosen_maximum(cluster, cost_step):
    assert search_cost(cluster, cost_step) == [True, True]


@parametrize_trigger("period", "2026-11", "2027-01", "a rule waits for the rows of a current month")
def test_input_does_not_show_that_a_month_has_no_rows(cluster, period):
    assert has_input_without_rows(cluster, period)
