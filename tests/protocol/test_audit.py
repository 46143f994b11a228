"""Forged audit certificates, and the evidence of a vertex that too few voters cover."""

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.crypto.field import MODULUS, encode_vector
from peermean.crypto.multisignatures import aggregate_signatures
from peermean.protocol.core.frames import Direct, decode_frame
from peermean.protocol.core.quorum import QuorumCertificate, find_uncovered_vertices
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.phases.audit import evidence_parts
from peermean.protocol.phases.audit.checks import (
    compute_table_digest,
    compute_vote_digest,
    decode_rows,
    verify_certified_sum,
)
from peermean.protocol.phases.audit.evidence_parts import EvidenceCollector
from peermean.protocol.phases.audit.messages import EvidencePart
from peermean.protocol.phases.opening.value_fetcher import ValueRequest
from peermean.testing.cheaters.trials import get_first_leader
from peermean.testing.instance_recorder import InstanceRecorder
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.cheaters.support import record_messages

MEMBER_COUNT = 24


@pytest.fixture(scope="module")
def session():
    return FreightSession(Simulation(MEMBER_COUNT, seed=1), dense=True)


@pytest.fixture(scope="module")
def instance(session):
    recorder = InstanceRecorder(session.simulation)
    session.close()
    session.wait_for_result([0])
    return recorder.list_instances(session.id)[0]


def sign_table(session, certified, signers):
    """Return `certified` with the genuine votes of `signers` on its rows, and without evidence."""
    table_digest = compute_table_digest(certified.rows)
    digest = compute_vote_digest(certified.certificate.candidate_digest, table_digest)
    signature = aggregate_signatures([session.simulation.identities[i].sign_vote(digest) for i in signers])
    bitmap = np.packbits(np.isin(np.arange(MEMBER_COUNT), list(signers))).tobytes()
    quorum = QuorumCertificate(bitmap, signature)
    certificate = replace(certified.certificate, table_digest=table_digest, quorum=quorum, evidence=())
    return replace(certified, certificate=certificate)


def shift_rows(certified, offsets):
    rows = decode_rows(certified.rows, MEMBER_COUNT).astype(np.int64)
    rows[: len(offsets), 0] += offsets
    return replace(certified, rows=encode_vector((rows % MODULUS).astype(np.uint32).ravel()))


def verify_sum(instance, certified):
    context = instance.context
    verify_certified_sum(context.roster, context.instance_id, context.layout, instance.manifest, certified)


def test_certificate_needs_a_quorum(session, instance):
    verify_sum(instance, sign_table(session, instance.certified_sum, range(MEMBER_COUNT)))
    forged = sign_table(session, instance.certified_sum, range(session.simulation.roster.quorum - 1))
    with pytest.raises(ProtocolViolationError, match="no valid quorum"):
        verify_sum(instance, forged)


def test_votes_do_not_transfer_to_another_table(session, instance):
    forged = shift_rows(instance.certified_sum, [1, -1])
    with pytest.raises(ProtocolViolationError, match="another candidate or table"):
        verify_sum(instance, forged)
    certificate = replace(forged.certificate, table_digest=compute_table_digest(forged.rows))
    with pytest.raises(ProtocolViolationError, match="no valid quorum"):
        verify_sum(instance, replace(forged, certificate=certificate))


def test_signed_table_with_a_wrong_row_is_rejected(session, instance):
    forged = sign_table(session, shift_rows(instance.certified_sum, [1]), range(MEMBER_COUNT))
    with pytest.raises(ProtocolViolationError, match="does not add up"):
        verify_sum(instance, forged)


def test_uncovered_vertex_needs_evidence(session, instance):
    signers = set(range(MEMBER_COUNT)) - set(session.simulation.roster.neighbors[0][:6])
    forged = sign_table(session, instance.certified_sum, signers)
    with pytest.raises(ProtocolViolationError, match="lacks evidence"):
        verify_sum(instance, forged)


def test_uncovered_vertex_needs_valid_evidence(session, instance):
    roster = session.simulation.roster
    signed = sign_table(
        session, instance.certified_sum, set(range(MEMBER_COUNT)) - set(roster.neighbors[0][:6])
    )
    vertices = find_uncovered_vertices(roster, signed.certificate.quorum, instance.manifest.dealer_mask)
    forged = replace(signed, certificate=replace(signed.certificate, evidence=(b"",) * len(vertices)))
    with pytest.raises(ProtocolViolationError, match="does not match its audit row"):
        verify_sum(instance, forged)


def test_invalid_evidence_parts_are_violations(session, instance, monkeypatch):
    roster, manifest = session.simulation.roster, instance.manifest
    signers = set(range(MEMBER_COUNT)) - set(roster.neighbors[0][:6])
    certificate = sign_table(session, instance.certified_sum, signers).certificate

    def add_part(certificate):
        return EvidenceCollector(instance.context, manifest).add_part(EvidencePart(certificate, 0, b""))

    for invalid_certificate, violation in [
        (certificate, "invalid evidence"),
        (replace(certificate, table_digest=bytes(32)), "no valid quorum"),
        (replace(certificate, evidence=(b"",)), "evidence of its own"),
    ]:
        with pytest.raises(ProtocolViolationError, match=violation):
            add_part(invalid_certificate)
    assert not add_part(sign_table(session, instance.certified_sum, range(MEMBER_COUNT)).certificate)
    monkeypatch.setattr(evidence_parts, "MAX_EVIDENCE_ELEMENT_COUNT", 1)
    with pytest.raises(ProtocolViolationError, match="vertices uncovered"):
        add_part(certificate)


@pytest.mark.parametrize("is_inline", [True, False])
def test_vertex_with_too_few_live_neighbors_sends_its_value_unsolicited(monkeypatch, is_inline):
    if not is_inline:
        monkeypatch.setattr(evidence_parts, "MAX_INLINE_EVIDENCE_BYTES", 0)
    simulation = Simulation(MEMBER_COUNT, seed=1)
    roster, session = simulation.roster, FreightSession(simulation, dense=True)
    auditor = get_first_leader(roster, "audit")
    vertex = max(set(range(MEMBER_COUNT)) - {auditor, *roster.neighbors[auditor]})
    paused_members = roster.neighbors[vertex][-4:]
    requested_vertices, recorder = set(), InstanceRecorder(simulation, vertex)

    def record_request(source, destination, data):
        frame = decode_frame(data)
        if isinstance(frame, Direct) and isinstance(message := decode_message(frame.body), ValueRequest):
            requested_vertices.add(message.vertex)

    simulation.frame_listeners.append(record_request)
    parts = record_messages(session, EvidencePart)
    for member in paused_members[1:]:
        simulation.pause(member)
    session.close()
    engine = simulation.nodes[vertex].engine
    simulation.run_until(lambda: engine.owner.get_status(session.id).phase == "mixing", step_seconds=0.001)
    simulation.pause(paused_members[0])
    session.wait_for_result([vertex])
    assert recorder.list_instances(session.id)[0].certified_sum.certificate.evidence
    assert vertex not in requested_vertices
    assert bool(parts) != is_inline
