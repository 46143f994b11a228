"""Voters reject each value that does not follow from certified snapshots, and replace its coordinator."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from peermean.decoding import ProtocolViolationError
from peermean.protocol.chain.pool import CertificateDelivery, CertificateQuery
from peermean.protocol.chain.values import Agenda, decode_slot_value
from peermean.protocol.core.frames import Close, encode
from peermean.protocol.core.participant import Participant
from peermean.protocol.core.quorum import encode_bitmap
from peermean.protocol.sessions.outcome import decode_outcome
from peermean.statistics.versions import FORMAT_VERSION
from peermean.testing.checked_network import CheckedNetwork
from tests.protocol.engine.support import (
    MEMBER,
    MEMBER_COUNT,
    MEMBERS,
    close_without_decision,
)


def replace_agenda(value, **fields):
    return replace(value, agenda=replace(value.agenda, **fields))


def omit_member(value):
    counted = encode_bitmap(np.arange(MEMBER_COUNT) != MEMBER)
    return replace(value, openings=(replace(value.openings[0], counted=counted),))


def forge_certificate(certificate):
    ((session_id, snapshot),) = certificate.snapshots.items()
    return replace(certificate, snapshots={session_id: replace(snapshot, input_bitmap=bytes(1))})


def forge_snapshot(value):
    first, *others = value.agenda.certificates
    return replace_agenda(value, certificates=(forge_certificate(first), *others))


FORGERIES = {
    "omitted member": (omit_member, "does not follow from its agenda"),
    "false refusal": (
        lambda value: replace(value, openings=(), refusals=((value.opened_ids[0], "too few inputs"),)),
        "does not follow from its agenda",
    ),
    "session stays admitted": (
        lambda value: replace(value, admissions=(value.openings[0].admission,)),
        "does not follow from its agenda",
    ),
    "omitted shard": (
        lambda value: replace_agenda(value, certificates=value.agenda.certificates[1:]),
        "one snapshot of every shard",
    ),
    "padding": (
        lambda value: replace_agenda(value, certificates=2 * value.agenda.certificates),
        "that no session uses",
    ),
    "forged snapshot": (forge_snapshot, "has signed the snapshots"),
    "repeated session": (
        lambda value: replace_agenda(value, closed_ids=2 * value.agenda.closed_ids),
        "repeats a session",
    ),
    "empty agenda": (lambda value: replace(value, agenda=Agenda()), "is empty"),
    "unknown session": (lambda value: replace_agenda(value, closed_ids=(bytes(32),)), "not admitted"),
    "second admission": (
        lambda value: replace(value, agenda=Agenda((Participant(value.opened_ids[0], b""),))),
        "admitted already",
    ),
    "history without digest": (
        lambda value: replace(value, agenda=Agenda((Participant(bytes(32), bytes(32)),))),
        "lacks the digest",
    ),
    "forged cancellation": (
        lambda value: replace(value, agenda=Agenda((), (Close(value.opened_ids[0], True, bytes(64)),))),
        "not signed by the organizer",
    ),
}


@pytest.fixture
def network():
    return CheckedNetwork(MEMBER_COUNT, seed=7)


def get_first_agreement(network):
    """Return that of the head's first coordinator."""
    return network.get_engine(
        network.get_engine(0).chain.head.agreement.consensus.clock.leader
    ).chain.head.agreement


@pytest.mark.parametrize("name", FORGERIES)
def test_forged_value_is_rejected(network, name):
    forge_value, expected_observation = FORGERIES[name]
    session_id = network.open_session()
    agreement = get_first_agreement(network)
    build_value = agreement.build_value
    agreement.build_value = lambda: forge_value(build_value())
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == MEMBERS
    observations = network.get_status(MEMBER, session_id).observations
    assert any(expected_observation in item.description for item in observations)


@pytest.mark.parametrize("format_version", [3, 4])
def test_coordinator_cannot_admit_a_session_in_an_earlier_format(network, format_version):
    agreement = get_first_agreement(network)
    build_value = agreement.build_value

    def forge_value():
        value = build_value()
        return value and replace(
            value, admissions=(replace(value.admissions[0], format_version=format_version),)
        )

    agreement.build_value = forge_value
    session_id = network.open_session()
    assert agreement.proposed_views == {0, 1}
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == MEMBERS
    outcome = decode_outcome(network.get_engine(MEMBER).owner.get_outcome(session_id))
    assert outcome.progress.format_version == FORMAT_VERSION


def test_value_with_a_surplus_field_is_rejected(network):
    close_without_decision(network, network.open_session())
    value = get_first_agreement(network).build_value()
    assert decode_slot_value(encode(value)) == value
    with pytest.raises(ProtocolViolationError, match="surplus bytes"):
        decode_slot_value(encode([*msgspec.msgpack.decode(encode(value)), "ignored field"]))


def test_silent_coordinator_is_replaced(network):
    session_id = network.open_session()
    agreement = get_first_agreement(network)
    agreement.build_value = lambda: None
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == MEMBERS
    assert agreement.consensus.clock.view == 1


def test_coordinator_cannot_admit_a_session_with_an_older_history(network):
    first_id = network.open_session(mode="protected")
    network.close_session(first_id)
    network.wait_for_result(first_id)
    agreement = get_first_agreement(network)
    agreement.rules.build_agenda = lambda session_ids, is_retry: Agenda((Participant(session_ids[0], b""),))
    agreement.rules._eligibility.are_histories_current = lambda *_: True
    second_id = network.open_session(market=network.markets[first_id].advance_period(), mode="protected")
    network.close_session(second_id)
    assert network.wait_for_result(second_id) == MEMBERS
    assert agreement.proposed_views == {0, 1}
    assert network.simulation.get_result(0, second_id).history_session == first_id


def test_coordinator_cannot_open_a_session_whose_cancellation_has_spread(network):
    session_id = network.open_session()
    resume_chain = close_without_decision(network, session_id)
    agreement = get_first_agreement(network)
    value = agreement.build_value()
    agreement.build_value = lambda: value
    network.client.cancel_session(session_id)
    network.simulation.run_for(0.1)
    resume_chain()
    assert network.wait_for_result(session_id) == []
    assert agreement.proposed_views == {0, 1}


def test_session_that_only_coordinators_confirm_blocks_no_other(network):
    blocked_id, other_id = network.open_session(), network.open_session()
    resume_chain = close_without_decision(network, blocked_id, other_id)
    for member in MEMBERS:
        agreement = network.get_engine(member).chain.head.agreement

        def validate_value(value, *arguments, validate=agreement.validate_value):
            view, leader, on_valid = arguments
            validate(
                value,
                view,
                leader,
                (lambda: None) if bytes.fromhex(blocked_id) in value.opened_ids else on_valid,
            )

        agreement.validate_value = validate_value
    slot = network.get_engine(0).chain.head
    resume_chain()
    assert network.wait_for_result(other_id) == MEMBERS
    assert slot.decided.opened_ids == [bytes.fromhex(other_id)]
    assert slot.agreement.consensus.clock.view <= 2


def test_pool_rejects_forged_certificates_and_strangers(network):
    session_id = network.open_session()
    close_without_decision(network, session_id)
    key, engine = bytes.fromhex(session_id), network.get_engine(MEMBER)
    certificate = engine.chain.pool.list_certificates([key])[0]
    engine.chain.pool.remove_session(key)
    neighbors = network.roster.neighbors[MEMBER]
    stranger = next(member for member in MEMBERS if member not in (MEMBER, *neighbors))
    engine.receive_frames(neighbors[0], [encode(CertificateDelivery(forge_certificate(certificate)))])
    engine.receive_frames(stranger, [encode(CertificateQuery({}))])
    assert engine.counters["protocol_violations"] == 2
    assert engine.chain.pool.list_missing_shards(key) == [0, 1, 2, 3]
    network.simulation.run_until(lambda: engine.chain.pool.is_complete(key))  # It queries its neighbors.
