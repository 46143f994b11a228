"""A batch's holders get a root instead of the binding fingerprints, and every other role checks that root."""

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.crypto.field import decode_vector, encode_vector
from peermean.crypto.sharing import dealer as dealer_module
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.dealer import Dealer
from peermean.crypto.sharing.fingerprints import Sharing, build_fingerprint_tree
from peermean.crypto.sharing.fraud import FraudProof, prove_fraud, verify_fraud
from peermean.crypto.sharing.holder import FalseShareError, accept_share, repair_share
from peermean.decoding import ProtocolViolationError
from tests.crypto.sharing.harness import DealtSharing, flip_bit

INDEX = 50


class FalseOffsetDealer(Dealer):
    def _compute_offsets(self, key, joint_vector):
        parts = super()._compute_offsets(key, joint_vector)
        parts[INDEX][1] = bytes(len(parts[INDEX][1]))
        return parts


@pytest.fixture(autouse=True)
def abridge_two_sessions(monkeypatch):
    monkeypatch.setattr(dealer_module, "MIN_ABRIDGED_SESSION_COUNT", 2)


def abridge_sharing(dealt):
    commitment, paths = dealt.dealer.abridge_commitment(range(64))
    assert not commitment.binding_fingerprints
    return Sharing(dealt.context, commitment), paths


def accept_abridged_share(dealt, sharing, index, path):
    arguments = dealt.offsets[index], dealt.batch, dealt.statement, dealt.joint_fingerprints
    return accept_share(sharing, index, dealt.derive_seeds(index), *arguments, path)


def change_fingerprints(dealt):
    """Return another canonical basis than the dealer's."""
    data = dealt.sharing.commitment.binding_fingerprints
    basis = decode_vector(data, len(data) // 4).reshape(dealt.context.basis_size, -1)
    return np.ascontiguousarray(basis[::-1])


@pytest.mark.parametrize("role", [Role.MASK, Role.UNPACKED_LANE_MASK])
def test_abridged_commitment_gives_the_same_digest_and_shares(role):
    dealt = DealtSharing(role=role)
    sharing, paths = abridge_sharing(dealt)
    assert sharing.digest == dealt.sharing.digest
    for index in range(64):
        actual, expected = (
            accept_abridged_share(dealt, sharing, index, paths[index]),
            dealt.accept_share(index),
        )
        assert list(map(encode_vector, actual.values())) == list(map(encode_vector, expected.values()))
    dealt.verify_evidence(dealt.collect_evidence())


def test_share_needs_its_own_whole_path():
    dealt = DealtSharing()
    sharing, paths = abridge_sharing(dealt)
    for path in (b"", paths[INDEX - 1], flip_bit(paths[INDEX], 100), paths[INDEX] + b"0", paths[INDEX][:-1]):
        with pytest.raises(ProtocolViolationError, match="in the root"):
            accept_abridged_share(dealt, sharing, INDEX, path)


def test_false_share_gets_no_receipt_and_its_fraud_is_provable():
    dealt = DealtSharing(dealer_class=FalseOffsetDealer)
    sharing, paths = abridge_sharing(dealt)
    with pytest.raises(ProtocolViolationError, match="in the root"):
        accept_abridged_share(dealt, sharing, INDEX, paths[INDEX])
    with pytest.raises(FalseShareError):
        repair_share(dealt.sharing, INDEX, dealt.derive_seeds(INDEX), dealt.offsets[INDEX], [1])
    prove_fraud(dealt.sharing, INDEX, dealt.shard.keys[INDEX], dealt.offsets[INDEX], 1)


def test_other_fingerprints_match_neither_the_root_nor_the_digest():
    dealt = DealtSharing()
    basis, digest = change_fingerprints(dealt), dealt.sharing.digest
    with pytest.raises(ProtocolViolationError, match="fingerprint_root does not match"):
        dealt.replace_commitment(binding_fingerprints=encode_vector(basis))
    root = build_fingerprint_tree(basis, dealt.sharing.commitment.stream_indexes).root
    for fingerprint_root in (root, b""):
        dealt.replace_commitment(binding_fingerprints=encode_vector(basis), fingerprint_root=fingerprint_root)
        assert dealt.sharing.digest != digest


def test_abridged_commitment_serves_no_verifier_repair_or_accusation():
    dealt = DealtSharing()
    evidence, offset, commitment = dealt.collect_evidence(), dealt.offsets[INDEX], dealt.sharing.commitment
    dealt.sharing, _ = abridge_sharing(dealt)
    exchange_proof = dealt.shard.keys[INDEX].prove_shared_secret(
        commitment.one_time_key, commitment.possession_proof, dealt.sharing.digest
    )
    proof = FraudProof(INDEX, 0, offset, commitment.possession_proof, exchange_proof)
    for action in (
        lambda: dealt.verify_evidence(evidence),
        lambda: dealt.verify_evidence(replace(evidence, tags={})),
        lambda: repair_share(dealt.sharing, INDEX, dealt.derive_seeds(INDEX), offset, [0]),
        lambda: verify_fraud(dealt.sharing, proof),
    ):
        with pytest.raises(ProtocolViolationError, match="lacks its binding_fingerprints"):
            action()


@pytest.mark.parametrize("size", [1, 31, 33])
def test_root_of_another_size_is_refused(size):
    with pytest.raises(ProtocolViolationError, match="fingerprint_root must"):
        DealtSharing().replace_commitment(binding_fingerprints=b"", fingerprint_root=bytes(size))
