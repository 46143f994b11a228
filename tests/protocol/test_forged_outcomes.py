"""Offline verification rejects an outcome with one forged part, even if a quorum has signed that part."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from peermean.protocol.consensus.messages import Phase
from peermean.protocol.core.certificates import Receipt
from peermean.protocol.core.frames import Finished, OutcomeReply, encode
from peermean.protocol.core.quorum import find_uncovered_vertices
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.manifest.encoding import decode_manifest
from peermean.protocol.manifest.model import Accusation
from peermean.protocol.phases.audit.checks import compute_vote_digest
from peermean.protocol.sessions.outcome import decode_outcome, verify_outcome
from peermean.testing.cheaters.false_prices import PRICE_FACTOR
from peermean.testing.cheaters.trials import PRICE_FIELDS
from tests.protocol.injection_harness import (
    MEMBER_COUNT,
    NEIGHBOR,
    ROSTER,
    Injector,
    encode_refusal,
    sign_decision,
    sign_quorum,
)

ABSENT = next(member for member in range(1, MEMBER_COUNT) if member != NEIGHBOR)
FORGED_COMPLAINTS = tuple(Receipt(signer, bytes(64)) for signer in ROSTER.neighbors[ABSENT][:3])


@pytest.fixture(scope="module")
def outcome():
    injector = Injector(receiver=0, **PRICE_FIELDS)
    injector.simulation.crash(ABSENT)
    injector.assert_exact_result()
    return decode_outcome(injector.node.engine.get_outcome(injector.session.id))


def get_session_id(outcome):
    return outcome.announcement.compute_session_id(ROSTER)


def raise_prices(outcome):
    prices = PRICE_FACTOR * np.frombuffer(outcome.prices.value, "<f8")
    return replace(outcome.prices, value=prices.tobytes())


def assert_rejected(outcome, violation, **changes):
    with pytest.raises(ProtocolViolationError, match=violation):
        verify_outcome(ROSTER, encode(replace(outcome, **changes)))


def assert_manifest_rejected(outcome, violation, **changes):
    columns = replace(decode_manifest(ROSTER, outcome.decision.value).columns, **changes)
    decision = sign_decision(get_session_id(outcome), "manifest", msgspec.msgpack.encode(columns))
    assert_rejected(outcome, violation, decision=decision)


def test_other_valid_certificates_are_accepted(outcome):
    session_id = get_session_id(outcome)
    decision = sign_decision(session_id, "manifest", outcome.decision.value, view=3)
    prices = sign_decision(session_id, "prices", outcome.prices.value, view=2)
    verified = verify_outcome(ROSTER, encode(replace(outcome, decision=decision, prices=prices)))
    assert verified.session_id == session_id


def test_unknown_format_version_is_rejected(outcome):
    assert_rejected(outcome, "format version", format_version=outcome.format_version + 1)


def test_other_roster_id_is_rejected(outcome):
    assert_rejected(outcome, "another roster", roster_id=bytes(32))


def test_altered_prices_are_rejected(outcome):
    assert_rejected(outcome, "certificate of the prices", prices=raise_prices(outcome))


def test_removed_prices_are_rejected(outcome):
    assert_rejected(outcome, "prices do not match", prices=None)


@pytest.mark.parametrize(
    "changes",
    [
        {"session_id": bytes(32)},
        {"role": "manifest"},
        {"phase": Phase.PREPARE},
        {"signers": range(ROSTER.quorum - 1)},
    ],
    ids=lambda changes: next(iter(changes)),
)
def test_prices_need_a_commit_quorum_of_their_own_instance(outcome, changes):
    arguments = {
        "session_id": get_session_id(outcome),
        "role": "prices",
        "value": raise_prices(outcome).value,
    }
    assert_rejected(outcome, "certificate of the prices", prices=sign_decision(**arguments | changes))


def test_member_that_catches_up_does_not_store_altered_prices(outcome):
    injector = Injector(receiver=0, **PRICE_FIELDS)
    for prices, status in ((raise_prices(outcome), "open"), (outcome.prices, "done")):
        injector.inject_frame(NEIGHBOR, Finished(injector.session_id))
        injector.inject_frame(
            NEIGHBOR, OutcomeReply(injector.session_id, encode(replace(outcome, prices=prices)))
        )
        injector.simulation.run_for(0.01)
        assert injector.get_status().status == status


@pytest.mark.parametrize("removed_part", ["certified_sum", "lane_evidence"])
def test_refusal_cannot_carry_a_sum(outcome, removed_part):
    decision = sign_decision(get_session_id(outcome), "manifest", encode_refusal())
    assert_rejected(
        outcome, "refused session has a sum", decision=decision, prices=None, **{removed_part: None}
    )


def test_repeated_lane_stage_is_rejected(outcome):
    stages = outcome.lane_evidence.stages
    assert_rejected(
        outcome, "is malformed", lane_evidence=replace(outcome.lane_evidence, stages=stages + stages[-1:])
    )


def test_uncovered_vertex_needs_valid_evidence(outcome):
    certificate = outcome.certified_sum.certificate
    absentees = ROSTER.neighbors[0][: MEMBER_COUNT - ROSTER.quorum]
    signers = sorted(set(range(MEMBER_COUNT)) - set(absentees))
    quorum = sign_quorum(compute_vote_digest(certificate.candidate_digest, certificate.table_digest), signers)
    dealer_mask = decode_manifest(ROSTER, outcome.decision.value).dealer_mask
    evidence = (b"",) * len(find_uncovered_vertices(ROSTER, quorum, dealer_mask))
    certified_sum = replace(
        outcome.certified_sum, certificate=replace(certificate, quorum=quorum, evidence=evidence)
    )
    assert_rejected(outcome, "does not match its audit row", certified_sum=certified_sum)


@pytest.mark.parametrize(
    ("accusations", "violation"),
    [
        ((Accusation(ABSENT, FORGED_COMPLAINTS),), "invalid signature"),
        ((Accusation(ABSENT, FORGED_COMPLAINTS),) * 2, "accusations is unsorted"),
        ((Accusation(MEMBER_COUNT, ()),), "an accused is not a member"),
        ((Accusation(ABSENT, (Receipt(ABSENT, b""),)),), "not from a neighbor"),
    ],
)
def test_invalid_accusation_is_rejected(outcome, accusations, violation):
    assert_manifest_rejected(outcome, violation, accusations=accusations)


def test_refusal_with_impossible_counts_is_rejected(outcome):
    value = encode_refusal(input_count=MEMBER_COUNT + 1)
    assert_rejected(outcome, "impossible", decision=sign_decision(get_session_id(outcome), "manifest", value))


def test_second_encoding_of_a_manifest_is_rejected(outcome):
    value = encode([*msgspec.msgpack.decode(outcome.decision.value), "ignored field"])
    assert_rejected(
        outcome, "not canonical", decision=sign_decision(get_session_id(outcome), "manifest", value)
    )


def test_schedule_with_a_negative_band_is_rejected(outcome):
    schedule = decode_manifest(ROSTER, outcome.decision.value).schedule
    bands = (*schedule.bands[:-1], -1)
    assert_manifest_rejected(outcome, "a schedule band", schedule=replace(schedule, bands=bands))
