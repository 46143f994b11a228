"""Encrypts the stored values that show a member's own costs (journal/store-encryption.md).

The key derives from the key file, which is in no backup. Each value names its key, and is bound to its
record's key. Values without the marker are plain, so a store can have both kinds.
"""

import os
from collections.abc import Callable, Sequence

from nacl.bindings import (
    crypto_aead_xchacha20poly1305_ietf_decrypt,
    crypto_aead_xchacha20poly1305_ietf_encrypt,
    crypto_aead_xchacha20poly1305_ietf_NPUBBYTES,
)
from nacl.exceptions import CryptoError

from peermean.crypto.hashing import compute_digest
from peermean.store_keys import is_private_record

_MARKER = b"\xc1encrypted"
"""No MessagePack or UTF-8 starts with its first byte."""
_PLAIN, _COMPRESSED = b"p", b"c"
_KEY_ID_SIZE = 4
_HEADER_SIZE = len(_MARKER) + _KEY_ID_SIZE + len(_PLAIN)
_NONCE_END = _HEADER_SIZE + crypto_aead_xchacha20poly1305_ietf_NPUBBYTES


class RecordCipher:
    """It decrypts with any of `secrets`, and encrypts with the first once `is_enabled` is set.

    `decompress` restores a value that was encrypted with `is_compressed`.
    """

    def __init__(self, secrets: Sequence[bytes] = (), decompress: Callable[[bytes], bytes] = bytes) -> None:
        self._decompress = decompress
        self.is_enabled = False
        """Release 0.6.0 cannot read an encrypted value, so this awaits a roster that it refuses too."""
        self._secrets = {compute_digest("store key ID", secret)[:_KEY_ID_SIZE]: secret for secret in secrets}
        self.key_ids = list(self._secrets)

    def encrypts_record(self, key: str) -> bool:
        return self.is_enabled and is_private_record(key)

    def encrypt_value(self, key: str, value: bytes, is_compressed: bool = False) -> bytes:
        if not value or not self.encrypts_record(key) or value.startswith(_MARKER):
            return value
        key_id, nonce = self.key_ids[0], os.urandom(_NONCE_END - _HEADER_SIZE)
        header = _MARKER + key_id + (_COMPRESSED if is_compressed else _PLAIN)
        context, secret = header + key.encode(), self._secrets[key_id]
        return (
            header + nonce + crypto_aead_xchacha20poly1305_ietf_encrypt(bytes(value), context, nonce, secret)
        )

    def decrypt_value(self, key: str, stored: bytes | None) -> bytes | None:
        """Return None if the key file lacks the secret of `stored`."""
        if stored is None or stored[: len(_MARKER)] != _MARKER or not is_private_record(key):
            return stored
        header, nonce = stored[:_HEADER_SIZE], stored[_HEADER_SIZE:_NONCE_END]
        if (secret := self._secrets.get(header[len(_MARKER) : -len(_PLAIN)])) is None:
            return None
        try:
            value = crypto_aead_xchacha20poly1305_ietf_decrypt(
                stored[_NONCE_END:], header + key.encode(), nonce, secret
            )
        except CryptoError:
            return None
        return self._decompress(value) if header.endswith(_COMPRESSED) else value
