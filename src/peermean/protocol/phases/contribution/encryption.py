"""End-to-end encryption of seeds and shares, so that a holder of all TLS plaintext learns none of them.

AES-256-GCM under a key that derives from the pairwise key, the role, the session and the direction. Nonces
are random, because a counter could repeat after a disk rollback.
"""

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from peermean.crypto.hashing import compute_digest
from peermean.protocol.core.step import Context, ProtocolViolationError

NONCE_SIZE = 12
SEED_ROLE = "mask seed"
SHARES_ROLE = "shares"


def encrypt_payload(context: Context, role: str, receiver: int, plaintext: bytes) -> bytes:
    nonce = context.generate_random_bytes(NONCE_SIZE)
    return nonce + _create_cipher(context, role, context.own_index, receiver).encrypt(nonce, plaintext, None)


def decrypt_payload(context: Context, role: str, sender: int, ciphertext: bytes) -> bytes:
    cipher = _create_cipher(context, role, sender, context.own_index)
    view = memoryview(ciphertext)
    try:
        return cipher.decrypt(view[:NONCE_SIZE], view[NONCE_SIZE:], None)
    except (InvalidTag, ValueError) as error:
        raise ProtocolViolationError(f"cannot decrypt the {role} from member {sender}") from error


def _create_cipher(context: Context, role: str, sender: int, receiver: int) -> AESGCM:
    peer = receiver if sender == context.own_index else sender
    shared_key = context.identity.get_shared_key(context.roster.members[peer].exchange_key)
    return AESGCM(compute_digest("payload key", shared_key, role, context.instance_id, sender, receiver))
