"""An organizer that signs two closes makes a member leave an instance that has no result yet."""

import pytest

from peermean.protocol.consensus.decision import (
    compute_proposal_statement,
    compute_value_digest,
    compute_vote_statement,
)
from peermean.protocol.consensus.messages import Phase, Proposal
from peermean.protocol.core.frames import (
    Close,
    Direct,
    LazyFrame,
    OutcomeRequest,
    Relayed,
    Seal,
    decode_frame,
    encode_direct_prefix,
)
from peermean.protocol.core.quorum import Vote, get_leader
from peermean.protocol.instance.composition import InstanceKey
from peermean.protocol.instance.state_machine import decode_message
from peermean.protocol.manifest.encoding import encode_manifest
from peermean.protocol.manifest.model import Manifest, ManifestColumns, Refusal
from peermean.protocol.sessions.announcement import sign_close, sign_seal
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.protocol.test_batches import MEMBERS, deliver_frames, drop_frames

ROLE = "manifest"
ABANDONED_KEY = InstanceKey(1, 0)


@pytest.fixture
def simulation(monkeypatch):
    simulation = Simulation(len(MEMBERS), seed=1)
    drop_frames(simulation, monkeypatch, Close | Seal)
    return simulation


def close_sessions(simulation, sessions, batch_number, members):
    identity, session_ids = simulation.identities[0], tuple(bytes.fromhex(item.id) for item in sessions)
    closes = [sign_close(identity, Close(item, batch_number, b"", False)) for item in session_ids]
    for member in members:
        deliver_frames(
            simulation, member, *closes, sign_seal(simulation.roster, identity, batch_number, session_ids)
        )


def propose_cancellation(simulation, member, session, entry_count=0):
    """Send `member` a valid proposal of the leader of view 0. Return the digest of its prepare vote."""
    roster, node = simulation.roster, simulation.nodes[member]
    consensus_id = ABANDONED_KEY.compute_consensus_id(roster)
    leader = get_leader(roster, ABANDONED_KEY.compute_rotation_seed(roster), ROLE, 0)
    close = Close(bytes.fromhex(session.id), 1, b"", False, is_cancellation=True)
    refusal = Refusal(entry_count, (sign_close(simulation.identities[0], close),))
    value = encode_manifest(Manifest(roster, ManifestColumns(leader, refusal)))
    digest = compute_value_digest(value)
    signature = simulation.identities[leader].sign(
        compute_proposal_statement(consensus_id, ROLE, 0, digest, None)
    )
    frame = LazyFrame(encode_direct_prefix(consensus_id), Proposal(ROLE, 0, value, None, signature))
    node.execute(node.host, lambda: node.engine.receive_frames(leader, [bytes(frame)]))
    simulation.run_for(0.05)
    return compute_vote_statement(consensus_id, ROLE, 0, Phase.PREPARE, digest)


def record_votes(simulation, member):
    digests = set()

    def handle_frame(source, destination, data):
        frame = decode_frame(data)
        is_own = isinstance(frame, Direct) or (isinstance(frame, Relayed) and frame.source == member)
        if source == member and is_own and isinstance(message := decode_message(frame.body), Vote):
            digests.add(message.digest)

    simulation.frame_listeners.append(handle_frame)
    return digests


@pytest.mark.parametrize("event", ["nothing", "delay", "restart"])
@pytest.mark.parametrize("cancelled_index", [0, 1])
def test_member_that_returns_to_an_abandoned_instance_casts_no_second_vote(
    simulation, event, cancelled_index
):
    roster = simulation.roster
    member = roster.neighbors[get_leader(roster, ABANDONED_KEY.compute_rotation_seed(roster), ROLE, 0)][-1]
    split_session, later_session = FreightSession(simulation, 0), FreightSession(simulation, 1)
    votes = record_votes(simulation, member)
    close_sessions(simulation, [split_session], 1, [member])
    simulation.run_for(0.05)
    first_vote = propose_cancellation(simulation, member, split_session)
    assert votes == {first_vote}
    close_sessions(simulation, [split_session], 0, set(MEMBERS) - {member})
    split_session.wait_for_result(MEMBERS)
    if event == "delay":
        simulation.run_for(60)
    elif event == "restart":
        simulation.restart(member)
        simulation.run_for(1)

    close_sessions(simulation, [later_session], 1, [member])
    simulation.run_for(0.05)
    assert ABANDONED_KEY.compute_consensus_id(roster) in simulation.nodes[member].engine.pool.instances
    cancelled_session = (split_session, later_session)[cancelled_index]
    assert propose_cancellation(simulation, member, cancelled_session, entry_count=1) not in votes


def test_member_that_abandoned_an_instance_is_counted_when_its_batch_is_used(simulation):
    split_session, later_session, member = FreightSession(simulation, 0), FreightSession(simulation, 1), 5
    close_sessions(simulation, [split_session], 1, [member])
    close_sessions(simulation, [split_session], 0, set(MEMBERS) - {member})
    split_session.wait_for_result(MEMBERS)
    close_sessions(simulation, [later_session], 1, MEMBERS)
    assert later_session.list_counted(later_session.wait_for_result(MEMBERS)) == list(MEMBERS)
    simulation.run_for(60)
    assert not simulation.nodes[member].host.list_keys("scratch/")


def test_result_of_another_batch_leaves_no_instance_running(simulation, monkeypatch):
    """The member learns the split session's result from the instance result of the other session."""
    split_session = FreightSession(simulation, 0, dense=True)
    long_session, member = FreightSession(simulation, 1, dense=True, mode="protected"), 5
    transmit = simulation.transmit

    def delay_outcome_requests(source, destination, data):
        frame = decode_frame(data)
        is_delayed = isinstance(frame, OutcomeRequest) and frame.result_id.hex() == split_session.id
        simulation.call_later(float(is_delayed), lambda: transmit(source, destination, data))

    monkeypatch.setattr(simulation, "transmit", delay_outcome_requests)
    close_sessions(simulation, [split_session], 1, [member])
    close_sessions(simulation, [split_session, long_session], 0, MEMBERS)
    for session in (split_session, long_session):
        simulation.wait_until_final(session.id, MEMBERS)
    simulation.run_for(60)
    assert not simulation.nodes[member].engine.running_instance_count
