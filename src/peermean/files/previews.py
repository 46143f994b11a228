"""A submission as its owner sees it. Clients import this module, so it does not load numpy."""

from typing import Any

import msgspec

from peermean.statistics.contribution import Limit
from peermean.statistics.repeats.exposure_report import Exposure

MAX_LISTED_ROWS = 100


class SubmittedLane(msgspec.Struct, frozen=True, omit_defaults=True):
    lane: str
    cost: float
    volume: int | None = None


class SkippedRow(msgspec.Struct, frozen=True, omit_defaults=True):
    """`text` is the start of the row's content. `sheet` is set if several worksheets were read."""

    row: int
    text: str
    reason: str
    sheet: str | None = None


class Outlier(msgspec.Struct, frozen=True, omit_defaults=True):
    """A row whose `cost` is far from the `median` of the member's own rows on `lane`."""

    row: int
    lane: str
    cost: float
    median: float
    is_counted: bool
    sheet: str | None = None


class ReadReport(msgspec.Struct, frozen=True, kw_only=True):
    """What became of a file's rows. Each list holds at most 100 of the rows that its count covers.

    `row_count` excludes the `filtered_row_count` rows outside the filters and the date range. It includes the
    `empty_row_count` rows with an empty cost. `saved_options` are the options that came from the topic's last
    submission. `limits` lists every value that counts as another than the one submitted. It cannot
    cover the bands of `lane_count_without_band` lanes, which have no history or no caps in the topic.
    `pass_count` is set only for a profit session. Each pass takes one session of the exposure budget.
    """

    row_count: int = 0
    filtered_row_count: int = 0
    empty_row_count: int = 0
    skipped_row_count: int = 0
    merged_row_count: int = 0
    rounded_value_count: int = 0
    outlier_count: int = 0
    skipped_rows: list[SkippedRow] = []
    outliers: list[Outlier] = []
    saved_options: dict[str, Any] = {}
    limits: list[Limit] = []
    lane_count_without_band: int = 0
    pass_count: int | msgspec.UnsetType = msgspec.UNSET


class SubmissionPreview(ReadReport, frozen=True, kw_only=True):
    """What a file would submit."""

    lanes: list[SubmittedLane]
    exposure: Exposure | None = None
