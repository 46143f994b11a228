"""Ed25519 signatures of digests."""

from functools import lru_cache

from nacl.bindings import crypto_sign, crypto_sign_open, crypto_sign_seed_keypair
from nacl.exceptions import CryptoError

PUBLIC_KEY_SIZE = 32
SIGNATURE_SIZE = 64
VERDICT_CACHE_SIZE = 2048


class SigningKey:
    """An Ed25519 key pair, derived from a 32-byte seed."""

    def __init__(self, seed: bytes) -> None:
        self.public_key, self._secret_key = crypto_sign_seed_keypair(seed)

    def sign(self, digest: bytes) -> bytes:
        return crypto_sign(digest, self._secret_key)[:SIGNATURE_SIZE]


def verify_signature(public_key: bytes, digest: bytes, signature: bytes) -> bool:
    """Return whether `signature` signs `digest` under `public_key`. Malformed arguments give False."""
    if len(public_key) != PUBLIC_KEY_SIZE or len(signature) != SIGNATURE_SIZE:
        return False
    return _verify_signed_message(public_key, signature + digest)


@lru_cache(maxsize=VERDICT_CACHE_SIZE)
def _verify_signed_message(public_key: bytes, signed_message: bytes) -> bool:
    """Cached, because a receipt arrives alone and again in certificates."""
    try:
        crypto_sign_open(signed_message, public_key)
    except CryptoError:
        return False
    return True
