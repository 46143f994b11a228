"""Frame filters and cheating proposers for the tests of the chain."""

from collections import defaultdict
from unittest.mock import patch

from peermean.protocol.chain.agreement import AgendaAgreement
from peermean.protocol.chain.pipeline import Pipeline
from peermean.protocol.core.frames import encode
from peermean.protocol.core.quorum import get_leader
from peermean.protocol.core.slots import MANIFEST_ROLE, compute_rotation_seed
from peermean.testing.engine_adapter import describe_frame
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBERS = range(12)
ORGANIZER_COUNT = 3


def create_simulation(seed=1, member_count=MEMBERS.stop):
    return Simulation(member_count, seed, organizer_count=ORGANIZER_COUNT)


def create_sessions(simulation, count, **fields):
    return [
        FreightSession(simulation, number, dense=True, organizer=number % ORGANIZER_COUNT, **fields)
        for number in range(count)
    ]


def get_slot_leader(simulation, slot_number, view=0):
    return get_leader(
        simulation.roster, compute_rotation_seed(simulation.roster, slot_number), MANIFEST_ROLE, view
    )


def get_coordinator(simulation, member=0):
    """Return the current coordinator of the undecided slot."""
    return simulation.nodes[member].engine.chain.head.agreement.consensus.clock.leader


def wait_for_manifest(session):
    """Run until the first member has the decision that opens `session`, so that no sum is opened yet."""
    simulation, session_id = session.simulation, bytes.fromhex(session.id)
    chains = [simulation.nodes[member].engine.chain for member in simulation.list_live_members()]
    simulation.run_until(lambda: any(chain.find_slot(session_id) for chain in chains), 10, 0.0005)


def close_in_one_slot(*sessions):
    """Close `sessions`, and suspend the chain until every member has all their snapshots."""
    simulation = sessions[0].simulation
    chains = [node.engine.chain for node in simulation.nodes]
    with patch.object(AgendaAgreement, "update_state"):
        for session in sessions:
            session.close()
        session_ids = [bytes.fromhex(session.id) for session in sessions]
        simulation.run_until(
            lambda: all(item.pool.is_complete(key) for item in chains for key in session_ids)
        )
    for node in simulation.nodes:
        node.execute(node.host, node.engine.chain.queue_update)


def record_openings(monkeypatch):
    """Return a mapping that gains, per session ID, the slots in which any member begins its summation."""
    slot_numbers, start_summation = defaultdict(set), Pipeline.start_summation

    def record_summation(pipeline, slot_number, manifests):
        for session, *_ in filter(None, manifests):
            slot_numbers[session.session_id.hex()].add(slot_number)
        start_summation(pipeline, slot_number, manifests)

    monkeypatch.setattr(Pipeline, "start_summation", record_summation)
    return slot_numbers


def get_slot_number(session, member=0):
    registry = session.simulation.nodes[member].engine.lifecycle.registry
    return registry.get_record(bytes.fromhex(session.id)).slot_number


def assert_all_counted(sessions, members=MEMBERS):
    for session in sessions:
        assert session.list_counted(session.wait_for_result(members)) == list(members)


def filter_frames(simulation, monkeypatch, is_dropped):
    """Drop each frame for which `is_dropped(source, destination, type_name, subject_id)` holds."""
    transmit = simulation.transmit

    def transmit_others(source, destination, data):
        if not is_dropped(source, destination, *describe_frame(data)):
            transmit(source, destination, data)

    monkeypatch.setattr(simulation, "transmit", transmit_others)


def list_statuses(simulation, session, members=MEMBERS):
    return {simulation.get_status(member, session.id) for member in members}


def deliver_frames(simulation, member, *frames):
    node = simulation.nodes[member]
    sender = simulation.roster.neighbors[member][0]
    node.execute(node.host, lambda: node.engine.receive_frames(sender, list(map(encode, frames))))
