"""A member neither deals nor votes twice, whichever of its disks it restarts with."""

import pytest

from peermean.protocol.consensus.messages import Proposal
from peermean.protocol.consensus.voter import Voter
from peermean.protocol.core.frames import Direct, Gossip, GossipOffer, decode_frame
from peermean.protocol.core.quorum import Vote
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.liveness.rollback_detector import RollbackDetector
from peermean.testing.cheaters import get_engine_class
from peermean.testing.cheaters.trials import get_first_leader, get_roster
from peermean.testing.engine_adapter import describe_frame
from peermean.testing.frame_recorder import FrameRecorder
from peermean.testing.history import History
from peermean.testing.history_checks import find_violations
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import DAMAGED_VALUE
from peermean.testing.simulator import Simulation

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 12
MEMBER = 5


def interrupt_start(simulation):
    """Crash `MEMBER` after its start has raised the counter on its disk, and before a neighbor has it."""
    node = simulation.nodes[MEMBER]
    simulation.restart(MEMBER)
    record = node.disk["witness/own"]
    simulation.run_until(lambda: node.disk["witness/own"] != record, step_seconds=0.0001)
    simulation.crash(MEMBER)


def restore_disk(simulation, disk):
    simulation.crash(MEMBER)
    simulation.nodes[MEMBER].disk = disk
    simulation.restart(MEMBER)


@pytest.mark.parametrize("start_count", [1, 2])
def test_old_disk_with_unwitnessed_starts_causes_no_second_dealing(start_count):
    simulation = Simulation(MEMBER_COUNT, seed=1)
    history = History(simulation.roster, {})
    simulation.frame_listeners.append(FrameRecorder(history).handle_frame)
    session, node = FreightSession(simulation, dense=True), simulation.nodes[MEMBER]
    simulation.run_for(1)
    backup = dict(node.disk)
    for _ in range(start_count):
        interrupt_start(simulation)
    abandoned_disk = node.disk
    restore_disk(simulation, backup)
    simulation.run_for(1)
    session.close()
    simulation.run_until(
        lambda: node.engine.owner.get_status(session.id).phase == "agreement", step_seconds=0.001
    )
    simulation.pause(get_first_leader(simulation.roster, "manifest"))
    restore_disk(simulation, abandoned_disk)
    simulation.wait_until_final(session.id, simulation.list_live_members())
    assert find_violations(history) == []
    assert not node.engine.owner.is_storage_intact


def remove_restart_checks(monkeypatch):
    initialize_voter = Voter.__init__

    def ignore_reservation(voter, *arguments):
        initialize_voter(voter, *arguments)
        voter._spent_view = -1

    monkeypatch.setattr(Voter, "__init__", ignore_reservation)
    monkeypatch.setattr(RollbackDetector, "is_state_lost", lambda *_: False)


@pytest.mark.parametrize("has_bug", [False, True])
@pytest.mark.parametrize("disk_name", ["current", "old", "empty", "damaged"])
def test_crash_right_after_a_prepare_vote_causes_no_second_vote(monkeypatch, disk_name, has_bug):
    if has_bug:
        remove_restart_checks(monkeypatch)
    leader = get_first_leader(get_roster(MEMBER_COUNT), "manifest")
    cheaters = {leader: get_engine_class("equivocating-coordinator")}
    simulation = Simulation(MEMBER_COUNT, seed=1, cheaters=cheaters)
    # One proposal omits member 0, whose neighbors would not vote for it in any case.
    voter = max(set(simulation.roster.neighbors[leader]) - {0, *simulation.roster.neighbors[0]})
    node, transmit = simulation.nodes[voter], simulation.transmit
    proposal_frames, vote_digests = set(), set()

    def withhold_proposals(source, destination, data):
        frame = decode_frame(data)
        message = decode_message(frame.body) if isinstance(frame, Direct) else None
        if isinstance(message, Vote) and source == node.index:
            vote_digests.add(message.digest)
        if isinstance(message, Proposal):
            proposal_frames.add(data)
        elif not isinstance(frame, Gossip | GossipOffer) or describe_frame(data)[0] == "CompositionProposal":
            transmit(source, destination, data)

    simulation.transmit = withhold_proposals
    session = FreightSession(simulation, dense=True)
    disks = {"current": node.disk, "old": dict(node.disk), "empty": {}}
    session.close()
    simulation.run_until(lambda: proposal_frames)
    first_proposal, second_proposal = sorted(proposal_frames)
    transmit(leader, node.index, first_proposal)
    simulation.run_until(lambda: vote_digests, step_seconds=0.00001)
    simulation.crash(node.index)
    disks["damaged"] = {
        key: DAMAGED_VALUE if "scratch/" in key else value for key, value in node.disk.items()
    }
    node.disk = disks[disk_name]
    simulation.restart(node.index)
    simulation.run_until(lambda: node.engine.running_instance_count, step_seconds=0.001)
    transmit(leader, node.index, second_proposal)
    simulation.run_for(0.5)
    assert len(vote_digests) == 1 + has_bug
