"""Exchanges, their proofs, and encryption."""

import random

import pytest
from nacl import bindings as sodium

from peermean.crypto.sharing import key_exchange
from peermean.crypto.sharing.encryption import decrypt_message, encrypt_message
from peermean.crypto.sharing.key_exchange import ExchangeKey, OneTimeKey, verify_shared_secret
from peermean.decoding import ProtocolViolationError
from tests.crypto.sharing.harness import SEED, flip_bit

POINT_OF_ORDER_2 = (2**255 - 20).to_bytes(32, "little")


def create_parties(seed):
    generator = random.Random(seed)
    secret, dealer = generator.randbytes(32), OneTimeKey(generator.randbytes(32))
    return secret, ExchangeKey(secret), dealer, (dealer.public_key, dealer.prove_possession(SEED), SEED)


def test_proven_secret_is_that_of_the_rosters_x25519():
    for seed in range(50):
        secret, holder, dealer, arguments = create_parties(seed)
        assert holder.public_key == sodium.crypto_scalarmult_base(secret)
        proven = verify_shared_secret(holder.public_key, *arguments, holder.prove_shared_secret(*arguments))
        assert proven == sodium.crypto_scalarmult(secret, dealer.public_key)
        assert proven == dealer.compute_shared_secret(holder.public_key)


def test_modified_exchange_proofs_are_rejected():
    _, holder, _, arguments = create_parties(1)
    proof = holder.prove_shared_secret(*arguments)
    invalid_proofs = [
        b"",
        proof + b"\0",
        bytes(128),
        b"\xff" * 128,
        ExchangeKey(SEED).prove_shared_secret(*arguments),
    ]
    for invalid in [*invalid_proofs, *(flip_bit(proof, position) for position in range(len(proof)))]:
        with pytest.raises(ProtocolViolationError):
            verify_shared_secret(holder.public_key, *arguments, invalid)


def test_secret_with_a_small_order_component_is_rejected(monkeypatch):
    """Without a subgroup check, each of these proofs with an even challenge would frame the dealer."""
    multiply_bases = key_exchange._multiply_bases

    def multiply_with_torsion(scalar, point):
        monkeypatch.undo()
        public_point, shared_point = multiply_bases(scalar, point)
        return public_point, sodium.crypto_core_ed25519_add(shared_point, POINT_OF_ORDER_2)

    parities = set()
    for seed in range(16):
        _, holder, _, arguments = create_parties(seed)
        monkeypatch.setattr(key_exchange, "_multiply_bases", multiply_with_torsion)
        proof = holder.prove_shared_secret(*arguments)
        parities.add(proof[64] % 2)
        with pytest.raises(ProtocolViolationError):
            verify_shared_secret(holder.public_key, *arguments, proof)
    assert parities == {0, 1}


def test_holder_discloses_nothing_for_a_copied_one_time_key():
    _, holder, victim, _ = create_parties(2)
    for possession_proof in (victim.prove_possession(SEED), OneTimeKey(SEED).prove_possession(b"copy")):
        with pytest.raises(ProtocolViolationError, match="possession_proof"):
            holder.prove_shared_secret(victim.public_key, possession_proof, b"copy")


@pytest.mark.parametrize("peer_key", [b"", bytes(32), b"\1" + bytes(31), SEED + b"\0"])
def test_invalid_exchange_key_is_rejected(peer_key):
    with pytest.raises(ProtocolViolationError):
        ExchangeKey(SEED).compute_shared_secret(peer_key)


def test_ciphertext_is_bound_to_secret_and_subject():
    ciphertext = encrypt_message(SEED, b"subject", b"plaintext")
    assert b"plaintext" not in ciphertext
    assert decrypt_message(SEED, b"subject", ciphertext) == b"plaintext"
    for arguments in (
        (flip_bit(SEED), b"subject", ciphertext),
        (SEED, b"other", ciphertext),
        (SEED, b"subject", flip_bit(ciphertext, 20)),
        (SEED, b"subject", b""),
    ):
        with pytest.raises(ProtocolViolationError):
            decrypt_message(*arguments)
