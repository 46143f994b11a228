"""A lane mask's two sharings: packed in the shard whose sum it hides, and unpacked in the lane-mask shard.

An unpacked share has one element per position of the aligned vector, each on its own polynomial, so opening
some positions reveals nothing about the others.
"""

from collections.abc import Collection

from peermean.crypto.sharing.commitment import Role, SharingContext
from peermean.crypto.sharing.dealer import Dealer
from peermean.crypto.sharing.entry import deal_mask, expand_mask
from peermean.crypto.sharing.layout import BatchCircuit
from peermean.crypto.sharing.verifier import VerifiedSharing, check_pair
from peermean.decoding import ProtocolViolationError


def deal_lane_mask(
    contexts: tuple[SharingContext, SharingContext],
    batch: BatchCircuit,
    stream_indexes: tuple[Collection[int], Collection[int]],
    random_seed: bytes,
) -> tuple[Dealer, Dealer]:
    """Share one uniform vector twice. Each pair has the packed sharing first."""
    mask_seed, packed = deal_mask(contexts[0], batch, stream_indexes[0], random_seed)
    return packed, Dealer(contexts[1], batch, expand_mask(mask_seed, batch), stream_indexes[1], random_seed)


def verify_lane_mask(packed: VerifiedSharing, unpacked: VerifiedSharing) -> None:
    """Raise unless both sharings hold the same vector."""
    check_pair(packed, unpacked, (Role.PACKED_LANE_MASK, Role.UNPACKED_LANE_MASK))
    if packed.fingerprint.tobytes() != unpacked.fingerprint.tobytes():
        raise ProtocolViolationError("the packed and the unpacked lane mask differ")
