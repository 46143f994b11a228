"""The public parts of a dealing and an entry. Tuples that are "per neighbor" follow the roster order."""

import msgspec

from peermean.protocol.core.step import Message


class Record(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Base class of the structures inside messages and stored values."""


class ReceivedMask(Record, frozen=True):
    """A mask that the dealer added to its input."""

    issuer_commitment: bytes
    seed_hash: bytes


class Commitment(Record, frozen=True):
    """Everything that the dealer fixes before its challenge."""

    share_hashes: tuple[bytes, ...]
    """Per item: the concatenated hashes of the payloads at the points 0 to degree."""
    lane_roots: tuple[bytes, ...]
    """Per point: the root of the lane mask's group hashes. Empty without a lane mask."""
    proof_commitment: bytes
    empty_sessions: bytes
    """The bitmap of the sessions for which the member has no input; see `encode_sessions`."""
    received_masks: tuple[ReceivedMask | None, ...]
    """Per neighbor."""


class DealingHeader(Record, frozen=True):
    """The public part of a dealing."""

    commitment: Commitment
    fingerprints: bytes
    """The fingerprint table of all items under the dealer's challenge."""
    lane_table_digest: bytes
    binding_seeds: bytes
    """Per neighbor: its challenge seed, or the dealer's own if that did not arrive in time."""
    binding_fingerprints: bytes
    """The fingerprint table of the masks, each under its binding seed."""


class Excerpt(Record, frozen=True):
    """The part of a header that links the bindings to the dealing digest."""

    body_digest: bytes
    binding_seeds: bytes
    mask_fingerprints: bytes
    """Per neighbor: the fingerprint of its mask under its binding seed."""


class EntryRequest(Message, frozen=True, tag=15):
    """Round 4, from a member to a holder of its dealing."""

    dealing_digest: bytes
    mask_justification: tuple[Excerpt | bytes | None, ...]
    """Per neighbor: the excerpt of a used mask, the seed of a disclosed one, or None if none was added."""
    proof: bytes
