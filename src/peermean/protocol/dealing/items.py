"""The items of a dealing, the blocks that they are split into, and the roles that hold the blocks.

| Item                | Content                                                       |
|---------------------|---------------------------------------------------------------|
| 0                   | the pad, which hides the masked input inside the difference   |
| 1 to the mask count | the masks, in the order of `PublicDealing.users`              |
| the next            | the lane mask, if any                                         |

Every item is the sum of the expansions of `BLOCK_COUNT` seeds, one per block. There is a block for each set
of F roles, and it is withheld from exactly those. So F holders miss a block, and each block has F + 1 roles,
one of which an honest holder fills. A block's seeds derive from its key, which is never opened.
"""

from collections.abc import Collection
from itertools import combinations

from blake3 import blake3

from peermean.crypto.expansions import SEED_SIZE as SEED_SIZE
from peermean.crypto.field import FieldVector, decode_vector
from peermean.crypto.hashing import compute_digest
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.certificates import ROLE_COUNT
from peermean.protocol.core.step import ProtocolViolationError

PAD_ITEM = 0
FIRST_MASK_ITEM = 1

_EXCLUDED_ROLES = tuple(combinations(range(ROLE_COUNT), FAULT_BOUND))
BLOCK_COUNT = len(_EXCLUDED_ROLES)
ROLE_BLOCKS = tuple(
    tuple(block for block, roles in enumerate(_EXCLUDED_ROLES) if role not in roles)
    for role in range(ROLE_COUNT)
)
"""Per role: its blocks, in ascending order."""
ITEM_SEEDS_SIZE = BLOCK_COUNT * SEED_SIZE

_SEED_HASH_KEY = compute_digest("seed hash")


def covers_every_block(roles: Collection[int | None]) -> bool:
    """Return whether distinct holders with `roles` include F + 1, and so an honest one, for each block."""
    return all(
        sum(role in range(ROLE_COUNT) and role not in excluded_roles for role in roles) > FAULT_BOUND
        for excluded_roles in _EXCLUDED_ROLES
    )


def derive_block_keys(master_seed: bytes) -> dict[int, bytes]:
    return dict(enumerate(split_seeds(blake3(b"block keys", key=master_seed).digest(ITEM_SEEDS_SIZE))))


def derive_seeds(block_key: bytes, item_count: int) -> list[bytes]:
    """Return the block's seed of each of the first `item_count` items."""
    return split_seeds(blake3(b"item seeds", key=block_key).digest(item_count * SEED_SIZE))


def split_seeds(data: bytes) -> list[bytes]:
    return [data[start : start + SEED_SIZE] for start in range(0, len(data), SEED_SIZE)]


def hash_secret(secret: bytes) -> bytes:
    """Return the public hash of a seed, of a mask's concatenated seeds, or of an encoded difference."""
    return blake3(secret, key=_SEED_HASH_KEY).digest()


def decode_peer_vector(data: bytes, length: int) -> FieldVector:
    try:
        return decode_vector(data, length)
    except ValueError as error:
        raise ProtocolViolationError(f"malformed vector of length {length}: {error}") from error


def require_equal(actual: FieldVector, expected: FieldVector, description: str) -> None:
    if actual.tobytes() != expected.tobytes():
        raise ProtocolViolationError(f"{description} does not match its fingerprint")
