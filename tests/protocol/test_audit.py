"""Forged audit certificates and tampered outcomes, against `verify_outcome` and `peermean verify`."""

import random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from peermean.cli.results import VerificationError, verify_result
from peermean.crypto.field import MODULUS, encode_vector
from peermean.crypto.multisignatures import aggregate_signatures
from peermean.membership.roster import save_roster
from peermean.protocol.core.frames import Direct, decode_frame, encode
from peermean.protocol.core.quorum import QuorumCertificate
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.instance.state_machine import decode_message
from peermean.protocol.phases.audit.checks import compute_table_digest, compute_vote_digest, decode_rows
from peermean.protocol.phases.audit.messages import ValueRequest
from peermean.protocol.sessions.outcome import decode_outcome, render_result, verify_outcome
from peermean.testing.cheaters.corrupt_frames import corrupt_value
from peermean.testing.cheaters.trials import get_first_leader
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBER_COUNT = 24


@pytest.fixture(scope="module")
def session():
    session = FreightSession(Simulation(MEMBER_COUNT, seed=1), dense=True)
    session.close()
    session.wait_for_result([0])
    return session


@pytest.fixture
def outcome(session):
    return decode_outcome(session.simulation.nodes[0].engine.get_outcome(session.id))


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


def verify_sum(session, outcome, certified):
    verify_outcome(session.simulation.roster, encode(replace(outcome, certified_sum=certified)))


def test_certificate_needs_a_quorum(session, outcome):
    verify_sum(session, outcome, sign_table(session, outcome.certified_sum, range(MEMBER_COUNT)))
    forged = sign_table(session, outcome.certified_sum, range(session.simulation.roster.quorum - 1))
    with pytest.raises(ProtocolViolationError, match="no valid quorum"):
        verify_sum(session, outcome, forged)


def test_votes_do_not_transfer_to_another_table(session, outcome):
    forged = shift_rows(outcome.certified_sum, [1, -1])
    with pytest.raises(ProtocolViolationError, match="another candidate or table"):
        verify_sum(session, outcome, forged)
    certificate = replace(forged.certificate, table_digest=compute_table_digest(forged.rows))
    with pytest.raises(ProtocolViolationError, match="no valid quorum"):
        verify_sum(session, outcome, replace(forged, certificate=certificate))


def test_signed_table_with_a_wrong_row_is_rejected(session, outcome):
    forged = sign_table(session, shift_rows(outcome.certified_sum, [1]), range(MEMBER_COUNT))
    with pytest.raises(ProtocolViolationError, match="does not add up"):
        verify_sum(session, outcome, forged)


def test_uncovered_vertex_needs_evidence(session, outcome):
    signers = set(range(MEMBER_COUNT)) - set(session.simulation.roster.neighbors[0][:6])
    forged = sign_table(session, outcome.certified_sum, signers)
    with pytest.raises(ProtocolViolationError, match="lacks evidence"):
        verify_sum(session, outcome, forged)


def test_vertex_with_too_few_live_neighbors_volunteers_its_evidence():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    roster, session = simulation.roster, FreightSession(simulation, dense=True)
    auditor = get_first_leader(roster, "audit")
    vertex = max(set(range(MEMBER_COUNT)) - {auditor, *roster.neighbors[auditor]})
    paused_members = roster.neighbors[vertex][-4:]
    requested_vertices = set()

    def record_request(source, destination, data):
        frame = decode_frame(data)
        if isinstance(frame, Direct) and isinstance(message := decode_message(frame.body), ValueRequest):
            requested_vertices.add(message.vertex)

    simulation.frame_listeners.append(record_request)
    for member in paused_members[1:]:
        simulation.pause(member)
    session.close()
    engine = simulation.nodes[vertex].engine
    simulation.run_until(lambda: engine.get_status(session.id).phase == "mixing", step_seconds=0.001)
    simulation.pause(paused_members[0])
    session.wait_for_result([vertex])
    assert decode_outcome(engine.get_outcome(session.id)).certified_sum.certificate.evidence
    assert vertex not in requested_vertices


def test_tampered_outcome_is_rejected_or_has_the_same_result(session, outcome):
    roster, generator, original = session.simulation.roster, random.Random(1), encode(outcome)
    expected, fields = render_result(roster, original), msgspec.msgpack.decode(original)
    rejected_count = 0
    for attempt in range(600):
        if attempt % 2:
            tampered = bytearray(original)
            tampered[generator.randrange(len(original))] ^= 1 << generator.randrange(8)
        else:
            name = generator.choice(("decision", "certified_sum", "lane_evidence", *fields))
            tampered = encode(fields | {name: corrupt_value(fields[name], generator, MEMBER_COUNT)})
        try:
            verify_outcome(roster, bytes(tampered))
        except ProtocolViolationError:
            rejected_count += 1
        else:
            assert render_result(roster, bytes(tampered)) == expected
    assert rejected_count > 500


def test_verify_command_rejects_a_changed_sum(session, outcome, tmp_path):
    outcome_file, roster_file = tmp_path / "result.outcome", tmp_path / "roster.json"
    save_roster(session.simulation.roster, roster_file)
    outcome_file.write_bytes(encode(outcome))
    verify_result(outcome_file, roster_file)
    masked_sum = outcome.certified_sum.masked_sum
    outcome.certified_sum = replace(outcome.certified_sum, masked_sum=bytes(4) + masked_sum[4:])
    outcome_file.write_bytes(encode(outcome))
    with pytest.raises(VerificationError, match="another candidate"):
        verify_result(outcome_file, roster_file)
