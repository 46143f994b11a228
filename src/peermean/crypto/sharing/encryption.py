"""Authenticated encryption of mask seeds, offsets, stream seeds and shares.

Once two ephemeral keys are deleted, no key file decrypts their messages. The caller authenticates the public
keys. AES-SIV needs no nonce. AES-GCM is 8 times as fast, for a caller that can keep its nonces distinct.
"""

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM, AESSIV

from peermean.crypto.hashing import compute_digest
from peermean.decoding import ProtocolViolationError

NONCE_SIZE = 12


def encrypt_message(shared_secret: bytes, subject: bytes, plaintext: bytes) -> bytes:
    """Add 16 bytes. `subject` identifies the sender, the recipient, the sharing and the type of message."""
    return _create_cipher(shared_secret, subject).encrypt(plaintext, None)


def decrypt_message(shared_secret: bytes, subject: bytes, ciphertext: bytes) -> bytes:
    try:
        return _create_cipher(shared_secret, subject).decrypt(ciphertext, None)
    except InvalidTag as error:
        raise ProtocolViolationError("ciphertext has an invalid tag") from error


class Cipher:
    """AES-GCM under `key`, whose schedule costs as much as the encryption of a few kilobytes."""

    def __init__(self, key: bytes) -> None:
        self._cipher = AESGCM(key)

    def encrypt_message(self, nonce: bytes, plaintext: bytes) -> bytes:
        """Add 16 bytes. Nobody may obtain two different ciphertexts for one key and `nonce`."""
        return self._cipher.encrypt(nonce, plaintext, None)

    def decrypt_message(self, nonce: bytes, ciphertext: bytes) -> bytes:
        if len(nonce) != NONCE_SIZE:
            raise ProtocolViolationError(f"nonce has {len(nonce)} bytes, expected {NONCE_SIZE}")
        try:
            return self._cipher.decrypt(nonce, ciphertext, None)
        except InvalidTag as error:
            raise ProtocolViolationError("ciphertext has an invalid tag") from error


def _create_cipher(shared_secret: bytes, subject: bytes) -> AESSIV:
    return AESSIV(compute_digest("sharing/message key", shared_secret, subject))
