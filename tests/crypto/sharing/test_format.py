"""The pinned vectors of format 1, valid and invalid. A change to them needs a new `FORMAT_VERSION`."""

import dataclasses
import json
from pathlib import Path
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.fingerprints import Statement
from peermean.crypto.sharing.holder import derive_holder_seeds, repair_share
from peermean.decoding import ProtocolViolationError
from tests.crypto.sharing.harness import SEED, DealtSharing, Shard, flip_bit
from tests.crypto.sharing.test_fraud import TwoPolynomialDealer, accuse_dealer

VECTORS_PATH = Path(__file__).with_name("vectors.json")
CORRUPTIONS = {
    "empty": lambda data: b"",
    "truncated": lambda data: data[:-4],
    "extended": lambda data: data + bytes(4),
    "not canonical": lambda data: b"\xff" * len(data),
    "zero": lambda data: bytes(len(data)),
    "reversed": lambda data: data[::-1],
    "one bit": flip_bit,
}


def compute_vectors():
    dealt = DealtSharing()
    with patch("peermean.crypto.sharing.dealer.MIN_ABRIDGED_SESSION_COUNT", 2):
        rooted_digest = DealtSharing().sharing.digest
    vectors = {
        "rooted_digest": rooted_digest,
        "commitment": dealt.sharing.commitment,
        "unpacked_digest": DealtSharing(role=Role.UNPACKED_LANE_MASK).sharing.digest,
        "offset": dealt.offsets[50],
        "joint_fingerprints": dealt.joint_fingerprints,
        "share": [part.tolist() for part in dealt.accept_share(50).values()],
        "tag": dealt.collect_evidence([50]).tags[50],
        "fraud_proof": accuse_dealer(DealtSharing(dealer_class=TwoPolynomialDealer), 50),
    }
    return json.loads(msgspec.json.encode(vectors))


def test_messages_match_the_pinned_vectors():
    assert compute_vectors() == json.loads(VECTORS_PATH.read_text())


def accept_corrupted_share(field, corrupt):
    dealt = DealtSharing()
    offset = dealt.offsets[50]
    if field == "joint_fingerprints":
        dealt.joint_fingerprints = corrupt(dealt.joint_fingerprints)
    elif field == "path":
        dealt.offsets[50] = replace(offset, path=corrupt(offset.path))
    elif field == "parts":
        dealt.offsets[50] = replace(offset, parts=(offset.parts[0], corrupt(offset.parts[1])))
    else:
        dealt.replace_commitment(**{field: corrupt(getattr(dealt.sharing.commitment, field))})
    dealt.accept_share(50)


@pytest.mark.parametrize("corruption", CORRUPTIONS)
@pytest.mark.parametrize(
    "field",
    [
        "one_time_key",
        "stream_indexes",
        "offset_root",
        "binding_fingerprints",
        "joint_fingerprints",
        "path",
        "parts",
    ],
)
def test_corrupted_field_is_rejected(field, corruption):
    with pytest.raises(ProtocolViolationError):
        accept_corrupted_share(field, CORRUPTIONS[corruption])


def test_holder_rejects_a_foreign_key_offset_or_statement():
    dealt = DealtSharing()
    with pytest.raises(ProtocolViolationError, match="holder's key"):
        derive_holder_seeds(dealt.sharing, 50, dealt.shard.keys[51])
    dealt.offsets[0] = dealt.offsets[50]
    with pytest.raises(ProtocolViolationError, match="0 parts"):
        dealt.accept_share(0)
    dealt.statement = Statement(b"header", (SEED, SEED))
    with pytest.raises(ProtocolViolationError, match="does not name"):
        dealt.accept_share(50)


def test_removed_index_cannot_be_stream_only():
    with pytest.raises(ValueError, match="stream_indexes"):
        DealtSharing(Shard(removed=[3]))
    with pytest.raises(ProtocolViolationError, match="stream_indexes"):
        DealtSharing(Shard(removed=[16])).replace_commitment(stream_indexes=bytes(range(1, 17)))


@pytest.mark.parametrize(
    "changes",
    [{"session_ids": (b"a", b"a")}, {"aligned_lengths": (4,)}, {"holder_keys": (SEED,) * 35 + (None,) * 29}],
)
def test_invalid_context_is_refused(changes):
    with pytest.raises(ValueError, match="must"):
        dataclasses.replace(DealtSharing().context, **changes)


def test_one_session_is_repaired_without_the_others_offsets():
    dealt = DealtSharing()
    arguments = dealt.sharing, 50, dealt.derive_seeds(50), dealt.offsets[50].select_sessions([1])
    assert repair_share(*arguments, [1])[1].tolist() == dealt.accept_share(50)[1].tolist()
    with pytest.raises(ProtocolViolationError, match="malformed offset"):
        repair_share(*arguments, [0])


@pytest.mark.parametrize("field", ["one_time_key", "offset_root", "possession_proof"])
def test_oversized_commitment_is_rejected(field):
    with pytest.raises(ProtocolViolationError, match=field):
        DealtSharing().replace_commitment(**{field: bytes(97)})
