"""The loads of a file by date, from which `rolling_exports` combines successive exports."""

from collections.abc import Mapping
from datetime import date
from decimal import Decimal

import msgspec

from peermean.files.readers.cells import Record

MAX_COMBINED_LOAD_COUNT = 100_000
"""A node stores about 30 bytes per load for each open session."""


class Load(msgspec.Struct, array_like=True, gc=False):
    """The fields of a `Record` that decide its lane's cost and volume."""

    lane_index: int
    row_number: int
    load_id: str
    cost: Decimal
    cost_decimals: int | None
    quantity: Decimal


class DayLoads(msgspec.Struct, array_like=True):
    """`row_count` includes the skipped rows of that date. If `is_carried`, a later export lacks them."""

    row_count: int
    loads: list[Load]
    is_carried: bool = False


class DailyLoads(msgspec.Struct):
    """`days` has the selected dates, and `last_date` is the whole file's. A node stores it."""

    days: dict[date, DayLoads]
    last_date: date

    def to_bytes(self) -> bytes:
        """Return no bytes above MAX_COMBINED_LOAD_COUNT."""
        load_count = sum(len(day.loads) for day in self.days.values())
        return msgspec.msgpack.encode(self) if load_count <= MAX_COMBINED_LOAD_COUNT else b""


def encode_daily_loads(lanes: Mapping[int, list[Record]], date_counts: Mapping[date, int]) -> bytes:
    """Return no bytes for a file without dates or above MAX_COMBINED_LOAD_COUNT."""
    if not date_counts or sum(map(len, lanes.values())) > MAX_COMBINED_LOAD_COUNT:
        return b""
    days = {day: DayLoads(row_count, []) for day, row_count in date_counts.items()}
    for index, records in lanes.items():
        for item in records:
            if item.day is None:
                return b""
            load = Load(index, item.row_number, item.load_id, item.cost, item.cost_decimals, item.quantity)
            days[item.day].loads.append(load)
    return DailyLoads({day: item for day, item in days.items() if item.loads}, max(date_counts)).to_bytes()
