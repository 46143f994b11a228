"""A coordinator can neither omit a concurrent history from an admission, nor add a superseded one."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from peermean.protocol.core.timeouts import MAX_LAG_SECONDS
from peermean.protocol.sessions.history import compute_summary_digest
from peermean.testing.simulator import Simulation
from tests.protocol.chain_support import MEMBERS, get_coordinator
from tests.protocol.test_concurrent_histories import run_together


def propose_histories(simulation, history_ids):
    """Make the next coordinator name `history_ids` in each admission."""
    engine = simulation.nodes[get_coordinator(simulation)].engine
    rules, histories = engine.chain.head.agreement.rules, engine.lifecycle.histories
    digests = [compute_summary_digest(histories.read_history("topic", key).summary) for key in history_ids]
    build_agenda = rules.build_agenda

    def build_false_agenda(session_ids, is_retry):
        agenda = build_agenda(session_ids, is_retry)
        fields = {"concurrent_history_ids": tuple(history_ids[1:]), "summary_digests": tuple(digests)}
        return replace(agenda, participants=tuple(replace(item, **fields) for item in agenda.participants))

    rules.build_agenda = build_false_agenda
    rules._eligibility.are_histories_current = lambda *_: True


def list_latest_ids(simulation):
    simulation.run_for(2 * MAX_LAG_SECONDS)
    return simulation.nodes[0].engine.lifecycle.histories.list_latest_ids("topic")


@pytest.mark.parametrize("seed", range(3))
def test_coordinator_cannot_omit_a_concurrent_history(seed):
    simulation = Simulation(len(MEMBERS), seed=seed)
    run_together(simulation, "AB", "CD")
    latest_ids = list_latest_ids(simulation)
    assert len(latest_ids) == 2
    propose_histories(simulation, latest_ids[:1])
    (merged,) = run_together(simulation, "ABCD")
    assert merged.outcome.create_part(simulation.roster).layout.bands.has_band.all()


@pytest.mark.parametrize("later_session_count", [1, 3])
def test_coordinator_cannot_add_a_superseded_history(later_session_count):
    simulation = Simulation(len(MEMBERS), seed=1)
    (first,) = run_together(simulation, "AB")
    for lane in "CDE"[:later_session_count]:
        (latest,) = run_together(simulation, "A" + lane)
    assert list_latest_ids(simulation) == [latest.session_id]
    propose_histories(simulation, [latest.session_id, first.session_id])
    assert run_together(simulation, "AF")[0].history_ids == (latest.session_id,)


@pytest.mark.parametrize("uninformed_count", [3, 5, 7])
def test_members_that_lack_a_concurrent_history_do_not_stall_the_topic(uninformed_count):
    simulation = Simulation(len(MEMBERS), seed=1)
    run_together(simulation, "AB", "CD")
    list_latest_ids(simulation)
    for offset in range(uninformed_count):
        node = simulation.nodes[(get_coordinator(simulation) + offset) % len(MEMBERS)]
        node.host.delete_prefix("lock/history/")
    assert len(run_together(simulation, "ABCD")[0].contributors) == len(MEMBERS)


def test_results_that_arrive_out_of_order_leave_no_superseded_history_to_propose():
    simulation = Simulation(len(MEMBERS), seed=1)
    outcomes = [run_together(simulation, "A" + lane)[0] for lane in "BCDEF"]
    list_latest_ids(simulation)
    records = [item.summarize_history(simulation.roster) for item in outcomes]
    for index, order in enumerate(permutations(records)):
        node = simulation.nodes[index % len(MEMBERS)]
        histories = node.engine.lifecycle.histories
        node.host.delete_prefix("lock/history/")
        for record in order:
            histories.add_history("topic", record)
        assert histories.list_latest_ids("topic") == [outcomes[-1].session_id]
    assert run_together(simulation, "AG")[0].history_ids == (outcomes[-1].session_id,)
