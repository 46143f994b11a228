"""Wire format of the contribution step. Tuples that are "per neighbor" follow the dealer's roster order."""

from peermean.protocol.core.certificates import DealingCertificate, EntryCertificate
from peermean.protocol.core.step import Message
from peermean.protocol.dealing.structures import DealingHeader, EntryRequest, Excerpt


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
