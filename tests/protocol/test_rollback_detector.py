"""A member never votes twice, whichever of its disks it restarts with."""

import pytest
from msgspec import Raw
from msgspec.structs import replace

from peermean.protocol.consensus.voter import Voter
from peermean.protocol.core.frames import Direct, Gossip, GossipOffer, encode
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.liveness.rollback_detector import RollbackDetector
from peermean.testing.engine_adapter import describe_frame
from peermean.testing.frame_recorder import FrameRecorder
from peermean.testing.history import History
from peermean.testing.history_checks import find_violations
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import DAMAGED_VALUE
from peermean.testing.simulator import Simulation
from tests.protocol.chain_support import get_coordinator
from tests.protocol.frame_support import decode_frame
from tests.protocol.transfer_support import create_spec, inject_frames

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
def test_old_disk_with_unwitnessed_starts_causes_no_second_vote(start_count):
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
    simulation.run_until(lambda: node.engine.chain.head.agreement.proposed_views, step_seconds=0.0005)
    simulation.pause(get_coordinator(simulation))
    restore_disk(simulation, abandoned_disk)
    simulation.wait_until_final(session.id, simulation.list_live_members())
    assert find_violations(history) == []
    assert not node.engine.owner.is_storage_intact


def test_current_disk_passes_the_check_after_unwitnessed_starts():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation)
    session.close()
    session.wait_for_result(range(MEMBER_COUNT))
    for _ in range(2):
        interrupt_start(simulation)
    simulation.restart(MEMBER)
    simulation.run_for(1)
    assert simulation.nodes[MEMBER].engine.owner.is_storage_intact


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
    """The coordinator proposes the admission of one session, and then that of another."""
    if has_bug:
        remove_restart_checks(monkeypatch)
    simulation = Simulation(MEMBER_COUNT, seed=1)
    leader = get_coordinator(simulation)
    agreement = simulation.nodes[leader].engine.chain.head.agreement
    agreement.build_value = lambda: None
    node, vote_digests = simulation.nodes[max(simulation.roster.neighbors[leader])], set()
    simulation.run_for(1)
    disks = {"current": node.disk, "old": dict(node.disk), "empty": {}}

    def withhold_votes(source, destination, data):
        if (name := describe_frame(data).type_name) == "Vote" and source == node.index:
            vote_digests.add(decode_message(decode_frame(data).body).digest)
        return name == "Vote" or isinstance(decode_frame(data), Gossip | GossipOffer)

    simulation.drop_frames(withhold_votes)
    session_ids = [
        bytes.fromhex(simulation.announce(replace(create_spec(0), topic=topic)))
        for topic in ("van", "reefer")
    ]
    simulation.run_for(0.1)

    def send_proposal(session_id):
        value = agreement.rules.derive_value(leader, agreement.rules.build_agenda([session_id]))
        proposal = agreement.consensus.proposer.sign_proposal(0, encode(value), None)
        frame = Direct(agreement.context.consensus_id, Raw(encode(proposal)))
        inject_frames(simulation, leader, node.index, frame)

    send_proposal(session_ids[0])
    simulation.run_until(lambda: vote_digests, step_seconds=0.00001)
    simulation.crash(node.index)
    disks["damaged"] = {
        key: DAMAGED_VALUE if "scratch/" in key else value for key, value in node.disk.items()
    }
    node.disk = disks[disk_name]
    simulation.restart(node.index)
    simulation.run_until(lambda: node.engine.chain.is_head_active, step_seconds=0.001)
    send_proposal(session_ids[1])
    simulation.run_for(0.5)
    assert len(vote_digests) == 1 + has_bug
