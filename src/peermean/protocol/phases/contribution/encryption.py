"""End-to-end encryption of seeds and block keys, so that a holder of all TLS plaintext learns none of them.

AES-256-GCM under a key that derives from the pairwise key, the purpose, the instance and the direction. The
key of a backup derives from the member's own secret and the dealing. Nonces are random, because a counter
could repeat after a disk rollback. In transit, `instance.ephemeral_keys` adds a second layer.
"""

from collections.abc import Callable

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from peermean.crypto.hashing import compute_digest
from peermean.protocol.core.dealers import get_member
from peermean.protocol.core.step import Context, ProtocolViolationError

NONCE_SIZE = 12
SEEDS_PURPOSE = "mask seeds"
KEYS_PURPOSE = "block keys"


def encrypt_payload(context: Context, purpose: str, receiver: int, plaintext: bytes) -> bytes:
    key = _derive_link_key(context, purpose, context.own_index, receiver)
    return encrypt_bytes(context.generate_random_bytes, key, plaintext)


def decrypt_payload(context: Context, purpose: str, sender: int, ciphertext: bytes) -> bytes:
    key = _derive_link_key(context, purpose, sender, context.own_index)
    return decrypt_bytes(key, ciphertext, f"the {purpose} from member {sender}")


def encrypt_backup(context: Context, dealing_digest: bytes, plaintext: bytes) -> bytes:
    return encrypt_bytes(
        context.generate_random_bytes, _derive_backup_key(context, dealing_digest), plaintext
    )


def decrypt_backup(context: Context, dealing_digest: bytes, ciphertext: bytes) -> bytes:
    return decrypt_bytes(_derive_backup_key(context, dealing_digest), ciphertext, "the backup of a role")


def encrypt_bytes(generate_random_bytes: Callable[[int], bytes], key: bytes, plaintext: bytes) -> bytes:
    nonce = generate_random_bytes(NONCE_SIZE)
    return nonce + AESGCM(key).encrypt(nonce, plaintext, None)


def decrypt_bytes(key: bytes, ciphertext: bytes, description: str = "a secret") -> bytes:
    try:
        return AESGCM(key).decrypt(ciphertext[:NONCE_SIZE], ciphertext[NONCE_SIZE:], None)
    except (InvalidTag, ValueError) as error:
        raise ProtocolViolationError(f"cannot decrypt {description}") from error


def _derive_link_key(context: Context, purpose: str, sender: int, receiver: int) -> bytes:
    peer = get_member(context.roster, receiver if sender == context.own_index else sender)
    shared_key = context.identity.get_shared_key(context.roster.members[peer].exchange_key)
    return compute_digest("payload key", shared_key, purpose, context.instance_id, sender, receiver)


def _derive_backup_key(context: Context, dealing_digest: bytes) -> bytes:
    """The digest covers the instance and the dealer."""
    return compute_digest("backup key", context.identity.signing_seed, dealing_digest)
