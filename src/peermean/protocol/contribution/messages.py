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


class Binding(Record, frozen=True):
    """The fingerprint table of one mask under its user's challenge."""

    challenge_seed: bytes
    fingerprints: bytes


class DealingHeader(Record, frozen=True):
    """The public part of a dealing."""

    commitment: Commitment
    fingerprints: bytes
    """The fingerprint table of all items under the dealer's challenge."""
    lane_table_digest: bytes
    bindings: tuple[Binding | None, ...]
    """Per neighbor; None if its challenge did not arrive in time."""


class Excerpt(Record, frozen=True):
    """The part of a header that links one user's binding to the dealing digest."""

    body_digest: bytes
    binding_digests: tuple[bytes, ...]
    fingerprints: bytes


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
    """End of round 3, from a dealer to a neighbor. `excerpt` is None if its mask has no binding."""

    certificate: DealingCertificate
    excerpt: Excerpt | None


class EntryRequest(Message, frozen=True, tag=15):
    """Round 4, from a member to a verifier."""

    header: DealingHeader
    certificate: DealingCertificate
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
