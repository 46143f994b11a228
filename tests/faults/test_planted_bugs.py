"""Fault runs detect bugs that are planted in the production code, and one seed gives one trace."""

import os
import subprocess
import sys

import pytest

from peermean.protocol.consensus.decision import compute_value_digest, compute_vote_statement
from peermean.protocol.consensus.messages import Phase, Proposal
from peermean.protocol.consensus.replica import Consensus
from peermean.protocol.core.frames import Direct, decode_frame
from peermean.protocol.core.quorum import send_vote
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.liveness.rollback_detector import RollbackDetector
from peermean.protocol.sessions.catch_up import CatchUp
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.testing.cheaters import get_engine_class
from peermean.testing.cheaters.trials import get_first_leader, get_roster
from peermean.testing.engine_adapter import DecisionRecorder
from peermean.testing.fault_run import FaultRun
from peermean.testing.frame_recorder import FrameRecorder
from peermean.testing.history import History
from peermean.testing.history_checks import find_violations
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_client import SimulatedClient
from peermean.testing.simulator import Simulation

MEMBER_COUNT = 12


def create_history(simulation, strategies):
    history = History(simulation.roster, strategies)
    simulation.frame_listeners.append(FrameRecorder(history).handle_frame)
    return history


def list_failed_checks(seed):
    return {violation.check for violation in FaultRun(seed).run().violations}


@pytest.mark.parametrize("has_bug", [False, True])
def test_double_vote_is_detected(monkeypatch, has_bug):
    handle_proposal = Consensus._handle_proposal

    def vote_for_every_proposal(self, sender, proposal):
        digest = compute_value_digest(proposal.value)
        consensus_id, view = self.context.consensus_id, proposal.view
        statement = compute_vote_statement(consensus_id, self.role, view, Phase.PREPARE, digest)
        send_vote(self.context, self.clock.get_leader(view), self.role, statement)
        handle_proposal(self, sender, proposal)

    if has_bug:
        monkeypatch.setattr(Consensus, "_handle_proposal", vote_for_every_proposal)
    leader, strategy = get_first_leader(get_roster(MEMBER_COUNT), "manifest"), "equivocating-coordinator"
    simulation = Simulation(MEMBER_COUNT, seed=1, cheaters={leader: get_engine_class(strategy)})
    history = create_history(simulation, {leader: strategy})
    voter, proposal_frames = history.honest_members[0], set()

    def copy_proposal_to_voter(source, _destination, data):
        frame = decode_frame(data)
        is_proposal = isinstance(frame, Direct) and isinstance(decode_message(frame.body), Proposal)
        if source == leader and is_proposal and data not in proposal_frames:
            proposal_frames.add(data)
            simulation.transmit(leader, voter, data)

    simulation.frame_listeners.append(copy_proposal_to_voter)
    session = FreightSession(simulation, dense=True)
    session.close()
    simulation.wait_until_final(session.id, history.honest_members)
    assert len(proposal_frames) == 2
    descriptions = {violation.description.partition(" sent ")[2] for violation in find_violations(history)}
    assert descriptions == (
        {"two values as its prepare vote on the manifest in view 0"} if has_bug else set()
    )


@pytest.mark.parametrize("has_bug", [False, True])
def test_second_dealing_after_a_rollback_is_detected(monkeypatch, has_bug):
    if has_bug:
        monkeypatch.setattr(RollbackDetector, "is_state_lost", lambda *_: False)
    simulation = Simulation(MEMBER_COUNT, seed=1)
    history = create_history(simulation, {})
    session = FreightSession(simulation, dense=True)
    node = simulation.nodes[5]
    old_disk = dict(node.disk)
    session.close()
    simulation.run_until(
        lambda: node.engine.owner.get_status(session.id).phase == "agreement", step_seconds=0.001
    )
    simulation.pause(get_first_leader(simulation.roster, "manifest"))
    simulation.crash(node.index)
    node.disk = old_disk
    simulation.restart(node.index)
    simulation.wait_until_final(session.id, simulation.list_live_members())
    descriptions = [violation.description for violation in find_violations(history)]
    assert descriptions == (["member 5 sent two values as its dealing"] if has_bug else [])


@pytest.mark.parametrize("has_bug", [False, True])
def test_second_opening_is_detected_although_no_owner_reads_the_first(has_bug):
    """The bug is a rollback of all disks at once, which no witness can notice."""
    simulation = Simulation(MEMBER_COUNT, seed=1)
    history = History(simulation.roster, {})
    simulation.engine_listeners.append(DecisionRecorder(history).inspect_engine)
    session, other_session = (FreightSession(simulation, number, dense=True) for number in range(2))
    old_disks = [dict(node.disk) for node in simulation.nodes]
    session.close()
    simulation.wait_until_final(session.id, range(MEMBER_COUNT))
    for node, disk in zip(simulation.nodes, old_disks, strict=True):
        node.disk = disk if has_bug else node.disk
        simulation.restart(node.index)
    simulation.crash(5)
    simulation.run_for(5)
    for item in (other_session, session) if has_bug else (other_session,):
        item.close()
        simulation.wait_until_final(item.id, simulation.list_live_members())
    violations = [item for item in find_violations(history) if item.session_id == session.id]
    subjects = [item.description.partition(" is certified twice")[0] for item in violations]
    assert subjects == (["the opening", "the result"] if has_bug else [])


def test_half_counted_input_is_detected(monkeypatch):
    read_submission = SubmissionStore.read_submission

    def drop_first_lane(self, record):
        submission = read_submission(self, record)
        if submission is None:
            return None
        present = submission.present.copy()
        present[0] = False
        return type(submission)(present, submission.costs * present, submission.volumes * present)

    monkeypatch.setattr(SubmissionStore, "read_submission", drop_first_lane)
    assert any("exactness" in list_failed_checks(seed) for seed in range(10))


def test_result_that_changes_with_a_restart_is_detected():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    history = create_history(simulation, {})
    client = SimulatedClient(simulation, history)
    sessions = [FreightSession(simulation, number, dense=True) for number in range(2)]
    for session in sessions:
        session.close()
        session.wait_for_result(history.honest_members)
    client.poll()
    assert "agreement" not in {violation.check for violation in find_violations(history)}
    simulation.run_for(1)
    disk = simulation.nodes[5].disk
    disk[f"outcome/{sessions[0].id}"] = simulation.nodes[5].engine.owner.get_outcome(sessions[1].id)
    simulation.restart(5)
    client.poll()
    assert "agreement" in {violation.check for violation in find_violations(history)}


def test_missing_catch_up_is_detected(monkeypatch):
    monkeypatch.setattr(CatchUp, "add_source", lambda *_, **__: None)
    monkeypatch.setattr("peermean.testing.fault_run.PROGRESS_TIMEOUT_SECONDS", 10.0)
    assert any("progress" in list_failed_checks(seed) for seed in range(10))


def test_one_seed_gives_one_trace_in_any_process():
    seeds = range(5)
    digests = [FaultRun(seed).run().trace_digest for seed in seeds]
    assert len(set(digests)) == len(seeds)
    program = (
        "from peermean.testing.fault_run import FaultRun\n"
        f"for seed in reversed({seeds}): print(FaultRun(seed).run().trace_digest)"
    )
    environment = os.environ | {"PYTHONHASHSEED": "12345"}
    output = subprocess.check_output([sys.executable, "-c", program], env=environment, text=True)
    assert output.split() == digests[::-1]
