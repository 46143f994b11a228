"""The part of a slot's value that relates its chain to the later roster versions."""

from functools import lru_cache
from typing import Annotated

import msgspec

from peermean.decoding import decode_peer_data
from peermean.membership.roster import Roster

MAX_RESERVED_COUNT = 16_384
MAX_DEFERRAL_COUNT = 1024
"""Beyond it, a later chain's session waits until one of those deferrals has ended."""


class Deferral(msgspec.Struct, array_like=True, frozen=True, order=True):
    """The manifest of `session_id` follows that of `later_session_id`, which a later chain decides."""

    session_id: bytes
    later_version: int
    later_session_id: bytes
    repeaters: bytes
    """A bitmap over this chain's members: those whose input to the later session allows a repeat."""


class Seal(msgspec.Struct, array_like=True, frozen=True):
    roster_id: bytes
    """That of the version which starts the next chain."""
    reserved_ids: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=MAX_RESERVED_COUNT)]
    """The sessions that were announced before the seal, and are neither admitted nor consumed yet."""
    deferrals: Annotated[tuple[Deferral, ...], msgspec.Meta(max_length=MAX_DEFERRAL_COUNT)] = ()
    repeaters: tuple[tuple[bytes, bytes], ...] = ()
    """Per session that was opened after the seal, the bitmap of the members counted with `allow_repeat`."""
    dropped: tuple[tuple[bytes, bytes], ...] = ()
    """Per unconsumed session, the bitmap of the members that its ended deferrals exclude."""


class Gap(msgspec.Struct, array_like=True, frozen=True):
    """The slots that a chain has skipped; see `chain.slot_skips`."""

    first_skipped_number: int
    slot_number: int
    """That of the resumption slot, which follows them."""
    round_slot_number: int
    """That of the slot which began the current round of confirmations; see `chain.gap_reopening`."""
    is_confirmed: bool = False
    """Whether every member has confirmed that no skipped slot has consumed one of its sessions."""
    unadmitted_ids: tuple[bytes, ...] = ()
    """The confirmed sessions without an admission, until they are admitted or consumed."""
    recovered_ranges: tuple[tuple[int, int, int], ...] = ()
    """The sessions that the checkpoint omits, and that had an outcome at the chain's latest confirmation.

    Each range is an organizer, a first sequence number and a stop.
    """
    earlier_slot_ranges: tuple[tuple[int, int], ...] = ()
    """The `first_skipped_number` and `slot_number` of each earlier, confirmed gap of the chain."""
    finished_fork_ids: tuple[bytes, ...] = ()
    """The sessions that had an outcome and shared a sequence number, at the chain's latest confirmation."""

    def is_skipped(self, slot_number: int) -> bool:
        """Return whether this gap or an earlier one has skipped that slot."""
        ranges = (*self.earlier_slot_ranges, (self.first_skipped_number, self.slot_number))
        return any(start <= slot_number < stop for start, stop in ranges)

    def is_recovered(self, organizer: int, sequence: int) -> bool:
        return any(item[0] == organizer and item[1] <= sequence < item[2] for item in self.recovered_ranges)


class Succession(msgspec.Struct, array_like=True, frozen=True):
    """The state after a slot."""

    continued_count: int = 0
    """The number of versions that have continued this chain."""
    opened_count: int = 0
    """The number of sessions that this engine has opened in the chain. It shows that none is hidden."""
    seal: Seal | None = None
    gap: Gap | None = None
    """The latest one."""

    @property
    def unconfirmed_gap(self) -> Gap | None:
        return self.gap if self.gap and not self.gap.is_confirmed else None


class _ValuePrefix(msgspec.Struct, array_like=True, frozen=True):
    tag: str
    next_roster_id: bytes
    amendment: msgspec.Raw
    succession: Succession


_prefix_decoder = msgspec.msgpack.Decoder(_ValuePrefix)


def open_gap(previous: Gap | None, first_skipped_number: int, slot_number: int) -> Gap:
    """Return the gap that the resumption slot `slot_number` decides. It extends an unconfirmed one."""
    if previous is None:
        return Gap(first_skipped_number, slot_number, slot_number)
    gap = msgspec.structs.replace(previous, slot_number=slot_number, round_slot_number=slot_number)
    if not previous.is_confirmed:
        return gap
    return msgspec.structs.replace(
        gap,
        first_skipped_number=first_skipped_number,
        is_confirmed=False,
        unadmitted_ids=(),
        earlier_slot_ranges=(*gap.earlier_slot_ranges, (previous.first_skipped_number, previous.slot_number)),
    )


def can_continue_chain(previous: Roster, roster: Roster) -> bool:
    """Return whether the engine of `previous` can decide the slots after `roster`; see `renewal`."""
    return _describe_engine_inputs(previous) == _describe_engine_inputs(roster)


def starts_chain(roster: Roster) -> bool:
    """Return whether the certified `roster` has a chain and an engine of its own."""
    decision = roster.document.decision
    return not decision or _is_sealed(decision.value)


def decode_succession(value: bytes) -> Succession:
    """`value` is that of a roster version's decision."""
    return decode_peer_data(value, _prefix_decoder, "roster decision").succession


@lru_cache(maxsize=4096)
def _is_sealed(value: bytes) -> bool:
    return decode_succession(value).seal is not None


def _describe_engine_inputs(roster: Roster) -> object:
    members = [
        (item.name, item.signing_key, item.exchange_key, item.vote_key, item.address is None)
        for item in roster.members
    ]
    return members, roster.neighbors, roster.policy, roster.shard_assignment
