"""Encryption of mask seeds, offsets and stream seeds between two ephemeral keys.

Once both keys are deleted, no key file decrypts a recorded message. The caller authenticates the public keys.
AES-SIV needs no nonce, so a retry or a restored disk cannot repeat one.
"""

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from peermean.crypto.hashing import compute_digest
from peermean.decoding import ProtocolViolationError


def encrypt_message(shared_secret: bytes, subject: bytes, plaintext: bytes) -> bytes:
    """Add 16 bytes. `subject` identifies the sender, the recipient, the sharing and the type of message."""
    return _create_cipher(shared_secret, subject).encrypt(plaintext, None)


def decrypt_message(shared_secret: bytes, subject: bytes, ciphertext: bytes) -> bytes:
    try:
        return _create_cipher(shared_secret, subject).decrypt(ciphertext, None)
    except InvalidTag as error:
        raise ProtocolViolationError("ciphertext has an invalid tag") from error


def _create_cipher(shared_secret: bytes, subject: bytes) -> AESSIV:
    return AESSIV(compute_digest("sharing/message key", shared_secret, subject))
