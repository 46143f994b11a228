"""Wire format of the mixing."""

from peermean.protocol.core.step import Message
from peermean.protocol.dealing.structures import Record

TOTALS_STAGE = -1


class StateKey(Record, frozen=True):
    """Names the state of the vertices of `block` after `round_count` rounds of a stage.

    The state after the last round is not sent. Its key names the bitmap of the groups that it selects for the
    next stage. Under `TOTALS_STAGE`, it names the final totals followed by the bitmap of all opened groups.
    """

    stage: int
    round_count: int
    block: int


class StateDigest(Message, tag=70, frozen=True):
    key: StateKey
    digest: bytes


class MixingState(Message, tag=71, frozen=True):
    key: StateKey
    payload: bytes


class StateRequest(Message, tag=72, frozen=True):
    key: StateKey
    needs_payload: bool


MESSAGE_TYPES: tuple[type[Message], ...] = (StateDigest, MixingState, StateRequest)
