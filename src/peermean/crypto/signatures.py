"""Ed25519 signatures of digests."""

from collections import OrderedDict

from nacl.bindings import crypto_sign, crypto_sign_open, crypto_sign_seed_keypair
from nacl.exceptions import CryptoError

PUBLIC_KEY_SIZE = 32
SIGNATURE_SIZE = 64
VERDICT_CACHE_SIZE = 4096

_valid_signatures: OrderedDict[bytes, None] = OrderedDict()
"""Public key, signature and digest of the latest signatures that this process made or verified.

A receipt is signed or arrives alone, and then arrives again in certificates.
"""


class SigningKey:
    """An Ed25519 key pair, derived from a 32-byte seed."""

    def __init__(self, seed: bytes) -> None:
        self.public_key, self._secret_key = crypto_sign_seed_keypair(seed)

    def sign(self, digest: bytes) -> bytes:
        signed_message = crypto_sign(digest, self._secret_key)
        _record_valid_signature(self.public_key + signed_message)
        return signed_message[:SIGNATURE_SIZE]


def verify_signature(public_key: bytes, digest: bytes, signature: bytes) -> bool:
    """Return whether `signature` signs `digest` under `public_key`. Malformed arguments give False."""
    if len(public_key) != PUBLIC_KEY_SIZE or len(signature) != SIGNATURE_SIZE:
        return False
    cache_key = public_key + signature + digest
    if cache_key not in _valid_signatures:
        try:
            crypto_sign_open(signature + digest, public_key)
        except CryptoError:
            return False
        _record_valid_signature(cache_key)
    return True


def _record_valid_signature(cache_key: bytes) -> None:
    _valid_signatures[cache_key] = None
    if len(_valid_signatures) > VERDICT_CACHE_SIZE:
        _valid_signatures.popitem(last=False)
