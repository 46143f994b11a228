"""The rules of released outcomes that no stored outcome reaches."""

import hashlib

import msgspec
import pytest

from peermean.crypto.hashing import compute_digest
from peermean.decoding import ProtocolViolationError
from peermean.errors import ConflictError
from peermean.frozen import structures
from peermean.frozen.certificates import QuorumCertificate, Receipt, verify_quorum, verify_receipts
from peermean.frozen.contributions import build_contribution_report
from peermean.frozen.omissions import describe_omissions, list_holders
from peermean.frozen.statistics.names import normalize_name
from peermean.testing.simulator import create_members
from tests.upgrade.support import IDENTITIES, ROSTER, sign_quorum

STATEMENT = bytes(32)


def sign_receipts(statement, signers):
    return [Receipt(signer, IDENTITIES[signer].sign(statement)) for signer in signers]


def test_certificate_needs_a_whole_quorum():
    assert verify_quorum(ROSTER, STATEMENT, sign_quorum(STATEMENT, range(ROSTER.quorum)))
    assert not verify_quorum(ROSTER, STATEMENT, sign_quorum(STATEMENT, range(ROSTER.quorum - 1)))


def test_receipts_need_five_distinct_neighbors():
    *signers, fifth_signer = ROSTER.neighbors[0][:5]
    assert verify_receipts(ROSTER, 0, STATEMENT, sign_receipts(STATEMENT, [*signers, fifth_signer]))
    for invalid_signers in (signers, [*signers, signers[0]], [*signers, 0]):
        assert not verify_receipts(ROSTER, 0, STATEMENT, sign_receipts(STATEMENT, invalid_signers))


@pytest.mark.parametrize(
    ("member", "empty_sessions", "is_guest", "is_proven"),
    [
        (1, b"", False, True),
        (1, b"", True, True),
        (1, b"\x0b", False, True),
        (1, b"\x04", False, False),
        (2, b"", False, False),
    ],
)
def test_omission_proof_needs_an_excluded_member_with_an_input(member, empty_sessions, is_guest, is_proven):
    dealer = member + is_guest * ROSTER.member_count * (
        1 + ROSTER.neighbors[member][0] + 7 * ROSTER.member_count
    )
    entry = (dealer, b"dealing", empty_sessions, (), *[b"\1"] * is_guest)
    receipts = sign_receipts(
        compute_digest("entry receipt", b"instance", entry), list_holders(ROSTER, dealer)[:5]
    )
    opening = structures.SessionOpening(b"instance", b"", ((1, "absent"),), b"", b"", b"", session_index=2)
    outcome = structures.SlotOutcome(
        ROSTER.roster_id,
        structures.Announcement(0, 0, b"", b""),
        structures.SlotProgress(b"", b"", b"", 0, opening, format_version=4),
        structures.ResultCertificate(b"", (), QuorumCertificate(b"", b"")),
        format_version=4,
        omission_proofs=(b"malformed", msgspec.msgpack.encode((entry, receipts))),
    )
    expected = {ROSTER.members[1].name: "absent"} if is_proven else {}
    assert describe_omissions(ROSTER, structures.encode_outcome(outcome)) == expected


def test_guests_have_the_holders_of_release_0_4():
    """Of the 40 members, 16 are outbound-only. The digest is that of `get_holders` in the release."""
    _, roster = create_members(40, degree=8, seed=1, outbound_only_count=16)
    holders = [list_holders(roster, dealer) for dealer in range(-1, 2 * 40**2)]
    assert hashlib.sha256(msgspec.json.encode(holders)).hexdigest()[:16] == "cfb95ffd38f0c87d"


def test_names_of_the_persistent_noise_keep_their_normal_form():
    assert normalize_name("'\uff23hi\u200b \u2192 00606/Stra\u00dfe-0 ") == "chi 606 strasse 0"


@pytest.mark.parametrize("format_version", [0, 1, 5])
def test_other_formats_are_not_decoded(format_version):
    with pytest.raises(ProtocolViolationError, match=f"unsupported outcome format version {format_version}"):
        structures.decode_outcome(msgspec.msgpack.encode({"format_version": format_version}))


@pytest.mark.parametrize(
    ("release", "name"),
    [("version1", "exports/mean.outcome"), ("version2", "mean 1.outcome")],
    indirect=["release"],
)
def test_formats_1_and_2_have_no_contribution_report(release, name):
    with pytest.raises(ConflictError, match="only its submission can be read"):
        build_contribution_report(ROSTER, IDENTITIES[0], (release / name).read_bytes(), b"")
