"""The value that a slot decides: its coordinator's agenda, and what `rules` derive from it."""

from functools import cached_property
from typing import Annotated

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.membership.amendments import DecidedChange
from peermean.protocol.chain.admission import AdmissionRequest
from peermean.protocol.chain.checkpoint import Checkpoint
from peermean.protocol.core.frames import Close, encode
from peermean.protocol.core.participant import Participant
from peermean.protocol.core.slots import MAX_SESSION_COUNT
from peermean.protocol.lineage.succession import MAX_RESERVED_COUNT, Deferral, Succession
from peermean.protocol.snapshot.certificates import SnapshotCertificate

_AGENDA_LIMIT = msgspec.Meta(max_length=MAX_SESSION_COUNT)


class Admission(msgspec.Struct, array_like=True, frozen=True):
    participant: Participant
    slot_number: int
    format_version: int
    """That of the session's outcome. With the specification and the histories, it determines the layout."""
    is_exempt: bool = False
    """Whether it is one of `Agenda.exempt_ids`."""
    requester: int | None = None
    """The member that had it admitted before the result of an earlier session of its topic."""

    @property
    def session_id(self) -> bytes:
        return self.participant.session_id

    def compute_terms_digest(self) -> bytes:
        """The session ID binds the roster version and the specification."""
        return compute_digest("session terms", self)


class RosterItems(msgspec.Struct, array_like=True, frozen=True):
    """The coordinator's choices that `amendment_rules` describes."""

    next_roster_id: bytes | None = None
    reserved_ids: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=MAX_RESERVED_COUNT)] = ()
    refused_ids: Annotated[tuple[bytes, ...], _AGENDA_LIMIT] = ()
    """Overtaken and abandoned sessions."""
    deferrals: Annotated[tuple[Deferral, ...], _AGENDA_LIMIT] = ()
    expelled: bytes = b""
    """A bitmap over the members, or empty."""
    ended_deferrals: Annotated[tuple[Deferral, ...], _AGENDA_LIMIT] = ()


class Agenda(msgspec.Struct, array_like=True, frozen=True):
    """The coordinator's choices. A session occurs at most once in `session_ids`."""

    participants: Annotated[tuple[Participant, ...], _AGENDA_LIMIT] = ()
    """The sessions to admit."""
    cancellations: Annotated[tuple[Close, ...], _AGENDA_LIMIT] = ()
    closed_ids: Annotated[tuple[bytes, ...], _AGENDA_LIMIT] = ()
    certificates: tuple[SnapshotCertificate, ...] = ()
    """A closed session's manifest is the first certificate of each shard that names it."""
    exempt_ids: Annotated[tuple[bytes, ...], _AGENDA_LIMIT] = ()
    """The `participants` from before release 0.4.0. Without bands, they need only `minimum_inputs`."""
    roster_items: RosterItems = RosterItems()
    requests: Annotated[tuple[AdmissionRequest, ...], _AGENDA_LIMIT] = ()
    """For the open `participants` whose topic has an admitted, unfinished session."""
    lost_ids: Annotated[tuple[bytes, ...], _AGENDA_LIMIT] = ()
    """The sessions to refuse, because too many holders abstain, and those of `Gap.unadmitted_ids`."""
    first_skipped_number: int | None = None
    """Only in a resumption slot: the number of the slot after the decision that it follows."""
    confirmed_ids: tuple[bytes, ...] = ()
    """All unconsumed sessions, to confirm the gap. The agenda then has no other item."""
    reopens_gap: bool = False
    """Whether a new round of confirmations begins. The agenda then has no other item."""
    recovered_ranges: tuple[tuple[int, int, int], ...] = ()
    """With `confirmed_ids`; see `Gap.recovered_ranges`."""
    finished_fork_ids: tuple[bytes, ...] = ()
    """With `confirmed_ids`; see `Gap.finished_fork_ids`."""

    @property
    def session_ids(self) -> list[bytes]:
        admitted_ids, items = [item.session_id for item in self.participants], self.roster_items
        other_ids = [*items.refused_ids, *(item.session_id for item in items.deferrals)]
        return [
            *admitted_ids,
            *(item.session_id for item in self.cancellations),
            *self.closed_ids,
            *self.lost_ids,
            *other_ids,
        ]

    def select_certificates(self, session_id: bytes) -> tuple[SnapshotCertificate, ...]:
        """Return the session's manifest, ordered by shard."""
        selected: dict[int, SnapshotCertificate] = {}
        for certificate in self.certificates:
            if session_id in certificate.snapshots:
                selected.setdefault(certificate.shard_index, certificate)
        return tuple(selected[shard_index] for shard_index in sorted(selected))


class Opening(msgspec.Struct, array_like=True, frozen=True):
    """A session whose sum the slot opens. `counted` and `dropped` are bitmaps over the members."""

    admission: Admission
    counted: bytes
    dropped: bytes
    """The members with an input in a snapshot that are expelled, or counted for the period already."""
    needs_price_agreement: bool


class RepeatConsent(msgspec.Struct, array_like=True, frozen=True):
    """The members that an opened exact session has counted with `allow_repeat`.

    Their earlier inputs have no such flag, and must count although their sessions close later. So the
    consent covers each session of the period that was admitted by `slot_number`.
    """

    session_id: bytes
    period_digest: bytes
    slot_number: int
    members: bytes


class SlotValue(msgspec.Struct, array_like=True, frozen=True, dict=True, kw_only=True, tag="sharded"):
    """With it, a member can join the next slot without any earlier decision.

    The first three fields keep their positions, because a roster version's proof is read by them.
    """

    next_roster_id: bytes | None = None
    amendment: DecidedChange | None = None
    """None also if `next_roster_id` is that of a file."""
    succession: Succession = Succession()
    coordinator: int
    agenda: Agenda
    openings: tuple[Opening, ...]
    refusals: tuple[tuple[bytes, str], ...]
    """The sessions that end without a result, each with the reason."""
    checkpoint: Checkpoint
    """The sessions that this slot or an earlier one has consumed."""
    admissions: tuple[Admission, ...]
    """The admitted sessions that are not consumed."""
    consents: tuple[RepeatConsent, ...]
    """Those that cover one of `admissions`."""

    @cached_property
    def opened_ids(self) -> list[bytes]:
        return [opening.admission.session_id for opening in self.openings]

    @cached_property
    def consumed_ids(self) -> list[bytes]:
        return [*self.opened_ids, *(session_id for session_id, _ in self.refusals)]

    def find_opening(self, session_id: bytes) -> Opening | None:
        return next((item for item in self.openings if item.admission.session_id == session_id), None)


_value_decoder = msgspec.msgpack.Decoder(SlotValue)


def decode_slot_value(data: bytes) -> SlotValue:
    """The decoder skips surplus array elements, which every member would keep in a roster version's proof."""
    value = decode_peer_data(data, _value_decoder, "slot value")
    if len(data) > len(encode(value)):
        raise ProtocolViolationError("the slot value has surplus bytes")
    return value
