"""Consensus rejects a message with one invalid field, and the session still ends exactly."""

import pytest
from msgspec.structs import replace

from peermean.protocol.consensus.decision import compute_proposal_statement, compute_value_digest
from peermean.protocol.consensus.messages import Certificate, Phase, Proposal, ValueRequest
from peermean.protocol.consensus.views import MAX_VIEW, ViewNotice
from peermean.protocol.core.quorum import Vote
from tests.protocol.injection_harness import (
    CONSENSUS_ID,
    IDENTITIES,
    NEIGHBOR,
    NON_NEIGHBOR,
    Injector,
    encode_empty_value,
    get_leader_of_view,
    sign_decision,
)

ROLE = "manifest"
DIGEST = bytes(32)


@pytest.fixture
def injector():
    injector = Injector().run_to_phase("agreement")
    yield injector
    injector.assert_exact_result()


def certify_value(view=0, phase=Phase.PREPARE_AGAIN):
    value = encode_empty_value()
    quorum = sign_decision(CONSENSUS_ID, ROLE, value, view, phase).certificate
    return Certificate(ROLE, view, phase, compute_value_digest(value), quorum)


@pytest.mark.parametrize(
    ("message", "violation"),
    [
        (ViewNotice(ROLE, MAX_VIEW, is_ready=True), "invalid notice"),
        (Vote(ROLE, DIGEST + b"\0", b""), "wrong size"),
        (Vote(ROLE, DIGEST, bytes(1000)), "wrong size"),
    ],
)
def test_malformed_message_is_rejected(injector, message, violation):
    assert violation in injector.inject_message(NEIGHBOR, message)


def test_value_is_served_only_to_neighbors(injector):
    request = ValueRequest(ROLE, (False, 0))
    assert not injector.inject_message(NEIGHBOR, request)
    assert "not a neighbor" in injector.inject_message(NON_NEIGHBOR, request)


@pytest.mark.parametrize(
    ("view", "phase", "evidence", "violation"),
    [
        (MAX_VIEW, Phase.PREPARE_AGAIN, b"", "is not for the manifest"),
        (-1, Phase.COMMIT, b"", "is not for the manifest"),
        (0, Phase.COMMIT, b"padding", "has evidence"),
    ],
)
def test_malformed_certificate_is_rejected_despite_a_quorum(injector, view, phase, evidence, violation):
    certificate = replace(certify_value(view, phase), evidence=evidence)
    assert violation in injector.inject_message(NEIGHBOR, certificate)


@pytest.mark.parametrize(
    ("certified_view", "changes", "violation"),
    [
        (1, {}, "another value or a later view"),
        (0, {"value_digest": DIGEST}, "another value or a later view"),
        (0, {"role": "prices"}, "is not for the manifest"),
    ],
)
def test_proposal_needs_an_earlier_certificate_of_its_value(injector, certified_view, changes, violation):
    view, value = 1, encode_empty_value()
    justification = replace(certify_value(certified_view), **changes)
    statement = compute_proposal_statement(
        CONSENSUS_ID, ROLE, view, compute_value_digest(value), justification
    )
    signature = IDENTITIES[get_leader_of_view(ROLE, view)].sign(statement)
    assert violation in injector.inject_message(
        NEIGHBOR, Proposal(ROLE, view, value, justification, signature)
    )
