"""Mixing, the audit and blame reject a message with one invalid field, and the session still ends exactly."""

import numpy as np
import pytest

from peermean.crypto.field import ELEMENT_SIZE
from peermean.protocol.core.frames import Gossip, decode_frame
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.manifest.mixing_schedule import LIMB_COUNT
from peermean.protocol.phases.audit.checks import ROW_LENGTH, compute_auditor_statement
from peermean.protocol.phases.audit.messages import (
    MAX_TRACED_POSITIONS,
    AuditCertificate,
    DirectSumRequest,
    RowReport,
)
from peermean.protocol.phases.blame.messages import Accusation, StateOrigin, Trace
from peermean.protocol.phases.mixing.codec import decode_codes, encode_codes, get_payload_limit
from peermean.protocol.phases.mixing.fetching import NONCE_SIZE
from peermean.protocol.phases.mixing.messages import StreamRequest
from peermean.protocol.phases.opening.value_fetcher import MAX_FETCHES, ValueReply, ValueRequest
from peermean.testing.cheaters import get_engine_class
from tests.protocol.injection_harness import (
    IDENTITIES,
    MEMBER_COUNT,
    NEIGHBOR,
    NON_NEIGHBOR,
    RECEIVER,
    ROSTER,
    STEP_SECONDS,
    Injector,
    get_leader_of_view,
    sign_quorum,
)

DIGEST = bytes(32)
AUDITOR = get_leader_of_view("audit", 0)


def create_trace(position_count):
    return Trace(AUDITOR, (0,) * position_count, bytes(4 * MEMBER_COUNT * position_count), b"")


@pytest.mark.parametrize(
    ("message", "violation"),
    [
        (RowReport(DIGEST, bytes(ELEMENT_SIZE * ROW_LENGTH)), "wrong size"),
        (ValueRequest(RECEIVER, MAX_FETCHES), "invalid request"),
        (AuditCertificate(0, DIGEST, DIGEST, sign_quorum(DIGEST), ()), "no valid quorum"),
        (create_trace(MAX_TRACED_POSITIONS + 1), "a trace needs"),
        (Accusation((StateOrigin(0, MEMBER_COUNT, RECEIVER),)), "cannot have received"),
        (Accusation((StateOrigin(0, NEIGHBOR, RECEIVER),)), "cannot have received"),
        (Accusation((StateOrigin(0, RECEIVER, NEIGHBOR),)), "cannot have received"),
        (Accusation((StateOrigin(0, RECEIVER, NON_NEIGHBOR),)), "cannot have received"),
        (Accusation((StateOrigin(-1, RECEIVER, RECEIVER),)), "cannot have received"),
    ],
)
def test_malformed_message_is_rejected(message, violation):
    injector = Injector().run_to_phase("mixing")
    assert violation in injector.inject_message(NEIGHBOR, message)
    injector.assert_exact_result()


def test_auditor_cannot_claim_a_second_view():
    injector, view = Injector().run_to_phase("mixing"), MEMBER_COUNT
    statement = compute_auditor_statement(injector.instance_id, "direct sum", view)
    request = DirectSumRequest(view, IDENTITIES[get_leader_of_view("audit", view)].sign(statement))
    assert "out of range" in injector.inject_message(NEIGHBOR, request)
    injector.assert_exact_result()


def test_stream_of_an_absent_member_cannot_be_requested():
    injector = Injector()
    absent = next(member for member in ROSTER.neighbors[RECEIVER] if member not in (0, NEIGHBOR))
    injector.simulation.crash(absent)
    injector.run_to_phase("mixing")
    assert "not a dealer" in injector.inject_message(NEIGHBOR, StreamRequest(absent, 0, bytes(NONCE_SIZE)))
    injector.assert_exact_result()


def test_auditor_accepts_a_value_only_from_its_holders_and_with_evidence():
    liar = max(ROSTER.neighbors[AUDITOR])
    injector, requests = Injector(AUDITOR, {liar: get_engine_class("drift")}), []

    def record_request(source, destination, data):
        frame = decode_frame(data)
        if isinstance(frame, Gossip) and isinstance(decode_message(frame.body), DirectSumRequest):
            requests.append(frame)

    injector.simulation.frame_listeners.append(record_request)
    injector.session.close()
    injector.simulation.run_until(lambda: requests, step_seconds=STEP_SECONDS)
    sender = max(set(range(MEMBER_COUNT)) - {liar, *ROSTER.neighbors[liar]})
    assert "does not hold it" in injector.inject_message(sender, ValueReply(liar, b""))
    assert "invalid evidence" in injector.inject_message(liar, ValueReply(liar, b""))
    injector.assert_exact_result()


def test_padded_mixing_state_is_rejected():
    length = 10
    payload = encode_codes(np.zeros(LIMB_COUNT * length, np.int8))
    assert not decode_codes(payload, length, band=1).any()
    with pytest.raises(ProtocolViolationError):
        decode_codes(payload.ljust(get_payload_limit(length) + 1, b"\0"), length, band=1)
