"""End-to-end encryption of seeds and shares, so that a holder of all TLS plaintext learns none of them.

AES-256-GCM under the pairwise key. Nonces are random, because a counter could repeat after a disk rollback.
The associated data binds the role, the session and the direction.
"""

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from peermean.crypto.hashing import compute_digest
from peermean.protocol.step import Context, ProtocolViolationError

NONCE_SIZE = 12
SEED_ROLE = "mask seed"
SHARES_ROLE = "shares"


def encrypt_payload(context: Context, role: str, receiver: int, plaintext: bytes) -> bytes:
    nonce = context.generate_random_bytes(NONCE_SIZE)
    associated_data = compute_digest(role, context.session_id, context.own_index, receiver)
    return nonce + _create_cipher(context, receiver).encrypt(nonce, plaintext, associated_data)


def decrypt_payload(context: Context, role: str, sender: int, ciphertext: bytes) -> bytes:
    associated_data = compute_digest(role, context.session_id, sender, context.own_index)
    view = memoryview(ciphertext)
    try:
        return _create_cipher(context, sender).decrypt(view[:NONCE_SIZE], view[NONCE_SIZE:], associated_data)
    except (InvalidTag, ValueError) as error:
        raise ProtocolViolationError(f"cannot decrypt the {role} from member {sender}") from error


def _create_cipher(context: Context, peer: int) -> AESGCM:
    return AESGCM(context.identity.get_shared_key(context.roster.members[peer].exchange_key))
