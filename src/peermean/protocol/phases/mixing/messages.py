"""Wire format of mixing."""

from typing import Annotated

import msgspec

from peermean.protocol.core.step import Message

MAX_FAILED_SOURCES = 8


class MixingState(Message, tag=70, frozen=True):
    """The state of `vertex` in one round: its value in round 0, and compressed codes afterwards."""

    vertex: int
    round_index: int
    payload: bytes
    failed_sources: Annotated[tuple[int, ...], msgspec.Meta(max_length=MAX_FAILED_SOURCES)] = ()
    """Sources that the sender has had to bypass. Whoever replaces the sender need not wait for them again."""


class StreamRequest(Message, tag=71, frozen=True):
    """Subscribes to the states of `vertex` from `first_round` on. The `nonce` changes with each restart."""

    vertex: int
    first_round: int
    nonce: bytes


class StallQuery(Message, tag=72, frozen=True):
    """Asks a source why a state is overdue."""

    vertex: int
    round_index: int


class StallReply(Message, tag=73, frozen=True):
    """Says that the source takes part, and sends the state as soon as it has the inputs."""

    vertex: int
    round_index: int


class FailureHint(Message, tag=74, frozen=True):
    """Says that the sender has found `vertex`, its neighbor in the roster, to be down or late."""

    vertex: int


MESSAGE_TYPES: tuple[type[Message], ...] = (MixingState, StreamRequest, StallQuery, StallReply, FailureHint)
