"""A submission as its owner sees it. Clients import this module, so it does not load numpy."""

import msgspec


class SubmittedLane(msgspec.Struct, frozen=True, omit_defaults=True):
    lane: str
    cost: float
    volume: int | None = None


class SubmissionPreview(msgspec.Struct, frozen=True):
    """What a file would submit, and what the options did to its rows."""

    row_count: int
    skipped_row_count: int
    merged_row_count: int
    rounded_value_count: int
    lanes: list[SubmittedLane]
