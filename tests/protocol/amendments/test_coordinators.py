"""Voters confirm no forged roster item, and members take no forged roster or summary from a neighbor."""

from functools import partial

import pytest
from msgspec.structs import replace

from peermean.decoding import ProtocolViolationError
from peermean.membership.amendments import apply_amendment
from peermean.membership.changes import RosterChanges
from peermean.membership.proposals import create_proposal
from peermean.protocol.chain.agreement import AgendaAgreement
from peermean.protocol.chain.summary_exchange import SummaryOffers, SummaryReply
from peermean.protocol.chain.values import Agenda, RosterItems
from peermean.protocol.core.frames import encode
from peermean.protocol.core.participant import Participant
from peermean.protocol.core.quorum import encode_bitmap
from peermean.protocol.core.timeouts import MAX_LAG_SECONDS
from peermean.protocol.lineage.roster_exchange import RosterOffer, RosterProof
from peermean.protocol.lineage.succession import Deferral
from peermean.testing.amendments import approve_proposal
from tests.protocol.amendments.support import MEMBERS, NEW_POLICY, Network


@pytest.fixture
def stop_chains(monkeypatch):
    return lambda: monkeypatch.setattr(AgendaAgreement, "update_state", lambda _: None)


def get_rules(network, member=5, engine_index=0):
    return network.get_member(member).engines[engine_index].chain.head.agreement.rules


def build_agenda(**items):
    return Agenda(roster_items=RosterItems(**items))


def create_amendment(network, **changes):
    roster, identities = network.get_roster(), {item.name: item for item in network.identities}
    now_seconds = int(network.nodes[0].host.get_unix_seconds())
    proposal = create_proposal(roster, network.identities[0], RosterChanges(**changes), now_seconds)
    amendment = approve_proposal(roster, identities, proposal)
    return amendment, apply_amendment(roster, amendment).roster_id


def test_seal_needs_a_valid_amendment_and_must_reserve_the_announced_sessions(stop_chains):
    network = Network()
    stop_chains()
    session_id = bytes.fromhex(network.announce_session("1"))
    network.run_for(2 * MAX_LAG_SECONDS)
    rules, (amendment, roster_id) = get_rules(network), create_amendment(network, policy=NEW_POLICY)
    agenda = build_agenda(next_roster_id=roster_id, reserved_ids=(session_id,))
    assert rules.derive_value(0, agenda, amendment).succession.seal.reserved_ids == (session_id,)

    for reserved_ids in (), (session_id, bytes(32)):
        assert (
            rules.derive_value(
                0, build_agenda(next_roster_id=roster_id, reserved_ids=reserved_ids), amendment
            )
            is None
        )
    assert rules.derive_value(0, agenda) is None  # No member has such a file.
    for forged_agenda, forged_amendment, message in [
        (agenda, replace(amendment, approvers=bytes(2)), "no quorum"),
        (build_agenda(next_roster_id=bytes(32)), amendment, "not that of the amended roster"),
        (build_agenda(next_roster_id=roster_id, reserved_ids=2 * (session_id,)), amendment, "twice"),
        (build_agenda(refused_ids=(session_id,)), None, "need an earlier seal"),
        (build_agenda(refused_ids=(session_id,)), amendment, "no next_roster_id"),
    ]:
        with pytest.raises(ProtocolViolationError, match=message):
            rules.derive_value(0, forged_agenda, forged_amendment)

    network.install_file(network.assemble_file(policy={"minimum_inputs": 4}), [5])
    assert rules.derive_value(0, agenda, amendment) is None


def test_voter_with_a_cached_amendment_rejects_a_copy_whose_setting_has_another_type(stop_chains):
    """3 == 3.0, but the copy has another ID. A restarted node could not load the decision that names it."""
    network = Network()
    stop_chains()
    rules, (amendment, roster_id) = get_rules(network), create_amendment(network, policy=NEW_POLICY)
    agenda = build_agenda(next_roster_id=roster_id)
    assert rules.derive_value(0, agenda, amendment) is not None
    settings = tuple((name, float(value)) for name, value in amendment.proposal.settings)
    forged_amendment = replace(amendment, proposal=replace(amendment.proposal, settings=settings))
    with pytest.raises(ProtocolViolationError, match="no quorum"):
        rules.derive_value(0, agenda, forged_amendment)


def test_sealed_chain_takes_no_new_session_no_amendment_and_no_unfounded_item(stop_chains):
    network = Network()
    session_id = bytes.fromhex(network.announce_session("1"))
    network.amend_roster(policy=NEW_POLICY)
    later_id = bytes.fromhex(network.announce_session("1", grace_seconds=1))
    network.run_for(1)
    stop_chains()
    owner = network.get_member(0).engines[0].owner
    owner.accepts_announcements = True
    spec = replace(owner.get_spec(session_id.hex()), period="2")
    late_ids = []
    network.run_on_member(0, partial(owner.announce_session, spec, late_ids.append))
    network.run_for(1)
    rules, late_id = get_rules(network), bytes.fromhex(late_ids[0])
    assert rules.derive_value(0, build_agenda(refused_ids=(late_id,))).refusals
    assert rules.derive_value(0, Agenda((Participant(late_id, b""),))) is None
    assert rules.derive_value(0, build_agenda(refused_ids=(session_id,))) is None
    assert (
        rules.derive_value(0, build_agenda(deferrals=(Deferral(session_id, 2, later_id, bytes(2)),))) is None
    )
    deferral = Deferral(session_id, 2, later_id, bytes(2))
    with pytest.raises(ProtocolViolationError, match="ends a deferral that"):
        rules.derive_value(0, build_agenda(refused_ids=(late_id,), ended_deferrals=(deferral,)))
    with pytest.raises(ProtocolViolationError, match="amends a sealed chain"):
        rules.derive_value(0, build_agenda(next_roster_id=bytes(32)))


@pytest.mark.parametrize(("earlier_version_count", "delay_seconds"), [(0, 0), (1, 0), (1, MAX_LAG_SECONDS)])
def test_manifest_drops_exactly_the_expelled_members(stop_chains, earlier_version_count, delay_seconds):
    network = Network()
    network.submit_inputs(session_id := network.announce_session("1"))
    for _ in range(earlier_version_count):
        network.amend_roster(policy=NEW_POLICY)
    network.amend_roster(expelled=[network.get_name(11)])
    stop_chains()
    network.close_session(session_id)
    network.run_for(1 + delay_seconds)
    agenda = get_rules(network, member=0).build_agenda([bytes.fromhex(session_id)])
    for expelled in [], [10, 11], [11]:
        items = RosterItems(expelled=encode_bitmap([member in expelled for member in MEMBERS]))
        value = get_rules(network).derive_value(0, replace(agenda, roster_items=items))
        assert (value is not None) == (expelled == [11])


def test_two_neighbors_cannot_plant_a_summary():
    network = Network()
    network.amend_roster(policy=NEW_POLICY)
    network.run_for(1)
    member = network.get_member(5)
    summary, engine = member.lineage.summaries.summaries[1], member.engines[1]
    forged = replace(summary, slot_count=summary.slot_count + 1)
    frames = [encode(SummaryOffers({1: (forged.digest, forged.rank)})), encode(SummaryReply(forged))]
    for count, peer in enumerate(engine.services.neighbors[:3], 1):
        network.run_on_member(5, partial(engine.receive_frames, peer, frames))
        assert member.lineage.summaries.summaries[1] == (forged if count == 3 else summary)


def test_two_neighbors_cannot_install_a_file_and_none_a_forged_one(stop_chains):
    network = Network()
    stop_chains()
    roster, member = network.assemble_file(policy=NEW_POLICY), network.get_member(5)
    names = [network.get_name(peer) for peer in network.roster.neighbors[5][:3]]
    offer = encode(RosterOffer(network.roster.roster_id, roster.roster_id, is_installed=True))
    forged = replace(roster.document, draft=replace(roster.draft, policy=network.roster.policy))
    member.roster_exchange.receive_frame(names[0], offer)
    with pytest.raises(ProtocolViolationError, match="no quorum"):
        member.roster_exchange.receive_frame(names[0], encode(RosterProof(forged)))
    for count, name in enumerate(names, 1):
        for frame in offer, encode(RosterProof(roster.document)):
            member.roster_exchange.receive_frame(name, frame)
        assert member.lineage.latest.version == (2 if count == 3 else 1)
