"""The expensive operations on BLS12-381. Both backends give the same results.

blst is faster, but its x86-64 wheel needs the ADX extension (journal/bugs/processor-without-adx.md).
"""

import secrets
from functools import lru_cache

from llvmlite.binding import get_host_cpu_features
from py_arkworks_bls12381 import GT, G1Point, G2Point, Scalar
from pyblst import BlstP1Element, BlstP2Element, final_verify, miller_loop

GROUP_ORDER = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001


class BlstBackend:
    """Multiplies in constant time."""

    def __init__(self) -> None:
        self._generator = BlstP2Element().uncompress(G2Point().to_compressed_bytes())

    def derive_public_key(self, scalar: int) -> G2Point:
        return G2Point.from_compressed_bytes_unchecked(self._generator.scalar_mul(scalar).compress())

    def sign_message(self, scalar: int, message: bytes, domain: bytes) -> G1Point:
        compressed = _hash_with_blst(message, domain).scalar_mul(scalar).compress()
        return G1Point.from_compressed_bytes_unchecked(compressed)

    def check_pairing(self, message: bytes, domain: bytes, key: G2Point, signature: G1Point) -> bool:
        blst_key = BlstP2Element().uncompress(key.to_compressed_bytes())
        blst_signature = BlstP1Element().uncompress(signature.to_compressed_bytes())
        message_pairing = miller_loop(_hash_with_blst(message, domain), blst_key)
        return bool(final_verify(message_pairing, miller_loop(blst_signature, self._generator)))


class ArkworksBackend:
    """The duration of a multiplication depends on its scalar, so a key is split into two random factors."""

    def derive_public_key(self, scalar: int) -> G2Point:
        first_factor, second_factor = _split_scalar(scalar)
        return G2Point() * first_factor * second_factor

    def sign_message(self, scalar: int, message: bytes, domain: bytes) -> G1Point:
        first_factor, second_factor = _split_scalar(scalar)
        return G1Point.hash_to_curve(message, domain) * first_factor * second_factor

    def check_pairing(self, message: bytes, domain: bytes, key: G2Point, signature: G1Point) -> bool:
        return GT.pairing_check([G1Point.hash_to_curve(message, domain), -signature], [key, G2Point()])


@lru_cache(maxsize=256)
def _hash_with_blst(message: bytes, domain: bytes) -> BlstP1Element:
    """Cached, because a voter later verifies the certificate of the same digest."""
    return BlstP1Element().hash_to_group(message, domain)


def _split_scalar(scalar: int) -> tuple[Scalar, Scalar]:
    factor = Scalar(secrets.randbelow(GROUP_ORDER - 1) + 1)
    return factor, Scalar(scalar) / factor


# Only x86 processors list the feature.
BACKEND = BlstBackend() if get_host_cpu_features().get("adx", True) else ArkworksBackend()
