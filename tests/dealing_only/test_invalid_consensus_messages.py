"""Consensus and agreement reject a message with one invalid field, and the session still ends exactly."""

import pytest
from msgspec.structs import replace

from peermean.protocol.consensus.decision import compute_proposal_statement, compute_value_digest
from peermean.protocol.consensus.messages import Certificate, Phase, Proposal, ValueRequest
from peermean.protocol.consensus.views import MAX_VIEW, ViewNotice
from peermean.protocol.core.certificates import (
    RECEIPT_THRESHOLD,
    DealingCertificate,
    Entry,
    EntryCertificate,
    Receipt,
    compute_complaint_statement,
    compute_dealing_statement,
)
from peermean.protocol.core.quorum import Vote
from peermean.protocol.phases.agreement.evidence import MAX_REQUESTS_PER_PEER
from peermean.protocol.phases.agreement.messages import CertificateRequest, CertificateSet, Report
from tests.dealing_only.injection_harness import (
    CONSENSUS_ID,
    IDENTITIES,
    NEIGHBOR,
    NON_NEIGHBOR,
    RECEIVER,
    ROSTER,
    Injector,
    encode_retry,
    get_leader_of_view,
    sign_decision,
)

pytestmark = pytest.mark.dealing_only

ROLE = "manifest"
DIGEST = bytes(32)
PEERS = ROSTER.neighbors[NEIGHBOR]
"""The neighbors of the sender."""
NON_PEER = max(set(range(ROSTER.member_count)) - {NEIGHBOR, *PEERS})
REPORT = Report(
    certificate=None, attestations=(b"",) * len(PEERS), evidence=CertificateSet(), suspects=(), complaints=()
)
ENTRY = Entry(member=NEIGHBOR, dealing_digest=DIGEST, empty_sessions=b"", used_dealings=(b"",) * len(PEERS))
OVERSIZED_EVIDENCE = CertificateSet(dealings=(DealingCertificate(NEIGHBOR, DIGEST, ()),) * 1000)


@pytest.fixture
def injector():
    injector = Injector().run_to_phase("contribution")
    yield injector
    injector.assert_exact_result()


def certify_retry(injector, view=0, phase=Phase.PREPARE_AGAIN):
    value = encode_retry()
    quorum = sign_decision(CONSENSUS_ID, ROLE, value, view, phase).certificate
    return Certificate(ROLE, view, phase, compute_value_digest(value), quorum)


def create_report(**changes):
    return replace(REPORT, **changes)


@pytest.mark.parametrize(
    ("message", "violation"),
    [
        (ViewNotice(ROLE, MAX_VIEW, is_ready=True), "invalid notice"),
        (Vote(ROLE, DIGEST + b"\0", b""), "wrong size"),
        (Vote(ROLE, DIGEST, bytes(1000)), "wrong size"),
        (create_report(attestations=(DIGEST + b"\0",) * len(PEERS)), "malformed attestations"),
        (create_report(certificate=EntryCertificate(replace(ENTRY, member=RECEIVER), ())), "malformed cert"),
        (create_report(certificate=EntryCertificate(ENTRY, (Receipt(0, bytes(10_000)),))), "malformed cert"),
        (create_report(suspects=PEERS * 3), "not its neighbors"),
        (create_report(suspects=(NON_PEER,)), "not its neighbors"),
        (create_report(complaints=((PEERS[0], Receipt(NEIGHBOR, bytes(64))),)), "invalid signature"),
        (create_report(evidence=OVERSIZED_EVIDENCE), "a message has more than"),
        (OVERSIZED_EVIDENCE, "a message has more than"),
        (CertificateRequest(NEIGHBOR, (DIGEST,) * 1000), "more dealings than"),
    ],
)
def test_malformed_message_is_rejected(injector, message, violation):
    assert violation in injector.inject_message(NEIGHBOR, message)


def test_value_is_served_only_to_neighbors(injector):
    request = ValueRequest(ROLE, (False, 0))
    assert not injector.inject_message(NEIGHBOR, request)
    assert "not a neighbor" in injector.inject_message(NON_NEIGHBOR, request)


def test_evidence_requests_have_a_quota(injector):
    request = CertificateRequest(NEIGHBOR, ())
    assert not any(injector.inject_message(NON_NEIGHBOR, request) for _ in range(MAX_REQUESTS_PER_PEER))
    assert "evidence requests" in injector.inject_message(NON_NEIGHBOR, request)


def test_complaint_of_another_member_does_not_count_for_the_sender(injector):
    accused = PEERS[0]
    signer = next(member for member in ROSTER.neighbors[accused] if member != NEIGHBOR)
    signature = IDENTITIES[signer].sign(compute_complaint_statement(injector.instance_id, accused))
    report = create_report(complaints=((accused, Receipt(signer, signature)),))
    assert "invalid signature" in injector.inject_message(NEIGHBOR, report)


@pytest.mark.parametrize(
    ("signers", "signed_digest", "is_valid"),
    [
        (PEERS[:RECEIPT_THRESHOLD], DIGEST, True),
        (PEERS[:RECEIPT_THRESHOLD], bytes(range(32)), False),
        (PEERS[: RECEIPT_THRESHOLD - 1], DIGEST, False),
        ((*PEERS[: RECEIPT_THRESHOLD - 1], PEERS[0]), DIGEST, False),
        ((*PEERS[: RECEIPT_THRESHOLD - 1], NON_PEER), DIGEST, False),
    ],
    ids=["valid", "another dealing", "too few signers", "repeated signer", "non-neighbor"],
)
def test_dealing_certificate_needs_distinct_neighbors(injector, signers, signed_digest, is_valid):
    statements = [
        compute_dealing_statement(injector.instance_id, NEIGHBOR, signed_digest, role) for role in range(5)
    ]
    receipts = tuple(
        Receipt(signer, IDENTITIES[signer].sign(statements[role])) for role, signer in enumerate(signers)
    )
    evidence = CertificateSet(dealings=(DealingCertificate(NEIGHBOR, DIGEST, receipts),))
    assert ("is invalid" in injector.inject_message(NEIGHBOR, evidence)) != is_valid


@pytest.mark.parametrize(
    ("view", "phase", "evidence", "violation"),
    [
        (MAX_VIEW, Phase.PREPARE_AGAIN, b"", "is not for the manifest"),
        (-1, Phase.COMMIT, b"", "is not for the manifest"),
        (0, Phase.COMMIT, b"padding", "has evidence"),
    ],
)
def test_malformed_certificate_is_rejected_despite_a_quorum(injector, view, phase, evidence, violation):
    certificate = replace(certify_retry(injector, view, phase), evidence=evidence)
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
    view, value = 1, encode_retry()
    justification = replace(certify_retry(injector, certified_view), **changes)
    statement = compute_proposal_statement(
        CONSENSUS_ID, ROLE, view, compute_value_digest(value), justification
    )
    signature = IDENTITIES[get_leader_of_view(ROLE, view)].sign(statement)
    assert violation in injector.inject_message(
        NEIGHBOR, Proposal(ROLE, view, value, justification, signature)
    )
