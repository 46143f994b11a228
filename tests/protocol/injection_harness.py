"""A simulated session into which a test injects frames and messages, with the keys of every member."""

import msgspec
import numpy as np

from peermean.crypto.multisignatures import aggregate_signatures
from peermean.protocol.chain.checkpoint import Checkpoint
from peermean.protocol.chain.values import Agenda, SlotValue
from peermean.protocol.consensus.decision import Decision, compute_value_digest, compute_vote_statement
from peermean.protocol.consensus.messages import Phase
from peermean.protocol.core.frames import Direct, encode
from peermean.protocol.core.quorum import QuorumCertificate, encode_bitmap, get_leader
from peermean.protocol.core.slots import compute_consensus_id, compute_rotation_seed
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation, create_members

MEMBER_COUNT = 12
IDENTITIES, ROSTER = create_members(MEMBER_COUNT, 8, 0)
SLOT_NUMBER = 1
"""That of the session's manifest. Slot 0 admits it."""
ROTATION_SEED = compute_rotation_seed(ROSTER, SLOT_NUMBER)
CONSENSUS_ID = compute_consensus_id(ROSTER, SLOT_NUMBER)
RECEIVER = COORDINATOR = get_leader(ROSTER, ROTATION_SEED, "manifest", 0)
NEIGHBOR = max(ROSTER.neighbors[RECEIVER])
NON_NEIGHBOR = max(set(range(MEMBER_COUNT)) - {RECEIVER, *ROSTER.neighbors[RECEIVER]})
STEP_SECONDS = 0.0005


def get_leader_of_view(role, view):
    return get_leader(ROSTER, ROTATION_SEED, role, view)


def encode_empty_value():
    return encode(
        SlotValue(
            coordinator=COORDINATOR,
            agenda=Agenda(),
            openings=(),
            refusals=(),
            checkpoint=Checkpoint(),
            admissions=(),
            consents=(),
        )
    )


def sign_quorum(digest, signers=range(MEMBER_COUNT)):
    signature = aggregate_signatures(IDENTITIES[signer].sign_vote(digest) for signer in signers)
    return QuorumCertificate(encode_bitmap(np.isin(range(MEMBER_COUNT), signers)), signature)


def sign_decision(consensus_id, role, value, view=0, phase=Phase.COMMIT, signers=range(MEMBER_COUNT)):
    statement = compute_vote_statement(consensus_id, role, view, phase, compute_value_digest(value))
    return Decision(value, view, sign_quorum(statement, signers))


class Injector:
    """The session is open until `run_to_phase`. No virtual time passes during an injection."""

    def __init__(self, receiver=RECEIVER, **spec_fields):
        self.simulation = Simulation(MEMBER_COUNT, seed=0)
        self.session = FreightSession(self.simulation, lane_count=4, dense=True, **spec_fields)
        self.session_id = bytes.fromhex(self.session.id)
        self.node = self.simulation.nodes[receiver]

    def get_status(self):
        return self.node.engine.owner.get_status(self.session.id)

    def run_to_phase(self, phase):
        self.session.close()
        self.simulation.run_until(lambda: self.get_status().phase == phase, step_seconds=STEP_SECONDS)
        return self

    def inject_frame(self, sender, frame):
        """Deliver `frame`, and return whether the receiver counts a protocol violation."""
        engine = self.node.engine
        violation_count = engine.counters["protocol_violations"]
        self.node.execute(self.node.host, lambda: engine.receive_frames(sender, [encode(frame)]))
        return engine.counters["protocol_violations"] > violation_count

    def inject_message(self, sender, message, endpoint=None):
        """Deliver `message`, by default to the undecided slot, and return the text of new observations."""
        context = (endpoint or self.node.engine.chain.head).context
        observation_count = len(context.observations)
        self.inject_frame(sender, Direct(context.instance_id, msgspec.Raw(encode(message))))
        return "; ".join(item.description for item in list(context.observations)[observation_count:])

    def assert_exact_result(self):
        """Finish the session, and assert that it counts every member and that the live ones agree."""
        self.session.close()
        members = self.simulation.list_live_members()
        assert self.session.list_counted(self.session.wait_for_result(members)) == list(range(MEMBER_COUNT))
