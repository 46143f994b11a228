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


def search_cost(cluster, name, cost):
    """Return whether the member has an input under each maximum. Each session gets a new file."""
    member, answers = cluster.nodes[1].create_client(), []
    for index, maximum in enumerate((6000, 1800, 1500, 1300, 1100)):
        session_id = rules.announce_session(cluster, f"search {name} {index}", maximum=maximum, names=name)
        with contextlib.suppress(InvalidInputError):
            member.submit_file(session_id, f"lane,cost\n{name},{cost + index}\n".encode())
        answers.append(member.get_session(session_id).has_input)
    return answers


def has_input_without_rows(cluster, period):
    member = cluster.nodes[1].create_client()
    rules.write_file(cluster, "pending", "lane,cost,shipped\nA,1700,2026-12-02\n", rules.EXPORTED_AT)
    session_id = rules.announce_session(cluster, "pending", period)
    wait_until(lambda: has_warning(member, f"session {session_id}: "))
    wait_until(lambda: member.get_session(session_id).input_state != "pending")
    return member.get_session(session_id).has_input


def test_input_does_not_show_whether_a_cost_is_below_a_chosen_maximum(cluster):
    assert search_cost(cluster, "X", 1240) == search_cost(cluster, "Y", 1740) == [True] + [False] * 4


@parametrize_trigger("period", "2026-11", "2027-01", "a rule waits for the rows of a current month")
def test_input_does_not_show_that_a_month_has_no_rows(cluster, period):
    assert has_input_without_rows(cluster, period)
