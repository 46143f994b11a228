"""What nodes report about a profit session with a low turnout, missed passes or passes to come."""

from functools import partial

import numpy as np
import pytest

from peermean.cli.common import ExitCode
from peermean.errors import NotFoundError
from peermean.membership.policy import Policy
from peermean.owner.passes.progress import Progress
from peermean.protocol.chain.refusals import compute_min_input_count
from peermean.protocol.sessions.exposure import StandingRequest
from peermean.statistics.submission import Submission
from peermean.testing.input_call import start_input_call
from tests.cli.support import run_command
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.node.test_pass_order import (
    FIRST_RESULT,
    SPEC,
)
from tests.open_bugs.clusters import (
    amend_roster,
    announce_session,
    finish_session,
    run_first_pass,
    run_members,
    submit_costs,
    wait_for_answers,
)
from tests.open_bugs.support import (
    create_simulation,
    set_policy,
)


@pytest.fixture
def members(tmp_path):
    with run_members(tmp_path, node_count=10) as running_members:
        yield running_members


@pytest.mark.parametrize("threshold", [5, 10])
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


def test_members_are_not_told_to_switch_off_between_the_passes(members):
    cluster, clients = members
    session_id = run_first_pass(clients, "van", pass_count=3)
    pass_id = wait_for_answers(clients[:-1], session_id)
    for node in cluster.nodes[:2]:
        assert "safe to switch" not in run_command("node", "status", "--config", node.config_file)
        assert "keep the node running" in run_command(
            "session", "status", session_id, "--config", node.config_file
        )
    clients[0].cancel_session(pass_id)
    for client in clients[:2]:
        wait_until(lambda client=client: not client.get_node().pending_inputs)


def test_comparison_names_the_preferred_price(members):
    cluster, clients = members
    session_id = run_first_pass(clients, "van", pass_count=1)
    for command in ("compare", "contribution"):
        assert "preferred price" in run_command(
            "session", command, session_id, "--config", cluster.nodes[0].config_file
        )


def test_reinstated_member_gets_the_final_prices(members):
    cluster, (*clients, member) = members
    session_id, name = run_first_pass([*clients, member], "van", pass_count=4), cluster.nodes[-1].name
    for changes in ({"suspend": [name]}, {"reinstate": [name]}, {}):
        pass_id = wait_for_answers(clients, session_id)
        if changes:
            amend_roster(clients, **changes)
        finish_session(clients, pass_id)
        if "suspend" in changes:
            other_id = announce_session(clients, "reefer (pass 2)")
            submit_costs(clients, other_id)
            finish_session(clients, other_id)
    expected = clients[0].wait_for_prices(session_id, TIMEOUT_SECONDS)
    member.wait_for_announcement(pass_id, TIMEOUT_SECONDS)
    member.wait_for_result(pass_id, TIMEOUT_SECONDS)
    assert member.get_prices(session_id) == expected
    with pytest.raises(NotFoundError):
        member.get_session(other_id)


def test_fetched_session_that_was_stopped_is_reported_as_stopped(members):
    cluster, (*clients, member) = members
    amend_roster(clients, suspend=[cluster.nodes[-1].name])
    session_id = run_first_pass(clients, "van", pass_count=2)
    clients[0].cancel_session(wait_for_answers(clients[:-1], session_id))
    amend_roster(clients, reinstate=[cluster.nodes[-1].name], settings={"share_earlier_results": True})
    wait_until(lambda: member.get_node().rosters[-1].version == 3 and member.get_node().ready)
    wait_until(lambda: member.fetch_earlier_results().sessions)
    assert member.get_prices(session_id).status == "stopped"


def test_stopped_session_exports_its_starting_prices_only_on_request(members, tmp_path):
    cluster, clients = members
    session_id = run_first_pass(clients, "van", pass_count=2)
    clients[0].cancel_session(wait_for_answers(clients[:-1], session_id))
    arguments = "session", "prices", session_id, "--wait", "--config", cluster.nodes[1].config_file
    for options in ([], ["--json"], ["-o", file := tmp_path / "prices.csv"]):
        assert "only its starting prices" in run_command(*arguments, *options, expected_code=ExitCode.REFUSED)
    assert not file.exists()
    run_command(*arguments, "-o", file, "--allow-incomplete")
    assert "A-B" in file.read_text()


def test_passes_below_the_contributor_threshold_stop_without_a_step(tmp_path, monkeypatch):
    """Of 10 members, 9 answer, which exceeds three quarters of the first pass."""
    monkeypatch.setattr("peermean.cluster.plan.Policy", partial(Policy, contributor_threshold=10))
    with run_members(tmp_path, node_count=10) as (_, clients):
        report = clients[0].wait_for_prices(
            run_first_pass(clients, "van", 2, pass_seconds=1), 4 * TIMEOUT_SECONDS
        )
    assert (report.status, len(report.passes), report.lanes[0].last_step) == ("stopped", 1, None)
