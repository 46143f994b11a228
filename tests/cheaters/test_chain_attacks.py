"""Attacks by the proposer, the coordinator and an organizer of the first slot."""

import pytest

from peermean.protocol.core.frames import Direct, Gossip, decode_frame
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.phases.composition.messages import CompositionProposal
from peermean.testing.cheaters import CHAIN_STRATEGIES, get_engine_class
from peermean.testing.engine_adapter import DecisionRecorder, get_slot_leader
from peermean.testing.history import History
from peermean.testing.history_checks import find_violations
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation, create_members
from tests.protocol.chain_support import (
    MEMBERS,
    ORGANIZER_COUNT,
    assert_all_counted,
    create_sessions,
    get_slot_number,
)

pytestmark = pytest.mark.dealing_only

ROSTER = create_members(len(MEMBERS), 8, 0, ORGANIZER_COUNT)[1]


def create_simulation(cheater, strategy, seed):
    simulation = Simulation(
        len(MEMBERS), seed, cheaters={cheater: get_engine_class(strategy)}, organizer_count=ORGANIZER_COUNT
    )
    history = History(ROSTER, {cheater: strategy})
    simulation.engine_listeners.append(DecisionRecorder(history).inspect_engine)
    return simulation, history


def run_leader_attack(strategy, seed=0):
    """Close two of three sessions. Return those two, and the time at which each composition first spread."""
    simulation, history = create_simulation(
        get_slot_leader(ROSTER, 0, CHAIN_STRATEGIES[strategy]), strategy, seed
    )
    *sessions, open_session = create_sessions(simulation, 3)
    closed_at_seconds, proposal_times = simulation.now_seconds, {}

    def record_composition(source, destination, data):
        frame = decode_frame(data)
        message = decode_message(frame.body) if isinstance(frame, Direct | Gossip) else None
        if isinstance(message, CompositionProposal):
            proposal_times.setdefault(message.composition, simulation.now_seconds - closed_at_seconds)

    simulation.frame_listeners.append(record_composition)
    for session in sessions:
        session.close()
    assert_all_counted(sessions)
    assert {simulation.get_status(member, open_session.id) for member in MEMBERS} == {"open"}
    assert find_violations(history) == []
    return sessions, proposal_times


@pytest.mark.parametrize("seed", range(4))
def test_equivocating_proposer_excludes_nobody(seed):
    _, proposal_times = run_leader_attack("equivocating-proposer", seed)
    assert sorted(len(item.participants) for item in proposal_times if not item.is_retry) == [1, 2]


def test_censored_session_runs_in_the_next_slot():
    sessions, _ = run_leader_attack("censoring-proposer")
    assert sorted(map(get_slot_number, sessions)) == [0, 1]


@pytest.mark.parametrize("seed", range(4))
def test_stalling_proposer_only_delays(seed):
    _, proposal_times = run_leader_attack("stalling-proposer", seed)
    assert min(proposal_times.values()) > 1.0


@pytest.mark.parametrize("seed", range(8))
def test_forged_composition_costs_one_slot(seed):
    sessions, _ = run_leader_attack("forging-proposer", seed)
    assert list(map(get_slot_number, sessions)) == [1, 1]


@pytest.mark.parametrize("seed", range(4))
def test_forged_chain_record_is_not_decided(seed):
    sessions, _ = run_leader_attack("forging-coordinator", seed)
    assert sessions[0].simulation.nodes[0].engine.chain.slots[0].decided.decision.view > 0


@pytest.mark.parametrize("seed", range(4))
def test_both_sessions_of_a_forking_organizer_end_once(seed):
    simulation, history = create_simulation(2, "forking-organizer", seed)
    session = FreightSession(simulation, dense=True, organizer=2)
    (fork_id,) = {status.id for status in simulation.nodes[2].engine.owner.list_sessions()} - {session.id}
    session.close()
    assert_all_counted([session])
    simulation.wait_until_final(fork_id, MEMBERS)
    assert find_violations(history) == []
