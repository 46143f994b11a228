"""Open bugs in what an organizer learns from whether a running node has an input."""

import contextlib

import pytest

from peermean.errors import InvalidInputError
from peermean.protocol.sessions.exposure import StandingRequest
from peermean.statistics.submission import create_empty_submission
from peermean.testing.scenario import FreightSession
from tests.node import test_standing_rules as rules
from tests.node.support import run_cluster, wait_until
from tests.node.test_consent import has_warning
from tests.open_bugs.support import create_simulation, parametrize_trigger, wait_for_status

PLACEHOLDER = StandingRequest(b"", None)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), rules.configure_rules) as running_cluster:
        yield running_cluster


@parametrize_trigger("cost_step", 0, 1, "an out-of-range cost in a new file may be a typo")
def test_turnout_does_not_show_whether_a_cost_is_below_a_chosen_maximum(cluster, cost_step):
    member, answers = cluster.nodes[1].create_client(), set()
    for index, maximum in enumerate((6000, 1000)):
        session_id = rules.announce_session(cluster, f"search-{cost_step}", str(index), maximum=maximum)
        with contextlib.suppress(InvalidInputError):
            member.submit_file(session_id, b"lane,cost\nA,%d\n" % (1240 + cost_step * (index + 1)))
        answers.add(member.get_session(session_id).has_input)
    assert answers == {True}


@parametrize_trigger("period", "2026-11", "2027-01", "a month that has not ended waits for its rows")
def test_turnout_does_not_show_whether_a_month_has_rows(cluster, period):
    member = cluster.nodes[1].create_client()
    rules.write_file(cluster, "pending", "lane,cost,shipped\nA,1700,2026-12-02\n", rules.EXPORTED_AT)
    session_id = rules.announce_session(cluster, "pending", period)
    wait_until(lambda: has_warning(member, f"session {session_id}: "))
    wait_until(lambda: member.get_session(session_id).input_state != "pending")
    assert member.get_session(session_id).has_input


@parametrize_trigger("empty_count", 0, 1, "no other member may learn that an input has no lanes")
def test_session_with_four_inputs_that_have_lanes_is_refused(empty_count):
    simulation = create_simulation()
    session = FreightSession(simulation, submitters=range(4), dense=True)
    for member in range(4, 4 + empty_count):
        owner = simulation.nodes[member].engine.owner
        owner.submit_input(session.id, create_empty_submission(session.spec), False, standing=PLACEHOLDER)
    simulation.run_for(1)
    session.close()
    assert wait_for_status(session).status == "refused"
