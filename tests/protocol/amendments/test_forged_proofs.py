"""Neither a neighbor nor a coordinator can make a member store a roster file that is invalid or padded."""

import msgspec
import pytest
from msgspec.structs import replace

from peermean.decoding import ProtocolViolationError
from peermean.membership.decisions import RosterDecision
from peermean.protocol.chain.agreement import AgendaAgreement
from peermean.protocol.core.frames import encode
from peermean.protocol.core.slots import MANIFEST_ROLE, compute_consensus_id
from peermean.protocol.lineage.roster_exchange import RosterOffer, RosterProof
from tests.protocol.amendments.support import MEMBERS, NEW_POLICY, Network


def test_file_with_its_seal_as_the_decision_is_not_installed():
    """The member would store it as a delta without an amendment, which no later start can load."""
    network, decisions = Network(), []
    network.partition([5], MEMBERS)
    network.get_member(0).current_engine.chain.decision_listeners.append(lambda *item: decisions.append(item))
    network.install_file(roster := network.assemble_file(policy=NEW_POLICY), [0])
    network.run_until(lambda: decisions)
    number, decision, _ = decisions[0]
    consensus_id, quorum = compute_consensus_id(network.roster, number), decision.certificate
    seal = RosterDecision(
        consensus_id, MANIFEST_ROLE, decision.view, decision.value, quorum.signers, quorum.signature
    )
    member, name = network.get_member(5), network.get_name(network.roster.neighbors[5][0])
    member.roster_exchange.receive_frame(
        name, encode(RosterOffer(network.roster.roster_id, roster.roster_id, is_installed=True))
    )
    with pytest.raises(ProtocolViolationError, match="no amendment"):
        member.roster_exchange.receive_frame(
            name, encode(RosterProof(replace(roster.document, decision=seal)))
        )
    network.heal()
    network.wait_for_version(2)
    assert network.get_roster(5).document == roster.document


def test_coordinator_cannot_pad_the_decision_that_every_member_keeps(monkeypatch):
    network, padded_values = Network(), []
    build_proposal = AgendaAgreement.build_proposal

    def build_padded_proposal(agreement, view, propose):
        def propose_padded(data):
            padded_values.append(encode([*msgspec.msgpack.decode(data), bytes(2**20)]))
            with monkeypatch.context() as patch:
                patch.setattr(agreement, "decode_value", lambda _: agreement.build_value())
                propose(padded_values[-1])

        build_proposal(agreement, view, propose if view else propose_padded)

    monkeypatch.setattr(AgendaAgreement, "build_proposal", build_padded_proposal)
    roster = network.amend_roster(policy=NEW_POLICY)
    assert padded_values
    assert len(roster.document.decision.value) < 2**12
