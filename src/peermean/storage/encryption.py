"""Encrypts the stored values that show a member's own costs (journal/store-encryption.md).

The key derives from the key file, which is in no backup. Each value names its key, and is bound to its
record's key. Values without the marker are plain, so a store can have both kinds.
"""

import os
from collections.abc import Sequence

from nacl.bindings import (
    crypto_aead_xchacha20poly1305_ietf_decrypt,
    crypto_aead_xchacha20poly1305_ietf_encrypt,
    crypto_aead_xchacha20poly1305_ietf_NPUBBYTES,
)
from nacl.exceptions import CryptoError

from peermean.crypto.hashing import compute_digest
from peermean.storage.compression import Table, TabularValue, compress_value, decompress_value
from peermean.store_keys import is_private_record

_MARKER = b"\xc1encrypted"
"""No MessagePack or UTF-8 starts with its first byte."""
_PLAIN, _COMPRESSED = b"p", b"c"
_KEY_ID_SIZE = 4
_HEADER_SIZE = len(_MARKER) + _KEY_ID_SIZE + len(_PLAIN)
_NONCE_END = _HEADER_SIZE + crypto_aead_xchacha20poly1305_ietf_NPUBBYTES
_NO_BASE = TabularValue(b"")


class RecordCipher:
    """It decrypts with any of `secrets`, and encrypts with the first once `is_enabled` is set."""

    def __init__(self, secrets: Sequence[bytes] = ()) -> None:
        self.is_enabled = False
        """Release 0.6.0 cannot read an encrypted value, so this awaits a roster that it refuses too."""
        self._secrets = {compute_digest("store key ID", secret)[:_KEY_ID_SIZE]: secret for secret in secrets}
        self.key_ids = list(self._secrets)

    def encrypts_record(self, key: str) -> bool:
        return self.is_enabled and is_private_record(key)

    def encrypt_value(self, key: str, value: bytes, tables: tuple[Table, ...] | None = None) -> bytes:
        """With `tables`, compress `value` first, because the archive cannot do so afterwards."""
        if not value or not self.encrypts_record(key) or value.startswith(_MARKER):
            return value
        if tables is not None:
            value = compress_value(TabularValue(value, tables), _NO_BASE)
        key_id, nonce = self.key_ids[0], os.urandom(_NONCE_END - _HEADER_SIZE)
        header = _MARKER + key_id + (_PLAIN if tables is None else _COMPRESSED)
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
        return decompress_value(value, _NO_BASE).data if header.endswith(_COMPRESSED) else value
