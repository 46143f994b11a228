"""Stored outcomes of release 0.4.0 keep their proofs of omissions, and cannot be altered."""

import json

import msgspec
import pytest
from msgspec.structs import replace

from peermean.decoding import ProtocolViolationError
from peermean.frozen.structures import decode_outcome, encode_outcome
from peermean.membership.roster import load_roster
from peermean.protocol.sessions.outcome import (
    describe_omissions,
    verify_outcome,
)

pytestmark = pytest.mark.parametrize("release", ["version4"], indirect=True)


@pytest.fixture
def roster(release):
    return load_roster(release / "roster.json")


def test_stored_proofs_of_omissions_stay_valid(release):
    roster, data = (
        load_roster(release / "omission/roster.json"),
        (release / "omission/session.outcome").read_bytes(),
    )
    expected = json.loads((release / "omission/omissions.json").read_text())
    assert describe_omissions(roster, data) == expected != {}
    outcome = decode_outcome(data)
    altered_proofs = tuple(proof[:-1] + bytes([proof[-1] ^ 1]) for proof in outcome.omission_proofs)
    assert describe_omissions(roster, encode_outcome(replace(outcome, omission_proofs=altered_proofs))) == {}


def replace_nested_field(struct, path, change_value):
    name, _, remainder = path.partition(".")
    value = getattr(struct, name)
    changed = replace_nested_field(value, remainder, change_value) if remainder else change_value(value)
    return replace(struct, **{name: changed})


@pytest.mark.parametrize(
    ("path", "message"),
    [
        ("roster_id", "another roster"),
        ("announcement.encoded_spec", "not the final one"),
        ("announcement.signature", "not signed by an organizer"),
        ("progress.history", "does not match its certificate"),
        ("progress.opening.total", "does not match its certificate"),
        ("progress.opening.prices", "does not match its certificate"),
        ("certificate.consensus_id", "no valid quorum"),
        ("certificate.quorum.signers", "no valid quorum"),
    ],
)
def test_altered_outcome_is_rejected(release, roster, path, message):
    outcome = decode_outcome((release / "protected linked curves 1.outcome").read_bytes())
    altered = replace_nested_field(outcome, path, lambda value: value[:-1] + bytes([value[-1] ^ 1]))
    with pytest.raises(ProtocolViolationError, match=message):
        verify_outcome(roster, encode_outcome(altered))


@pytest.mark.parametrize("format_version", [3, 5])
def test_outcome_cannot_be_relabeled(release, roster, format_version):
    outcome = decode_outcome((release / "protected curves 1.outcome").read_bytes())
    outcome.format_version = format_version
    with pytest.raises(ProtocolViolationError, match="format version"):
        verify_outcome(roster, msgspec.msgpack.encode(outcome))
    outcome.progress = replace(outcome.progress, format_version=format_version)
    with pytest.raises(ProtocolViolationError, match="its certificate"):
        verify_outcome(roster, msgspec.msgpack.encode(outcome))
