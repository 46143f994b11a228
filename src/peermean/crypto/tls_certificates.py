"""The self-signed X.509 certificate of an Ed25519 key.

Every field but the signature is a function of the key, so a roster stores 64 bytes per certificate, and no
member can choose a subject that shadows another member's in a trust store. The certificate is valid from
1970 to 9999: the roster decides who may connect, and the clock does not.
"""

from functools import lru_cache

from peermean.crypto.hashing import compute_digest
from peermean.crypto.signatures import PUBLIC_KEY_SIZE, SIGNATURE_SIZE

_INTEGER, _BIT_STRING, _UTF8_STRING, _UTC_TIME, _GENERALIZED_TIME = 0x02, 0x03, 0x0C, 0x17, 0x18
_SEQUENCE, _SET = 0x30, 0x31
_VERSION_3 = bytes.fromhex("a003020102")
_ED25519_ALGORITHM = bytes.fromhex("300506032b6570")
_COMMON_NAME_IDENTIFIER = bytes.fromhex("0603550403")


@lru_cache(maxsize=2**18)
def compute_subject_name(public_key: bytes) -> str:
    """Return the certificate's common name, which is also a valid DNS label."""
    return "key-" + compute_digest("certificate subject", public_key)[:20].hex()


def encode_certificate_body(public_key: bytes, subject_prefix: str = "") -> bytes:
    """Return the DER TBSCertificate that the owner of `public_key` signs."""
    common_name = _encode_der(_UTF8_STRING, (subject_prefix + compute_subject_name(public_key)).encode())
    name = _encode_der(
        _SEQUENCE, _encode_der(_SET, _encode_der(_SEQUENCE, _COMMON_NAME_IDENTIFIER, common_name))
    )
    validity = _encode_der(
        _SEQUENCE,
        _encode_der(_UTC_TIME, b"700101000000Z"),
        _encode_der(_GENERALIZED_TIME, b"99991231235959Z"),
    )
    key_info = _encode_der(_SEQUENCE, _ED25519_ALGORITHM, _encode_der(_BIT_STRING, b"\0", public_key))
    serial_number = _encode_der(_INTEGER, b"\1")
    return _encode_der(
        _SEQUENCE, _VERSION_3, serial_number, _ED25519_ALGORITHM, name, validity, name, key_info
    )


def encode_certificate(public_key: bytes, signature: bytes, subject_prefix: str = "") -> bytes:
    """Return the DER certificate, given the `signature` of its body."""
    body = encode_certificate_body(public_key, subject_prefix)
    return _encode_der(_SEQUENCE, body, _ED25519_ALGORITHM, _encode_der(_BIT_STRING, b"\0", signature))


def extract_public_key(certificate: bytes) -> bytes:
    """Return the key of a certificate from `encode_certificate`; arbitrary bytes for any other input."""
    end = -len(_ED25519_ALGORITHM + _encode_der(_BIT_STRING, b"\0", bytes(SIGNATURE_SIZE)))
    return certificate[end - PUBLIC_KEY_SIZE : end]


def _encode_der(tag: int, *parts: bytes) -> bytes:
    content = b"".join(parts)
    if len(content) < 0x80:
        return bytes((tag, len(content))) + content
    length = len(content).to_bytes((len(content).bit_length() + 7) // 8)
    return bytes((tag, 0x80 | len(length))) + length + content
