"""A false share can be proven and recovered, and an honest dealer cannot be accused."""

import pytest
from msgspec.structs import replace

from peermean.crypto.field import add_vectors
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.dealer import Dealer
from peermean.crypto.sharing.fraud import (
    Disclosure,
    FraudProof,
    prove_fraud,
    recover_part,
    verify_disclosure,
    verify_fraud,
)
from peermean.crypto.sharing.holder import FalseShareError, expand_parts, repair_share, split_share
from peermean.crypto.sharing.offsets import commit_offsets
from peermean.decoding import ProtocolViolationError
from tests.crypto.sharing.harness import DealtSharing, flip_bit, open_shares


class TwoPolynomialDealer(Dealer):
    """Commits to shares of twice the vector from index 28 on."""

    def _compute_offsets(self, key, joint_vector):
        doubled = super()._compute_offsets(key, add_vectors(joint_vector, joint_vector))
        return super()._compute_offsets(key, joint_vector) | {
            index: doubled[index] for index in range(28, 64)
        }


class FalseStreamDealer(Dealer):
    """Publishes the fingerprints of a polynomial that misses the stream of index 15 in session 1."""

    def _compute_offsets(self, key, joint_vector):
        parts = super()._compute_offsets(key, joint_vector)
        self._bases[1][-1, 0] ^= 1
        return parts


def accuse_dealer(dealt, index, session_index=1):
    return prove_fraud(dealt.sharing, index, dealt.shard.keys[index], dealt.offsets[index], session_index)


def request_disclosure(dealt, index, proof):
    verify_fraud(dealt.sharing, proof)
    seed, offset = dealt.derive_seeds(index)[proof.session_index], dealt.offsets[index]
    return Disclosure(seed, offset.select_sessions([proof.session_index]))


def test_second_polynomial_gets_no_receipt():
    dealt, unchecked = DealtSharing(dealer_class=TwoPolynomialDealer), {}
    for index in range(28, 64):
        with pytest.raises(FalseShareError):
            dealt.accept_share(index)
        part = expand_parts(dealt.sharing, index, dealt.derive_seeds(index)[:1], dealt.offsets[index], [0])
        unchecked[index] = split_share(dealt.sharing, [0], part)[0]
    assert open_shares(unchecked).tolist() == add_vectors(dealt.vector, dealt.vector)[:8].tolist()


@pytest.mark.parametrize("role", [Role.MASK, Role.UNPACKED_LANE_MASK])
def test_true_share_is_recovered_from_holders_with_an_invalid_possession_proof(role):
    dealt = DealtSharing(dealer_class=TwoPolynomialDealer, role=role)
    proof = accuse_dealer(dealt, 50)
    dealt.replace_commitment(possession_proof=bytes(96))
    parts = {
        index: verify_disclosure(dealt.sharing, index, request_disclosure(dealt, index, proof), proof)
        for index in range(28 - dealt.context.basis_size, 28)
    }
    assert (
        recover_part(dealt.sharing, parts, proof).tolist()
        == DealtSharing(role=role).accept_share(50)[1].tolist()
    )
    del parts[27]
    with pytest.raises(ValueError, match="at least"):
        recover_part(dealt.sharing, parts, proof)


def test_false_disclosures_are_rejected():
    dealt = DealtSharing(dealer_class=TwoPolynomialDealer)
    proof = accuse_dealer(dealt, 50)
    valid = request_disclosure(dealt, 20, proof)
    for index, disclosure in (
        (20, replace(valid, stream_seed=flip_bit(valid.stream_seed))),
        (20, replace(valid, stream_seed=b"")),
        (21, valid),
        (64, valid),
        (40, request_disclosure(dealt, 40, proof)),
    ):
        with pytest.raises(ProtocolViolationError):
            verify_disclosure(dealt.sharing, index, disclosure, proof)


def test_stream_only_holder_proves_fraud_for_the_false_session_only():
    dealt = DealtSharing(dealer_class=FalseStreamDealer)
    verify_fraud(dealt.sharing, accuse_dealer(dealt, 15))
    with pytest.raises(ProtocolViolationError, match="a valid share"):
        accuse_dealer(dealt, 15, session_index=0)


def test_holder_cannot_frame_an_honest_dealer_or_obtain_a_disclosure():
    dealt = DealtSharing()
    commitment, offset = dealt.sharing.commitment, dealt.offsets[50]
    arguments = commitment.one_time_key, commitment.possession_proof, dealt.sharing.digest
    proof = FraudProof(
        50, 1, offset, commitment.possession_proof, dealt.shard.keys[50].prove_shared_secret(*arguments)
    )
    for changes, message in (
        ({}, "a valid share"),
        ({"offset": replace(offset, parts=(offset.parts[0], flip_bit(offset.parts[1])))}, "offset_root"),
        ({"offset": offset.select_sessions([0])}, "malformed offset"),
        ({"offset": dealt.offsets[51]}, "offset_root"),
        ({"offset": dealt.offsets[0]}, "2 parts"),
        ({"share_index": 51, "offset": dealt.offsets[51]}, "exchange proof"),
        ({"share_index": 64}, "share_index"),
        ({"session_index": -1}, "session_index"),
    ):
        with pytest.raises(ProtocolViolationError, match=message):
            request_disclosure(dealt, 20, replace(proof, **changes))


@pytest.mark.parametrize("field", ["binding_fingerprints", "offset_root"])
def test_forged_commitment_does_not_make_a_holder_disclose_its_secret(field):
    dealt = DealtSharing()
    value = flip_bit(dealt.sharing.commitment.binding_fingerprints, 32)
    if field == "offset_root":
        value, dealt.offsets = commit_offsets({50: list(map(flip_bit, dealt.offsets[50].parts))})
    dealt.replace_commitment(**{field: value})
    with pytest.raises(FalseShareError):
        repair_share(dealt.sharing, 50, dealt.derive_seeds(50), dealt.offsets[50], [1])
    with pytest.raises(ProtocolViolationError, match="possession_proof"):
        accuse_dealer(dealt, 50)
