"""Wire format of blame."""

import msgspec

from peermean.protocol.core.step import Message


class Trace(Message, tag=80, frozen=True):
    """An auditor's copy of every dealer's value at `positions`, where its mixing result was wrong."""

    auditor: int
    positions: tuple[int, ...]
    columns: bytes
    """A field vector with one row per member and one column per position."""
    signature: bytes


class StateOrigin(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Names a received state and the member that sent it."""

    round_index: int
    vertex: int
    source: int


class Accusation(Message, tag=81, frozen=True):
    """The first wrong states that the sender received, at the positions of the collector's trace."""

    wrong_states: tuple[StateOrigin, ...]


class Verdict(Message, tag=82, frozen=True):
    """The parties to the root disputes that an auditor found. Some of them may be honest."""

    auditor: int
    suspects: tuple[int, ...]
    signature: bytes


MESSAGE_TYPES: tuple[type[Message], ...] = (Trace, Accusation, Verdict)
