"""Domain-separated BLAKE3 digests of structured values."""

import msgspec
from blake3 import blake3

DIGEST_SIZE = 32

_encoder = msgspec.msgpack.Encoder()


def compute_digest(domain: str, *parts: object) -> bytes:
    """Hash `domain` and `parts` through their MessagePack encoding, which is injective per type."""
    return blake3(_encoder.encode((domain, *parts))).digest()
