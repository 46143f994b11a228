"""Offline verification rejects an outcome with one forged part."""

import random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from peermean.cli.results import VerificationError, verify_result
from peermean.membership.roster import save_roster
from peermean.protocol.core.frames import Finished, OutcomeReply, encode
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.instance.certificate import compute_result_statement
from peermean.protocol.sessions.announcement import sign_announcement
from peermean.protocol.sessions.outcome import decode_outcome, render_result, verify_outcome
from peermean.testing.cheaters.corrupt_frames import corrupt_value
from peermean.testing.cheaters.false_prices import PRICE_FACTOR
from peermean.testing.cheaters.trials import PRICE_FIELDS
from tests.protocol.injection_harness import (
    IDENTITIES,
    MEMBER_COUNT,
    NEIGHBOR,
    ROSTER,
    Injector,
    sign_quorum,
)

ABSENT = next(member for member in range(1, MEMBER_COUNT) if member != NEIGHBOR)


@pytest.fixture(scope="module")
def injector():
    injector = Injector(receiver=0, submitters=set(range(MEMBER_COUNT)) - {ABSENT}, **PRICE_FIELDS)
    injector.session.close()
    injector.session.wait_for_result(range(MEMBER_COUNT))
    return injector


@pytest.fixture
def outcome(injector):
    return decode_outcome(injector.node.engine.owner.get_outcome(injector.session.id))


def change_opening(outcome, **changes):
    return replace(outcome.progress, opening=replace(outcome.progress.opening, **changes))


def raise_prices(outcome):
    return change_opening(
        outcome, prices=(PRICE_FACTOR * np.frombuffer(outcome.progress.opening.prices, "<f8")).tobytes()
    )


def sign_progress(outcome, progress, signers=range(MEMBER_COUNT)):
    digests = (bytes(32), progress.compute_digest())
    quorum = sign_quorum(compute_result_statement(ROSTER, outcome.certificate.consensus_id, digests), signers)
    return replace(
        outcome, progress=progress, certificate=replace(outcome.certificate, digests=digests, quorum=quorum)
    )


def assert_rejected(outcome, violation, **changes):
    with pytest.raises(ProtocolViolationError, match=violation):
        verify_outcome(ROSTER, encode(replace(outcome, **changes)))


def test_other_valid_certificate_is_accepted(injector, outcome):
    signed = sign_progress(outcome, outcome.progress, range(ROSTER.quorum))
    assert verify_outcome(ROSTER, encode(signed)).session_id == injector.session_id


def test_unknown_format_version_is_rejected(outcome):
    assert_rejected(outcome, "format version", format_version=outcome.format_version + 1)


def test_other_roster_id_is_rejected(outcome):
    assert_rejected(outcome, "another roster", roster_id=bytes(32))


def test_altered_prices_bands_or_members_are_rejected(outcome):
    for progress in (
        raise_prices(outcome),
        change_opening(outcome, prices=b""),
        change_opening(outcome, exclusions=((ABSENT, "expelled"),)),
        replace(outcome.progress, history=b"other bands"),
    ):
        assert_rejected(outcome, "does not match its certificate", progress=progress)


def test_altered_prices_need_a_quorum(outcome):
    assert_rejected(
        sign_progress(outcome, raise_prices(outcome), range(ROSTER.quorum - 1)), "no valid quorum"
    )


def test_undecided_session_is_no_outcome(outcome):
    assert_rejected(sign_progress(outcome, replace(outcome.progress, opening=None)), "not the final one")


def test_result_does_not_transfer_to_another_announcement(outcome):
    other = sign_announcement(ROSTER, IDENTITIES[0], 1, outcome.announcement.encoded_spec)
    assert_rejected(outcome, "not the final one", announcement=other)


def test_announcement_without_the_organizers_signature_is_rejected(outcome):
    assert_rejected(outcome, "not signed", announcement=replace(outcome.announcement, signature=bytes(64)))


def test_tampered_outcome_is_rejected_or_has_the_same_result(outcome):
    generator, original = random.Random(1), encode(outcome)
    expected, fields = render_result(ROSTER, original), msgspec.msgpack.decode(original)
    rejected_count = 0
    for attempt in range(600):
        if attempt % 2:
            tampered = bytearray(original)
            tampered[generator.randrange(len(original))] ^= 1 << generator.randrange(8)
        else:
            name = generator.choice(("progress", "certificate", *fields))
            tampered = encode(fields | {name: corrupt_value(fields[name], generator, MEMBER_COUNT)})
        try:
            verify_outcome(ROSTER, bytes(tampered))
        except ProtocolViolationError:
            rejected_count += 1
        else:
            assert render_result(ROSTER, bytes(tampered)) == expected
    assert rejected_count > 500


def test_verify_command_rejects_a_changed_sum(outcome, tmp_path):
    outcome_file, roster_file = tmp_path / "result.outcome", tmp_path / "roster.json"
    save_roster(ROSTER, roster_file)
    outcome_file.write_bytes(encode(outcome))
    verify_result(outcome_file, roster_file)
    progress = change_opening(outcome, total=b"\1\0\0\0" + outcome.progress.opening.total[4:])
    outcome_file.write_bytes(encode(replace(outcome, progress=progress)))
    with pytest.raises(VerificationError, match="does not match its certificate"):
        verify_result(outcome_file, roster_file)


def test_member_that_catches_up_does_not_store_altered_prices(outcome):
    injector = Injector(receiver=0, submitters=set(range(MEMBER_COUNT)) - {ABSENT}, **PRICE_FIELDS)
    for progress, status in ((raise_prices(outcome), "open"), (outcome.progress, "done")):
        injector.inject_frame(NEIGHBOR, Finished(injector.session_id))
        injector.inject_frame(
            NEIGHBOR, OutcomeReply(injector.session_id, encode(replace(outcome, progress=progress)))
        )
        injector.simulation.run_for(0.01)
        assert injector.get_status().status == status
