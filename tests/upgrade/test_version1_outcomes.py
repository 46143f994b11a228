"""The outcomes that release a40baf7 wrote still verify and give the same bytes, and forgeries do not."""

import msgspec
import numpy as np
import pytest

from peermean.crypto.field import add_vectors, decode_vector, encode_vector
from peermean.crypto.hashing import compute_digest
from peermean.errors import ConflictError
from peermean.frozen import version1
from peermean.frozen.statistics.layout import build_layout
from peermean.frozen.statistics.spec import decode_encoded_spec
from peermean.frozen.version1 import shares
from peermean.frozen.version1.manifest import Manifest
from peermean.frozen.version1.structures import Outcome, VertexShares
from peermean.membership.identity import Identity
from peermean.membership.roster import load_roster
from peermean.protocol.core.quorum import QuorumCertificate, decode_bitmap
from peermean.protocol.core.step import ProtocolViolationError

encode, decode = msgspec.msgpack.encode, msgspec.msgpack.decode


@pytest.fixture
def roster(release):
    return load_roster(release / "cluster/rosters/roster-000001.json")


def read_outcome(release, topic):
    return decode((release / f"exports/{topic}.outcome").read_bytes(), type=Outcome)


def list_alterations(value):
    """Yield copies of `value` with one bit of one byte string flipped, or with one list shortened."""
    if isinstance(value, bytes) and value:
        yield bytes([value[0] ^ 1]) + value[1:]
    elif isinstance(value, list) and value:
        yield value[:-1]
        for index, item in enumerate(value):
            yield from ([*value[:index], other, *value[index + 1 :]] for other in list_alterations(item))
    elif isinstance(value, dict):
        for key, item in value.items():
            yield from (value | {key: other} for other in list_alterations(item))


def test_outcomes_verify_and_give_the_released_result(release, roster):
    simulated_roster = load_roster(release / "simulated/roster.json")
    paths = [path for path in release.glob("*/*.outcome") if path.stem != "refused"]
    assert len(paths) == 8
    for path in paths:
        data, signers = path.read_bytes(), roster if path.parent.name == "exports" else simulated_roster
        assert version1.is_version1(data)
        verified, result = version1.verify_outcome(signers, data), version1.compute_result(signers, data)
        assert msgspec.json.encode(result) == path.with_suffix(".json").read_bytes()
        assert (verified.session_id.hex(), verified.refusal) == (result.id, None)
        assert [signers.members[member].name for member in verified.counted] == result.counted
        assert encode(verified.outcome) == data


def test_refusal_keeps_its_reason(release, roster, sessions):
    data = (release / "exports/refused.outcome").read_bytes()
    assert version1.verify_outcome(roster, data).refusal == sessions["refused"]["reason"]
    with pytest.raises(ConflictError, match="too few inputs: 2"):
        version1.compute_result(roster, data)


@pytest.mark.parametrize("data", [b"", b"\xc1", encode({"format_version": 2}), 5000 * b"\x91"])
def test_other_data_is_not_a_version1_outcome(roster, data):
    assert not version1.is_version1(data)
    with pytest.raises(ProtocolViolationError):
        version1.verify_outcome(roster, data)


@pytest.mark.parametrize("topic", ["rank", "prices", "refused", "evidence"])
def test_every_altered_field_is_rejected(release, roster, topic):
    document = decode((release / f"exports/{topic}.outcome").read_bytes())
    omissions = [document | {key: None} for key, value in document.items() if value is not None]
    for altered in [*list_alterations(document), *omissions]:
        with pytest.raises(ProtocolViolationError):
            version1.verify_outcome(roster, encode(altered))


def test_every_altered_field_of_share_evidence_is_rejected(release, roster):
    outcome = read_outcome(release, "evidence")
    evidence = outcome.certified_sum.certificate.evidence
    for altered in list_alterations(decode(evidence[0])):
        evidence[0] = encode(altered)
        with pytest.raises(ProtocolViolationError):
            version1.verify_outcome(roster, encode(outcome))


@pytest.mark.parametrize("part", ["sum", "lane opening"])
def test_share_that_a_dealer_hashed_but_that_is_not_on_its_polynomial_is_rejected(
    release, roster, monkeypatch, part
):
    require_condition = shares.require_condition

    def accept_any_hash(condition, violation):
        require_condition(condition or violation.endswith(("hash", "root")), violation)

    monkeypatch.setattr(shares, "require_condition", accept_any_hash)
    outcome = read_outcome(release, "evidence")
    if part == "sum":
        evidence = decode(outcome.certified_sum.certificate.evidence[0], type=VertexShares)
        item, point, payload = (dealt_shares := evidence.dealings[0][2])[0]
        dealt_shares[0] = item, point, bytes(len(payload))
        outcome.certified_sum.certificate.evidence[0] = encode(evidence)
    else:
        point, elements, *hashes = (group_shares := outcome.lane_evidence.stages[0][0].proof.shares)[0]
        group_shares[0] = point, bytes(len(elements)), *hashes
    with pytest.raises(ProtocolViolationError, match="does not match its fingerprint"):
        version1.verify_outcome(roster, encode(outcome))


@pytest.mark.parametrize(("has_matching_total", "message"), [(True, "audit row"), (False, "does not add up")])
def test_quorum_cannot_certify_a_wrong_row_of_an_uncovered_vertex(
    release, roster, has_matching_total, message
):
    outcome = read_outcome(release, "evidence")
    session_id = version1.verify_outcome(roster, encode(outcome)).session_id
    certified, certificate = outcome.certified_sum, outcome.certified_sum.certificate
    spec = decode_encoded_spec(outcome.announcement.encoded_spec)
    layout = build_layout(spec, roster.member_count, roster.policy.contributor_threshold)
    shifted_sum = add_vectors(decode_vector(certified.masked_sum, layout.length), np.uint32(1))
    certified.masked_sum = encode_vector(shifted_sum)
    parts = session_id, Manifest(roster, outcome.decision.value).digest, certified.masked_sum
    certificate.candidate_digest = compute_digest("audit candidate", *parts)
    if has_matching_total:
        row = layout.circuit.create_challenge(certificate.candidate_digest).compute_fingerprint(shifted_sum)
        certified.rows = encode_vector(row).ljust(len(certified.rows), b"\0")
    certificate.table_digest = compute_digest("audit table", certified.rows)
    statement = compute_digest("audit vote", certificate.candidate_digest, certificate.table_digest)
    votes = {
        signer: Identity.load(release / f"cluster/nodes/member-{signer:04}/member.key").sign_vote(statement)
        for signer in np.flatnonzero(decode_bitmap(certificate.quorum.signers, roster.member_count)).tolist()
    }
    _, signature = roster.vote_keys.select_valid(statement, votes)
    certificate.quorum = QuorumCertificate(certificate.quorum.signers, signature)
    with pytest.raises(ProtocolViolationError, match=message):
        version1.verify_outcome(roster, encode(outcome))
