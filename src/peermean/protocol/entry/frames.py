"""The frames of the entry protocol. Those with a seed or an offset travel only inside `Encrypted`."""

from enum import IntEnum
from typing import NamedTuple

from peermean.crypto.sharing.commitment import Commitment, Role
from peermean.crypto.sharing.offsets import Offset
from peermean.crypto.sharing.prekeys import PrekeyBundle
from peermean.crypto.sharing.verifier import Evidence
from peermean.protocol.core.frames import BackgroundMixin, BaseFrame
from peermean.protocol.entry.header import Header, LaneMask, Scope, SharingId
from peermean.protocol.register.floors import FloorProof, SignedRow
from peermean.protocol.register.replies import Reply
from peermean.protocol.register.versions import Entry, SignedVersion, Version

MAX_IDS_PER_FRAME = 64


class ChannelState(NamedTuple):
    """If a sender's state changes, frames between it and the recipient may have been lost."""

    public_key: bytes
    link_loss_count: int


class KeyOffer(BaseFrame, tag=200, frozen=True):
    sender_state: ChannelState
    needs_reply: bool = False


class Encrypted(BaseFrame, tag=201, frozen=True):
    sender_state: ChannelState
    recipient_key: bytes
    nonce: bytes
    ciphertext: bytes


class BackgroundEncrypted(BackgroundMixin, Encrypted, tag=201, frozen=True):
    """Its content has `BackgroundMixin`. The recipient decodes it as `Encrypted`."""


class MaskRequest(BaseFrame, tag=202, frozen=True):
    request_id: bytes
    """Random, because a restored owner can repeat a scope."""
    scope: Scope


class MaskOffer(BaseFrame, tag=203, frozen=True):
    request_id: bytes
    mask_seed: bytes
    mask_digest: bytes
    signature: bytes


class Challenge(BaseFrame, tag=204, frozen=True):
    """The issuer is to share its mask under `header`, and then to send its receipts to `verifiers`."""

    request_id: bytes
    header: Header
    verifiers: tuple[int, ...]


class MaskRelease(BaseFrame, tag=205, frozen=True):
    """The issuer may delete the mask."""

    request_id: bytes


class Share(BackgroundMixin, BaseFrame, tag=206, frozen=True):
    header: Header
    role: Role
    commitment: Commitment
    joint_fingerprints: bytes
    offsets: dict[int, Offset]
    """For each share index of the recipient."""
    fingerprint_paths: dict[int, bytes]
    """Likewise if `commitment` is abridged, and otherwise empty."""


class Receipt(BaseFrame, tag=207, frozen=True):
    sharing_id: SharingId
    tags: dict[int, bytes]
    """For each share index of the sender, its MACs for all verifiers."""
    reply: Reply | None
    """The register's promise, for an input."""


class Certify(BackgroundMixin, BaseFrame, tag=208, frozen=True):
    """The evidence for one sharing. A repeated frame omits the offsets and the proof that were sent."""

    header: Header
    role: Role
    commitment: Commitment
    evidence: Evidence
    proof: bytes
    prekey_bundles: tuple[PrekeyBundle, ...] = ()
    """Those with the prekeys of the offsets."""


class EvidenceRequest(BaseFrame, tag=209, frozen=True):
    sharing_id: SharingId
    offset_indexes: bytes
    needs_proof: bool


class Signature(BaseFrame, tag=210, frozen=True):
    """It is encrypted, so that nobody can register an entry that its owner has abandoned."""

    version_digest: bytes
    signature: bytes


class PrepareWithdrawal(BaseFrame, tag=211, frozen=True):
    signed: SignedVersion


class Register(BaseFrame, tag=212, frozen=True):
    entry: Entry
    nonce: int = 0
    """The reply returns it, so that a repeated call counts no acknowledgement from before its start."""


class RegisterReply(BaseFrame, tag=213, frozen=True):
    reply: Reply
    nonce: int = 0


class RegisterQuery(BaseFrame, tag=150, frozen=True):
    nonce: bytes
    known_versions: dict[bytes, Version]
    """By session. The sender asks for its own entries above these."""


class RegisterAnswer(BaseFrame, tag=151, frozen=True):
    nonce: bytes
    session_ids: tuple[bytes, ...]
    """Those for which the sender has all its records."""
    entries: tuple[Entry, ...]
    promises: tuple[SignedVersion, ...] = ()
    """The promised versions above the registered ones. Other holders may have their entries."""


class RowQuery(BaseFrame, tag=140, frozen=True):
    nonce: bytes
    session_id: bytes


class RowAnswer(BaseFrame, tag=141, frozen=True):
    nonce: bytes
    session_id: bytes
    row: SignedRow


class FloorNotice(BaseFrame, tag=142, frozen=True):
    nonce: bytes
    proof: FloorProof


class FloorReceipt(BaseFrame, tag=143, frozen=True):
    nonce: bytes
    session_id: bytes


class Cause(IntEnum):
    UNAVAILABLE = 0
    """A session is not open here, or the disk is not confirmed. The sender repeats the frame."""
    INVALID = 1
    OVER_BUDGET = 2


BUSY_REASON = "the issuer is busy with other members' masks"
"""With `Cause.UNAVAILABLE`, the request is queued or being served, and its owner should keep that issuer."""


class Rejection(BaseFrame, tag=214, frozen=True):
    subject: bytes
    """The header's digest, or the `request_id` of a mask."""
    frame_name: str
    cause: Cause
    reason: str


class OffsetOffer(BaseFrame, tag=215, frozen=True):
    """A verifier has signed these sharings without a receipt of the recipient."""

    sharing_ids: tuple[SharingId, ...]


class OffsetRequest(BaseFrame, tag=216, frozen=True):
    missing_ids: tuple[SharingId, ...]
    stored_ids: tuple[SharingId, ...] = ()


class OffsetReply(BackgroundMixin, BaseFrame, tag=217, frozen=True):
    header: Header
    role: Role
    commitment: Commitment
    offsets: dict[int, Offset]


class LaneMaskQuery(BaseFrame, tag=218, frozen=True):
    shard_index: int
    session_ids: tuple[bytes, ...]


class LaneMaskNotice(BaseFrame, tag=219, frozen=True):
    lane_mask: LaneMask
