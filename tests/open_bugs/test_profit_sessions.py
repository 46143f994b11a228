"""Profit sessions whose report is wrong, never final, or misleading."""

from functools import partial
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.node.passes.progress import Progress, ProgressReader
from peermean.protocol.chain.refusals import compute_min_input_count
from peermean.protocol.sessions.exposure import StandingRequest
from peermean.statistics.submission import Submission
from peermean.testing.input_call import start_input_call
from tests.alliance.test_live_changes import kill_nodes
from tests.cli.support import run_command
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.node.test_pass_order import (
    FIRST_RESULT,
    NAMES,
    SPEC,
    StoredSessions,
    create_attempt,
    decode_slot_numbers,  # noqa: F401
    read_report,
)
from tests.open_bugs.clusters import (
    amend_roster,
    finish_session,
    run_first_pass,
    run_members,
    wait_for_answers,
)
from tests.open_bugs.support import (
    create_simulation,
    expect_failure,
    parametrize_trigger,
    require_condition,
    set_policy,
)


@pytest.fixture
def members(tmp_path):
    with run_members(tmp_path, node_count=10) as running_members:
        yield running_members


@parametrize_trigger("threshold", 5, 10, "the lanes are withheld, and the search reads that as a step of 0")
def test_later_pass_with_its_minimum_of_answers_opens_its_sums(monkeypatch, threshold):
    set_policy(monkeypatch, contributor_threshold=threshold)
    simulation = create_simulation()
    simulation.run_for(5)
    spec = Progress.from_first_pass(SPEC, FIRST_RESULT, simulation.roster).next_spec
    pass_id, answer = simulation.announce(spec), Submission(np.ones(1, bool), np.full(1, 50))
    for node in simulation.nodes[: compute_min_input_count(simulation.roster, spec)]:
        simulation.run_until(partial(simulation.get_status, node.index, pass_id))
        submit = partial(
            node.engine.owner.submit_input, pass_id, answer, False, standing=StandingRequest(b"", None, True)
        )
        simulation.wait_for_acknowledgement(start_input_call(node, pass_id, submit))
    simulation.close(pass_id)
    simulation.wait_until_final(pass_id, [0])
    assert simulation.get_result(0, pass_id).lanes[0].mean is not None


@parametrize_trigger("roster_version", 1, 2, "a result in one roster version overrides a refusal in another")
def test_organizer_cannot_resume_a_stopped_session(roster_version):
    sessions = StoredSessions([create_attempt(1, "cancelled")])
    require_condition(
        read_report(ProgressReader(sessions)).status == "stopped", "the session has not stopped"
    )
    sessions.attempts.append(create_attempt(2, "done", roster_version))
    assert read_report(ProgressReader(sessions)).status == "stopped"


@expect_failure("the list of pending inputs ignores the remaining passes")
def test_organizer_is_not_told_to_switch_off_between_the_passes(members):
    cluster, clients = members
    wait_for_answers(clients[:-1], run_first_pass(clients, "van", pass_count=3))
    assert "safe to switch" not in run_command("node", "status", "--config", cluster.nodes[0].config_file)


@expect_failure("the stored input of a profit session is the preferred price")
def test_comparison_shows_the_submitted_cost_or_names_the_preferred_price(members):
    cluster, clients = members
    session_id = run_first_pass(clients, "van", pass_count=1)
    output = run_command("session", "compare", session_id, "--config", cluster.nodes[0].config_file)
    assert "1,500.00" in output or "preferred" in output


@expect_failure("a node has no pass of a roster version that omits its member")
def test_reinstated_member_gets_the_final_prices(members):
    cluster, (*clients, member) = members
    session_id, name = run_first_pass([*clients, member], "van", pass_count=4), cluster.nodes[-1].name
    for changes in ({"suspend": [name]}, {"reinstate": [name]}, {}):
        pass_id = wait_for_answers(clients, session_id)
        if changes:
            amend_roster(clients, **changes)
        finish_session(clients, pass_id)
    expected = clients[0].wait_for_prices(session_id, TIMEOUT_SECONDS)
    member.wait_for_announcement(pass_id, TIMEOUT_SECONDS)
    member.wait_for_result(pass_id, TIMEOUT_SECONDS)
    assert member.get_prices(session_id) == expected


@expect_failure("`fetch-earlier` transfers no refusal, from which the stop derives")
def test_fetched_session_that_was_stopped_is_reported_as_stopped(members):
    cluster, (*clients, member) = members
    amend_roster(clients, suspend=[cluster.nodes[-1].name])
    session_id = run_first_pass(clients, "van", pass_count=2)
    clients[0].cancel_session(wait_for_answers(clients[:-1], session_id))
    amend_roster(clients, reinstate=[cluster.nodes[-1].name], settings={"share_earlier_results": True})
    wait_until(lambda: member.get_node().rosters[-1].version == 3 and member.get_node().ready)
    wait_until(lambda: member.fetch_earlier_results().sessions)
    assert member.get_prices(session_id).status == "stopped"


@expect_failure("only the organizer's node announces and closes a pass")
def test_passes_end_without_their_organizer(members):
    cluster, clients = members
    session_id = run_first_pass(clients, "van", pass_count=30, pass_seconds=1)
    kill_nodes(cluster.nodes[:1])
    wait_until(lambda: clients[1].get_prices(session_id).status != "running")
    assert clients[1].get_prices(session_id).is_final


@parametrize_trigger("light_count", 3, 4, "light members cannot answer, but count toward a pass's minimum")
def test_light_inputs_do_not_stop_the_passes(light_count):
    """The roster lists only the full members."""
    counted = [*NAMES[: len(NAMES) - light_count], *(f"light-{index}" for index in range(light_count))]
    sessions = StoredSessions([])
    sessions.compute_result = AsyncMock(return_value=replace(FIRST_RESULT, counted=counted))
    assert read_report(ProgressReader(sessions)).status == "running"
