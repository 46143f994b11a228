"""The public parts of a dealing and an entry.

"Per user" follows `PublicDealing.users`, and "per issuer" follows `Scheme.get_mask_issuers`.
"""

from typing import Annotated

import msgspec

from peermean.protocol.core.certificates import DealingCertificate, Receipt
from peermean.protocol.core.step import Message

SpareIndex = Annotated[int, msgspec.Meta(ge=0, le=255)]
"""Which of its issuer's spare masks a guest has. It has no meaning for other users."""


class Record(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Base class of the structures inside messages and stored values."""


class ReceivedMask(Record, frozen=True):
    """A mask that the dealer added to its input."""

    issuer_commitment: bytes
    seeds_hash: bytes
    spare_index: SpareIndex = 0


class Commitment(Record, frozen=True):
    """Everything that the dealer fixes before its challenge."""

    seed_hashes: tuple[bytes, ...]
    """Per item: the concatenated hashes of its seeds, by block."""
    lane_roots: tuple[bytes, ...]
    """Per block: the root of the group hashes of the lane mask's expansion. Empty without a lane mask."""
    difference_hash: bytes
    proof_commitment: bytes
    empty_sessions: bytes
    """The bitmap of the sessions for which the member has no input; see `encode_sessions`."""
    received_masks: tuple[ReceivedMask | None, ...]
    """Per issuer."""
    extra_users: tuple[int, ...] = ()
    """The users besides the neighbors: members of the next ring groups, and those of spare masks."""


class DealingHeader(Record, frozen=True):
    """The public part of a dealing, except for its difference."""

    commitment: Commitment
    binding_seeds: bytes
    """Per user: its challenge seed, or the dealer's own if that did not arrive in time."""
    input_fingerprint: bytes
    difference_fingerprint: bytes
    block_fingerprints: bytes
    """Per block: the fingerprint of the sum of all its expansions under the dealer's challenge, and then per
    user the binding, which is the fingerprint of its mask's expansion under its binding seed."""


class LateBinding(Record, frozen=True):
    """The binding of a mask whose user's challenge is not in the header."""

    block_fingerprints: bytes
    receipts: tuple[Receipt, ...]
    roles: tuple[int, ...]
    """Of the receipts' signers."""


class Excerpt(Record, frozen=True):
    """The part of a header that links the bindings to the dealing digest."""

    body_digest: bytes
    binding_seeds: bytes
    mask_fingerprints: bytes
    """Per user: the sum of its bindings, which is the fingerprint of its mask under its binding seed."""
    extra_users: tuple[int, ...] = ()
    late_binding: LateBinding | None = None
    """For the user that receives or presents this excerpt. The dealing digest does not cover it."""


MaskJustification = Excerpt | bytes | None
"""The excerpt of a used mask, the concatenated seeds of a disclosed one, or None if none was added."""


class EntryRequest(Message, frozen=True, tag=15):
    """Round 4, from a member to all its holders."""

    dealing_certificate: DealingCertificate
    mask_justification: tuple[MaskJustification, ...]
    """Per issuer."""
