"""The items of a dealing, their evaluation points, and the encodings of shares and fingerprints.

The neighbor at offset `k` of the dealer's neighbor list holds the point `k + 1`. Every item is a vector of
polynomials of degree F:

| Item           | Content                        | Point of the secret       |
|----------------|--------------------------------|---------------------------|
| 0              | the masked input y             | 0                         |
| 1 to degree    | the mask issued to that holder | the holder's own point    |
| degree + 1     | the lane mask, if any          | 0                         |

A payload is the value at one point: a 32-byte seed that expands to it, or the encoded vector. A fingerprint
table holds the fingerprints at the points 1 to F + 1, which determine those at every other point.
"""

from collections.abc import Iterable
from functools import cache

import numpy as np
from blake3 import blake3

from peermean.crypto.field import (
    FieldMatrix,
    FieldVector,
    decode_vector,
    encode_vector,
    expand_seed,
    multiply_matrices,
)
from peermean.crypto.fingerprint import FINGERPRINT_LENGTH
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.secret_sharing import compute_lagrange_weights
from peermean.protocol.step import ProtocolViolationError
from peermean.roster import FAULT_BOUND

SEED_SIZE = 32
SHARE_THRESHOLD = FAULT_BOUND + 1
INPUT_ITEM = 0
TABLE_POINTS = tuple(range(1, SHARE_THRESHOLD + 1))
SEEDED_POINTS = tuple(range(1, FAULT_BOUND + 1))
"""The holders whose shares of the masked input and of the lane mask are seeds."""
_SHARE_HASH_KEY = compute_digest("share")


def get_lane_item(degree: int) -> int:
    return degree + 1


def get_secret_point(item: int, degree: int) -> int:
    return 0 if item == get_lane_item(degree) else item


def get_seeded_points(item: int, degree: int) -> tuple[int, ...]:
    """Return the points at which an honest dealer's payload of `item` is a seed."""
    if item == INPUT_ITEM:
        return SEEDED_POINTS
    if item == get_lane_item(degree):
        return (0, *SEEDED_POINTS)
    return tuple((item - 1 + offset) % degree + 1 for offset in range(SHARE_THRESHOLD))


def hash_payload(payload: bytes) -> bytes:
    return blake3(payload, key=_SHARE_HASH_KEY).digest()


def get_share_hash(share_hashes: bytes, point: int) -> bytes:
    return share_hashes[point * DIGEST_SIZE : (point + 1) * DIGEST_SIZE]


def decode_peer_vector(data: bytes, length: int) -> FieldVector:
    try:
        return decode_vector(data, length)
    except ValueError as error:
        raise ProtocolViolationError(f"malformed vector of length {length}: {error}") from error


def expand_payload(payload: bytes, length: int) -> FieldVector:
    """Return the vector of `payload`. Blinding makes every encoded vector longer than a seed."""
    if len(payload) == SEED_SIZE:
        return expand_seed(payload, length)
    return decode_peer_vector(payload, length)


def encode_table(rows: Iterable[FieldVector]) -> bytes:
    """Encode the fingerprints at `TABLE_POINTS`."""
    return b"".join(map(encode_vector, rows))


def evaluate_table(table: bytes, row_count: int, point: int) -> FieldVector:
    """Return the `row_count` fingerprints that `table` implies at `point`, as a matrix."""
    rows = decode_peer_vector(table, SHARE_THRESHOLD * row_count * FINGERPRINT_LENGTH)
    fingerprints = multiply_matrices(_get_table_weights(point), rows.reshape(SHARE_THRESHOLD, -1))
    return fingerprints.reshape(row_count, FINGERPRINT_LENGTH)


def sum_table_rows(table: bytes, points: tuple[int, ...]) -> FieldVector:
    """Return the sum of the fingerprints that `table` implies for each row `i` at `points[i]`."""
    rows = decode_peer_vector(table, SHARE_THRESHOLD * len(points) * FINGERPRINT_LENGTH)
    return multiply_matrices(_get_row_weights(points), rows.reshape(-1, FINGERPRINT_LENGTH)).ravel()


@cache
def _get_row_weights(points: tuple[int, ...]) -> FieldMatrix:
    return np.concatenate([_get_table_weights(point) for point in points]).T.reshape(1, -1).copy()


@cache
def _get_table_weights(point: int) -> FieldMatrix:
    return np.array([compute_lagrange_weights(TABLE_POINTS, point)], dtype=np.uint32)


def require_equal(actual: FieldVector, expected: FieldVector, description: str) -> None:
    if actual.tobytes() != expected.tobytes():
        raise ProtocolViolationError(f"{description} does not match its fingerprint")
