"""Wire format of the contribution step. Tuples that are "per neighbor" follow the dealer's roster order."""

import msgspec

from peermean.protocol.certificates import DealingCertificate, EntryCertificate
from peermean.protocol.step import Message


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
    is_empty: bool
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


class MaskOffer(Message, frozen=True, tag=10):
    """Round 1, from an issuer to a user."""

    issuer_commitment: bytes
    encrypted_seed: bytes


class MaskChallenge(Message, frozen=True, tag=11):
    """Round 2, from a user to an issuer. `challenge_seed` is None if the mask was not added."""

    challenge_seed: bytes | None


class Dealing(Message, frozen=True, tag=12):
    """Round 3, from a dealer to a holder."""

    header: DealingHeader
    lane_table: bytes
    encrypted_shares: bytes


class DealingReceipt(Message, frozen=True, tag=13):
    signature: bytes


class DealingCertified(Message, frozen=True, tag=14):
    """End of round 3, from a dealer to its neighbors."""

    certificate: DealingCertificate
    excerpt: Excerpt


class EntryRequest(Message, frozen=True, tag=15):
    """Round 4, from a member to a holder of its dealing."""

    dealing_digest: bytes
    mask_evidence: tuple[Excerpt | bytes | None, ...]
    """Per neighbor: the excerpt of a used mask, the seed of a disclosed one, or None if none was added."""
    proof: bytes


class EntryReceipt(Message, frozen=True, tag=16):
    signature: bytes


class EntryCertified(Message, frozen=True, tag=17):
    certificate: EntryCertificate


class Abstention(Message, frozen=True, tag=18):
    """The sender asks its neighbors not to wait for its remaining rounds. It still holds their shares."""


MESSAGE_TYPES: tuple[type[Message], ...] = (
    MaskOffer,
    MaskChallenge,
    Dealing,
    DealingReceipt,
    DealingCertified,
    EntryRequest,
    EntryReceipt,
    EntryCertified,
    Abstention,
)
