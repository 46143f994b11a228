"""What a quorum certifies about a session.

These structures are part of the outcome format. They name no manifest or sharing, so those can change
without a new format version.
"""

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.frozen import IMPLICIT_FORMAT_VERSION

NO_INPUT_REASON = "no input"


class SessionOpening(msgspec.Struct, array_like=True, frozen=True):
    """The opened sum of a session. `counted` and `opened_groups` are bitmaps."""

    instance_id: bytes
    counted: bytes
    exclusions: tuple[tuple[int, str], ...]
    """The other members with their reasons. From format 5 on, it omits those with `NO_INPUT_REASON`."""
    total: bytes
    opened_groups: bytes
    prices: bytes
    session_index: int
    """It is 0 from format 5 on. Earlier formats opened the sessions of a batch as one vector."""

    @property
    def input_count(self) -> int:
        return int.from_bytes(self.counted).bit_count()


class SessionProgress(msgspec.Struct, array_like=True, frozen=True):
    """Everything besides the specification that determines a session's vector and its result."""

    session_id: bytes
    history_id: bytes
    """The earlier session that `history` summarizes. Both are empty if there is none."""
    history: bytes
    history_generation: int
    opening: SessionOpening | None = None
    refusal: str | None = None
    format_version: int = IMPLICIT_FORMAT_VERSION
    """Selects the layout and the formulas."""
    concurrent_history_ids: tuple[bytes, ...] = ()
    """The further sessions whose summaries are merged into `history`."""

    @property
    def is_final(self) -> bool:
        return self.opening is not None or self.refusal is not None

    def compute_digest(self) -> bytes:
        fields = (*msgspec.structs.astuple(self)[:-2], *self.concurrent_history_ids)
        return compute_digest(f"session progress {self.format_version}", fields)
