"""The proof that a dealer committed to a false share, and the recovery of the true one.

The accuser discloses its Diffie-Hellman secret with the one-time key, so anybody can recompute the share.
The other holders then send it their stream seeds and offsets, encrypted. They cannot send plain shares: the
binding points are public by then, so a false share with the right fingerprints is easy to construct.

The accuser learns the shared vector, which the cheating dealer could have told it anyway. A proof accuses the
owner of the one-time key. To accuse a member, the caller also needs that member's signature of the digest.
"""

from collections.abc import Mapping

import msgspec
import numpy as np

from peermean.crypto.field import FieldVector
from peermean.crypto.sharing.commitment import SEED_SIZE
from peermean.crypto.sharing.fingerprints import Sharing
from peermean.crypto.sharing.holder import expand_parts, split_share
from peermean.crypto.sharing.key_exchange import ExchangeKey, verify_shared_secret
from peermean.crypto.sharing.offsets import Offset
from peermean.crypto.sharing.shamir import interpolate_rows
from peermean.decoding import ProtocolViolationError


class FraudProof(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    share_index: int
    session_index: int
    offset: Offset
    possession_proof: bytes
    """The one that the verifiers checked. The dealer may have given the other holders an invalid one."""
    exchange_proof: bytes
    binding_fingerprints: bytes = b""
    """In a request for disclosures, for the holders whose commitment is abridged."""


class Disclosure(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """One holder's part for one session, in a form that the accuser can verify."""

    stream_seed: bytes
    offset: Offset


def prove_fraud(
    sharing: Sharing, share_index: int, key: ExchangeKey, offset: Offset, session_index: int
) -> FraudProof:
    """Disclose nothing unless the one-time key has signed a false part for `session_index`."""
    commitment = sharing.commitment
    exchange_proof = key.prove_shared_secret(
        commitment.one_time_key, commitment.possession_proof, sharing.digest
    )
    offset = offset.select_sessions([session_index])
    proof = FraudProof(share_index, session_index, offset, commitment.possession_proof, exchange_proof)
    verify_fraud(sharing, proof)
    return proof


def verify_fraud(sharing: Sharing, proof: FraudProof) -> None:
    """Raise unless `proof` shows a committed share that contradicts the binding fingerprints."""
    context, commitment, share_index = sharing.context, sharing.commitment, proof.share_index
    if not context.is_active(share_index) or proof.session_index not in sharing.session_indexes:
        raise ProtocolViolationError("fraud proof has an invalid share_index or session_index")
    secret = verify_shared_secret(
        context.get_stream_key(share_index, proof.offset.prekey),
        commitment.one_time_key,
        proof.possession_proof,
        sharing.digest,
        proof.exchange_proof,
    )
    seed = context.derive_stream_seeds(share_index, secret)[proof.session_index]
    part = expand_parts(sharing, share_index, [seed], proof.offset, [proof.session_index])
    if sharing.are_parts_valid(share_index, [proof.session_index], part):
        raise ProtocolViolationError(f"fraud proof shows a valid share {share_index}")


def verify_disclosure(
    sharing: Sharing, share_index: int, disclosure: Disclosure, proof: FraudProof
) -> FieldVector:
    """Return the part of `share_index` for `recover_part`."""
    if len(disclosure.stream_seed) != SEED_SIZE:
        raise ProtocolViolationError(
            f"stream_seed has {len(disclosure.stream_seed)} bytes, expected {SEED_SIZE}"
        )
    part = expand_parts(
        sharing, share_index, [disclosure.stream_seed], disclosure.offset, [proof.session_index]
    )
    if not sharing.are_parts_valid(share_index, [proof.session_index], part):
        raise ProtocolViolationError(f"disclosed share {share_index} does not match binding_fingerprints")
    return part


def recover_part(sharing: Sharing, parts: Mapping[int, FieldVector], proof: FraudProof) -> FieldVector:
    """Return the accuser's true part without blinding, given `basis_size` verified `parts` by share index."""
    if len(parts) < sharing.context.basis_size:
        raise ValueError(f"parts has {len(parts)} items, expected at least {sharing.context.basis_size}")
    (part,) = interpolate_rows(list(parts), np.stack(list(parts.values())), [proof.share_index])
    return split_share(sharing, [proof.session_index], part)[proof.session_index]
