"""The MessagePack structures of the outcome formats 2 to 4. The package `version1` has those of format 1."""

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.errors import ConflictError
from peermean.frozen.certificates import QuorumCertificate, decode_bitmap
from peermean.membership.roster import Roster


class Announcement(msgspec.Struct, array_like=True, frozen=True):
    organizer: int
    sequence: int
    encoded_spec: bytes
    signature: bytes

    def compute_session_id(self, roster: Roster) -> bytes:
        return compute_digest(
            "session", 1, roster.roster_id, self.organizer, self.sequence, self.encoded_spec
        )


class ResultCertificate(msgspec.Struct, array_like=True, frozen=True, tag=100):
    consensus_id: bytes
    digests: tuple[bytes, ...]
    quorum: QuorumCertificate


class SessionOpening(msgspec.Struct, array_like=True, frozen=True):
    """An opened sum. `counted` and `opened_groups` are bitmaps."""

    instance_id: bytes
    counted: bytes
    exclusions: tuple[tuple[int, str], ...]
    total: bytes
    opened_groups: bytes
    prices: bytes
    session_index: int

    @property
    def input_count(self) -> int:
        return int.from_bytes(self.counted).bit_count()

    def list_counted_names(self, roster: Roster) -> list[str]:
        indexes = decode_bitmap(self.counted, roster.member_count).nonzero()[0]
        return [roster.members[index].name for index in indexes.tolist()]


class Version2Progress(msgspec.Struct, array_like=True, frozen=True):
    """In outcome format 2, a session had one or more passes."""

    session_id: bytes
    history_id: bytes
    history: bytes
    history_generation: int
    is_first_session: bool
    passes: tuple[SessionOpening, ...] = ()
    refusal: str | None = None
    is_final: bool = False
    first_noisy_pass_index: int | None = None

    @property
    def opening(self) -> SessionOpening | None:
        return self.passes[-1] if self.passes and self.refusal is None else None

    def compute_digest(self) -> bytes:
        return compute_digest("session progress", self)


class Version2Outcome(msgspec.Struct):
    roster_id: bytes
    announcement: Announcement
    progress: Version2Progress
    certificate: ResultCertificate
    format_version: int = 2
    omission_proofs: tuple[bytes, ...] = ()


class SlotProgress(msgspec.Struct, array_like=True, frozen=True):
    """Outcome format 3 does not encode the last two fields."""

    session_id: bytes
    history_id: bytes
    history: bytes
    history_generation: int
    opening: SessionOpening | None = None
    refusal: str | None = None
    format_version: int = 3
    concurrent_history_ids: tuple[bytes, ...] = ()

    @property
    def version3_fields(self) -> tuple[object, ...]:
        return msgspec.structs.astuple(self)[:-2]

    @property
    def is_final(self) -> bool:
        return self.opening is not None or self.refusal is not None

    def compute_digest(self) -> bytes:
        fields = (*self.version3_fields, *self.concurrent_history_ids)
        return compute_digest(f"session progress {self.format_version}", fields)


class SlotOutcome(msgspec.Struct):
    """An outcome of format 3 or 4, which a slot of the chain decided."""

    roster_id: bytes
    announcement: Announcement
    progress: SlotProgress
    certificate: ResultCertificate
    format_version: int
    omission_proofs: tuple[bytes, ...] = ()


Outcome = Version2Outcome | SlotOutcome


class _FormatVersion(msgspec.Struct):
    format_version: int = 1


def read_format_version(data: bytes) -> int:
    """Return the format that the outcome `data` claims. Every later format must keep this field."""
    return decode_peer_data(data, msgspec.msgpack.Decoder(_FormatVersion), "outcome").format_version


def decode_outcome(data: bytes) -> Outcome:
    """Decode an outcome of format 2, 3 or 4, or raise ProtocolViolationError."""
    format_version = read_format_version(data)
    if format_version == 2:
        return decode_peer_data(data, msgspec.msgpack.Decoder(Version2Outcome), "outcome")
    if format_version not in (3, 4):
        raise ProtocolViolationError(f"unsupported outcome format version {format_version}")
    outcome = decode_peer_data(data, msgspec.msgpack.Decoder(SlotOutcome), "outcome")
    if outcome.progress.format_version != format_version:
        raise ProtocolViolationError(f"the outcome's progress does not have format version {format_version}")
    return outcome


def encode_outcome(outcome: Outcome) -> bytes:
    """Return the bytes that the release of `outcome.format_version` gave it."""
    if isinstance(outcome, SlotOutcome) and outcome.format_version == 3:
        outcome = msgspec.structs.replace(outcome, progress=outcome.progress.version3_fields)
    return msgspec.msgpack.encode(outcome)


def get_opening(outcome: Outcome) -> SessionOpening:
    """Raise ConflictError for a refusal."""
    if outcome.progress.opening is None:
        raise ConflictError(f"the session was refused: {outcome.progress.refusal}")
    return outcome.progress.opening
