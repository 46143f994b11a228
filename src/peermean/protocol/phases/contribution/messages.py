"""Wire format of the contribution step."""

from peermean.protocol.core.certificates import DealingCertificate, EntryCertificate
from peermean.protocol.core.step import Message
from peermean.protocol.dealing.structures import DealingHeader, EntryRequest, Excerpt, SpareIndex


class MaskOffer(Message, frozen=True, tag=10):
    """Round 1, from an issuer to a user."""

    issuer_commitment: bytes
    encrypted_seeds: bytes
    spare_index: SpareIndex = 0


class MaskChallenge(Message, frozen=True, tag=11):
    """Round 2, from a user to an issuer. `challenge_seed` is None if the mask was not added."""

    challenge_seed: bytes | None


class Dealing(Message, frozen=True, tag=12):
    """Round 3, from a dealer to one holder. Only a holder that is asked for a receipt gets `proof`.

    The others get `difference` only from a guest, whose value needs the attestation of 2F + 1 holders.
    """

    header: DealingHeader
    role: int
    encrypted_keys: bytes
    difference: bytes
    proof: bytes


class DealingReceipt(Message, frozen=True, tag=13):
    signature: bytes


class DealingCertified(Message, frozen=True, tag=14):
    """End of round 3, from a dealer to its users. A user gets it again with its late binding."""

    certificate: DealingCertificate
    excerpt: Excerpt


class BindingRequest(Message, frozen=True, tag=114):
    """From an issuer to its holders, for a challenge of `user` that arrived after the header."""

    user: int
    challenge_seed: bytes
    block_fingerprints: bytes


class BindingReceipt(Message, frozen=True, tag=115):
    user: int
    signature: bytes


class EntryReceipt(Message, frozen=True, tag=16):
    signature: bytes


class EntryCertified(Message, frozen=True, tag=17):
    certificate: EntryCertificate


class Abstention(Message, frozen=True, tag=18):
    """The sender asks its neighbors not to wait for its remaining rounds. It is still their holder."""


class RoleBackup(Message, frozen=True, tag=27):
    """From a holder of `dealer` to another. Only the sender can decrypt it."""

    dealer: int
    dealing_digest: bytes
    encrypted_role: bytes


class BackupRequest(Message, frozen=True, tag=28):
    dealer: int


class BackupReply(Message, frozen=True, tag=29):
    """The header of `dealer` that the sender has stored, and the requester's own backups."""

    dealer: int
    header: DealingHeader | None
    backups: tuple[RoleBackup, ...]


class HolderQuery(Message, frozen=True, tag=110):
    """From a member whose dealing is blocked, to those with which it shares a neighbor."""


class HolderReply(Message, frozen=True, tag=111):
    has_spare_mask: bool


class MaskRequest(Message, frozen=True, tag=112):
    """From a guest to its holders. The answer is an offer or an abstention."""


class GuestMessage(Message, frozen=True, tag=113):
    """An encoded message of the four rounds, from or to a guest."""

    guest_id: int
    body: bytes


MESSAGE_TYPES: tuple[type[Message], ...] = (
    MaskOffer,
    MaskChallenge,
    Dealing,
    DealingReceipt,
    DealingCertified,
    BindingRequest,
    BindingReceipt,
    EntryRequest,
    EntryReceipt,
    EntryCertified,
    Abstention,
    RoleBackup,
    BackupRequest,
    BackupReply,
    HolderQuery,
    HolderReply,
    MaskRequest,
    GuestMessage,
)
