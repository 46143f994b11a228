"""Fault runs detect bugs that are planted in the production code, and one seed gives one trace.

`tests/protocol/engine/test_request_record.py` plants omitted requests, a double count and a shifted sum.
"""

import os
import subprocess
import sys

import pytest

from peermean.protocol.consensus.decision import compute_value_digest, compute_vote_statement
from peermean.protocol.consensus.messages import Phase
from peermean.protocol.consensus.replica import Consensus
from peermean.protocol.core.quorum import send_vote
from peermean.protocol.entry.stale_sessions import StaleSessions
from peermean.protocol.liveness.rollback_detector import RollbackDetector
from peermean.protocol.register.session_registers import SessionRegisters
from peermean.protocol.register.versions import NO_VERSION
from peermean.protocol.sessions.outcome_exchange import OutcomeExchange
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.testing.cheaters.trials import get_roster
from peermean.testing.engine_adapter import describe_frame, get_slot_leader
from peermean.testing.fault_run import FaultRun, RunOptions
from peermean.testing.recorded_network import RecordedNetwork

MEMBER_COUNT = 9
MEMBERS = range(MEMBER_COUNT)
MEMBER = 5
OPTIONS = RunOptions(MEMBER_COUNT)


def list_failed_checks(seed):
    return {violation.check for violation in FaultRun(seed, OPTIONS).run().violations}


def finish_session(network, session_id):
    network.close_session(session_id)
    network.simulation.wait_until_final(session_id, network.history.honest_members)


def drop_types(network, *type_names):
    return network.simulation.drop_frames(lambda _, __, data: describe_frame(data).type_name in type_names)


@pytest.mark.parametrize("has_bug", [False, True])
def test_double_vote_is_detected(monkeypatch, has_bug):
    handle_proposal = Consensus._handle_proposal

    def vote_for_every_proposal(self, sender, proposal):
        digest = compute_value_digest(proposal.value)
        consensus_id, view = self.context.consensus_id, proposal.view
        statement = compute_vote_statement(consensus_id, self.role, view, Phase.PREPARE, digest)
        send_vote(self.context, [self.clock.get_leader(view)], self.role, statement)
        handle_proposal(self, sender, proposal)

    if has_bug:
        monkeypatch.setattr(Consensus, "_handle_proposal", vote_for_every_proposal)
    leader = get_slot_leader(get_roster(MEMBER_COUNT), 1, "manifest")
    network = RecordedNetwork(MEMBER_COUNT, seed=1, strategies={leader: "equivocating-coordinator"})
    session_id = network.open_session()
    proposal_frames = set()

    def copy_proposal_to_voter(source, _destination, data):
        if source == leader and describe_frame(data).type_name == "Proposal" and data not in proposal_frames:
            proposal_frames.add(data)
            network.simulation.transmit(leader, 0, data)

    network.simulation.frame_listeners.append(copy_proposal_to_voter)
    finish_session(network, session_id)
    descriptions = {violation.description.partition(" sent ")[2] for violation in network.find_violations()}
    assert descriptions == (
        {"two values as its prepare vote on the manifest in view 0"} if has_bug else set()
    )


@pytest.mark.parametrize("has_bug", [False, True])
def test_second_report_after_a_rollback_is_detected(monkeypatch, has_bug):
    if has_bug:
        monkeypatch.setattr(RollbackDetector, "is_state_lost", lambda *_: False)
        monkeypatch.setattr(StaleSessions, "abstain_before_freeze", lambda *_: None)
    network = RecordedNetwork(MEMBER_COUNT, seed=1)
    session_id = network.open_session(submitters=[MEMBER])
    old_disk = dict(network.simulation.nodes[MEMBER].disk)
    network.commit_inputs(session_id, set(MEMBERS) - {MEMBER})
    stop_dropping = drop_types(network, "SnapshotOffer", "FetchReply")
    network.close_session(session_id)
    network.simulation.run_for(1)
    network.replace_disk(MEMBER, old_disk)
    network.simulation.run_for(5)
    stop_dropping()
    finish_session(network, session_id)
    descriptions = {item.description.rstrip("0123") for item in network.find_violations()}
    assert descriptions == ({"member 5 sent two values as its report of shard "} if has_bug else set())


@pytest.mark.parametrize("has_bug", [False, True])
def test_second_opening_is_detected_although_no_owner_reads_the_first(has_bug):
    """The bug is a rollback of all disks at once, which no witness can notice."""
    network = RecordedNetwork(MEMBER_COUNT, seed=1)
    simulation = network.simulation
    session_id, other_id = network.open_session(set(MEMBERS) - {MEMBER}), network.open_session()
    simulation.run_for(2)
    old_disks = [dict(node.disk) for node in simulation.nodes]
    finish_session(network, session_id)
    for node, disk in zip(simulation.nodes, old_disks, strict=True):
        node.disk = disk if has_bug else node.disk
        simulation.restart(node.index)
    simulation.run_for(5)
    finish_session(network, other_id)
    if has_bug:
        network.commit_inputs(session_id, [MEMBER])
        finish_session(network, session_id)
    descriptions = " ".join(item.description for item in network.find_violations())
    for expected in ("the opening is certified twice", "the result is certified twice", "as its SUM_SHARE"):
        assert (expected in descriptions) == has_bug


@pytest.mark.parametrize("has_bug", [False, True])
def test_input_that_is_lost_with_its_disk_is_detected(monkeypatch, has_bug):
    network = RecordedNetwork(MEMBER_COUNT, seed=1)
    session_id, get_table = network.open_session(), SessionRegisters.get_table
    network.replace_disk(MEMBER, {})

    def omit_member(registers):
        table, version = get_table(registers), registers.get_registered(MEMBER)
        rows = [row for row in table.list_input_rows() if table.get_version(row) == version]
        return table.replace_rows(dict.fromkeys(rows, NO_VERSION))

    if has_bug:
        monkeypatch.setattr(SessionRegisters, "get_table", omit_member)
    finish_session(network, session_id)
    assert [violation.check for violation in network.find_violations()] == (["request"] if has_bug else [])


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
    assert any("exactness" in list_failed_checks(seed) for seed in range(1, 20, 2))


def test_result_that_changes_with_a_restart_is_detected():
    network = RecordedNetwork(MEMBER_COUNT, seed=1)
    session_ids, node = [network.open_session() for _ in range(2)], network.simulation.nodes[MEMBER]
    for session_id in session_ids:
        finish_session(network, session_id)
    assert network.find_violations() == []
    network.simulation.run_for(1)
    node.disk[f"outcome/{session_ids[0]}"] = node.engine.owner.get_outcome(session_ids[1])
    network.simulation.restart(MEMBER)
    assert "agreement" in {violation.check for violation in network.find_violations()}


def test_missing_catch_up_is_detected(monkeypatch):
    monkeypatch.setattr(OutcomeExchange, "add_source", lambda *_, **__: None)
    monkeypatch.setattr("peermean.testing.fault_run.PROGRESS_TIMEOUT_SECONDS", 10.0)
    assert any("progress" in list_failed_checks(seed) for seed in range(0, 40, 2))


def test_one_seed_gives_one_trace_in_any_process():
    seeds = range(2)
    digests = [FaultRun(seed, OPTIONS).run().trace_digest for seed in seeds]
    assert len(set(digests)) == len(seeds)
    program = (
        "from peermean.testing.fault_run import FaultRun, RunOptions\n"
        f"for seed in reversed({seeds}): print(FaultRun(seed, {OPTIONS}).run().trace_digest)"
    )
    environment = os.environ | {"PYTHONHASHSEED": "12345"}
    output = subprocess.check_output([sys.executable, "-c", program], env=environment, text=True)
    assert output.split() == digests[::-1]
