"""Reduces each lane's records to one cost and volume. Arithmetic is exact."""

from collections.abc import Callable, Mapping
from decimal import MAX_PREC, ROUND_HALF_EVEN, ROUND_HALF_UP, Context, Decimal, localcontext
from fractions import Fraction

import numpy as np

from peermean.files.costs.findings import Findings
from peermean.files.costs.loads import PARTIAL_COST_HINT
from peermean.files.costs.outliers import OUTLIER_RATIO, find_outliers
from peermean.files.options import ReadOptions
from peermean.files.previews import Outlier
from peermean.files.readers.cells import Record, describe_rows
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import MAX_SUBMITTED_VOLUME, Submission

_EXACT = Context(prec=MAX_PREC)
_SPREADSHEET_PRECISION = Context(prec=15)
_REMAINDER_DECIMALS = 4  # Drops a spreadsheet's binary rounding errors.
_SELECTORS: dict[str, Callable[[list[Record]], Record]] = {
    "first": lambda records: records[0],
    "last": lambda records: records[-1],
    "min": lambda records: min(records, key=lambda record: record.cost),
    "max": lambda records: max(records, key=lambda record: record.cost),
}


class _LaneError(Exception):
    """A lane's records cannot be submitted. `records` are those to name in the message."""

    def __init__(self, records: list[Record], message: str) -> None:
        super().__init__(message)
        self.records = records


class _ZeroVolumeError(Exception):
    """The volume of a lane's selected records is 0 after rounding."""


class LaneAggregator:
    def __init__(
        self,
        spec: SessionSpec,
        options: ReadOptions,
        findings: Findings,
        limits: SessionSpec,
    ) -> None:
        """The ranges of `spec` interpret the rows. Only a value beyond `limits` is out of range."""
        self._spec = spec
        self._limits = limits
        self._options = options
        self._findings = findings
        self._cost_name = options.cost_name
        self._counts_rows = options.volume_source == "rows"
        self._rule = "mean" if self._counts_rows and options.duplicates == "error" else options.duplicates
        self._needs_volumes = spec.needs_volumes
        self._skips_zero_volumes = spec.needs_volumes and limits is not spec

    def build_submission(self, lane_records: Mapping[int, list[Record]]) -> Submission:
        """Lanes with an error are added to the findings and left out."""
        spec = self._spec
        present = np.zeros(spec.lane_count, np.bool_)
        costs, volumes = np.zeros((2, spec.lane_count), np.int64)
        remainders = np.zeros(spec.lane_count)
        for index, records in lane_records.items():
            if self._skips_zero_volumes and not any(record.quantity for record in records):
                self._skip_lane(index, records)
                continue
            try:
                costs[index], remainders[index], volumes[index] = self._read_lane(index, records)
                present[index] = True
            except _ZeroVolumeError:
                self._skip_lane(index, records)
            except _LaneError as error:
                self._findings.reject_records(error.records, spec.lane_names[index], str(error))
        remainders = remainders.round(_REMAINDER_DECIMALS)
        return Submission(
            present,
            costs,
            volumes if self._needs_volumes else None,
            remainders=remainders if spec.mode == "protected" and remainders.any() else None,
        )

    def _skip_lane(self, index: int, records: list[Record]) -> None:
        for record in records:
            self._findings.skip_record(record, self._spec.lane_names[index], "a volume of 0")

    def _read_lane(self, index: int, records: list[Record]) -> tuple[int, float, int]:
        """Return the lane's cost in fixed-point units, the remainder of that rounding, and its volume."""
        selected = records
        if len(records) > 1:
            self._check_duplicates(records)
            self._check_credits(index, records)
            selected = records = self._apply_outlier_rule(index, records)
            self._check_partial_costs(index, records)
            self._findings.counts["merged_row_count"] += len(records) - 1
            if self._rule in _SELECTORS:
                selected = [_SELECTORS[self._rule](records)]
        cost, remainder = (selected[0].cost, 0.0) if len(selected) == 1 else self._average_costs(selected)
        units = self._convert_to_integer(
            selected, self._cost_name, cost, self._spec.decimals, selected[0].cost_decimals
        )
        self._check_range(index, selected, cost, units)
        self._check_credits(index, selected)
        remainder += float(cost.scaleb(self._spec.decimals, _EXACT) - units)
        volume = self._sum_volumes(records if self._counts_rows else selected) if self._needs_volumes else 0
        return units, remainder, volume

    def _check_range(self, index: int, records: list[Record], cost: Decimal, units: int) -> None:
        if not self._limits.minimums.item(index) <= units <= self._limits.maximums.item(index):
            lane, decimals = self._spec.lanes[index], self._spec.decimals
            raise _LaneError(
                records,
                f"{self._cost_name} {cost:f} is outside the range "
                f"{lane.min:.{decimals}f} to {lane.max:.{decimals}f}",
            )

    def _check_duplicates(self, records: list[Record]) -> None:
        if self._rule == "error":
            costs = ", ".join(f"{record.cost:f}" for record in records[:5])
            raise _LaneError(
                records,
                f"duplicate lane, with {self._cost_name} {costs}; keep one row, or set duplicates "
                "to mean, weighted-mean, min, max, first or last",
            )
        for record in records:
            if record.quantity < 0:
                raise _LaneError([record], f"{self._options.volume_column} {record.quantity:f} is negative")

    def _check_credits(self, index: int, records: list[Record]) -> None:
        credits = [record for record in records if record.cost < 0]
        if credits and self._spec.lanes[index].min >= 0 and self._options.outliers != "keep":
            problem = f"{self._cost_name} {credits[0].cost:f} is negative, as in a credit note"
            raise _LaneError(credits, f"{problem}; {PARTIAL_COST_HINT}")

    def _check_partial_costs(self, index: int, records: list[Record]) -> None:
        """Reject a row that cannot be the cost of a load, although the lane's mean may be in its range."""
        if self._options.outliers == "keep" or self._rule in _SELECTORS:
            return
        lowest, highest = _SELECTORS["min"](records), _SELECTORS["max"](records)
        if lowest.cost == 0 < highest.cost and lowest.quantity and self._spec.lanes[index].min >= 0:
            problem = (
                f"may be a cancelled or unbilled load, since {describe_rows([highest])} has {highest.cost:f}"
            )
            entry = f"{self._options.cost_columns[0]}:{lowest.cost:f}=skip"
            hint = f"set value_meaning as in {entry!r}, {PARTIAL_COST_HINT}"
            raise _LaneError([lowest], f"{self._cost_name} 0 {problem}; {hint}")
        if float(lowest.cost) < self._spec.lanes[index].min and lowest.cost * OUTLIER_RATIO < highest.cost:
            problem = f"is below the lane's range, and {describe_rows([highest])} has {highest.cost:f}"
            raise _LaneError([lowest], f"{self._cost_name} {lowest.cost:f} {problem}; {PARTIAL_COST_HINT}")

    def _apply_outlier_rule(self, index: int, records: list[Record]) -> list[Record]:
        """Report the lane's outliers, and return the records that count."""
        median, indexes, typo_indexes = find_outliers([record.cost for record in records])
        rule, lane = self._options.outliers, self._spec.lane_names[index]
        typos = [records[index] for index in typo_indexes] if rule == "error" else []
        if typos and (self._rule not in _SELECTORS or _SELECTORS[self._rule](records) in typos):
            raise _LaneError(
                typos,
                f"{self._cost_name} {typos[0].cost:f} is an outlier: the median of the lane's "
                f"{len(records)} rows is {median:f}; correct it, or set outliers to skip or keep",
            )
        # Of two rows, either may be the wrong one.
        skipped_indexes = set(indexes if rule == "skip" and len(records) > 2 else ())
        for record_index in indexes:
            record, is_skipped = records[record_index], record_index in skipped_indexes
            self._findings.add_outlier(
                Outlier(
                    record.row_number, lane, float(record.cost), float(median), not is_skipped, record.sheet
                )
            )
            if is_skipped:
                self._findings.skip_record(record, lane, "an outlier")
        return [record for index, record in enumerate(records) if index not in skipped_indexes]

    def _average_costs(self, records: list[Record]) -> tuple[Decimal, float]:
        """Return the mean or weighted mean, rounded to the session's decimals, and the remainder in units."""
        is_weighted = self._rule == "weighted-mean"
        with localcontext(_EXACT):
            total = sum(record.cost * record.quantity if is_weighted else record.cost for record in records)
            weight = sum(record.quantity for record in records) if is_weighted else len(records)
        if not weight:
            raise _LaneError(records, f"{self._options.volume_column} is 0 on every row")
        units = Fraction(total) * self._spec.scale / Fraction(weight)
        self._findings.counts["rounded_value_count"] += units.denominator != 1
        return Decimal(f"{round(units)}e-{self._spec.decimals}"), float(units - round(units))

    def _sum_volumes(self, records: list[Record]) -> int:
        column = "the row count" if self._counts_rows else self._options.volume_column
        total = sum((record.quantity for record in records), Decimal(0))
        volume = self._convert_to_integer(records, column, total, 0, records[0].quantity_decimals)
        if volume == 0 and self._skips_zero_volumes:
            raise _ZeroVolumeError
        # A protected session limits the volume instead.
        max_volume = (self._limits.max_volume or 1) if self._spec.mode == "exact" else MAX_SUBMITTED_VOLUME
        if not 1 <= volume <= max_volume:
            raise _LaneError(
                records, f"{column} {total:f} is outside the range 1 to {self._spec.max_volume} (max_volume)"
            )
        return volume

    def _convert_to_integer(
        self,
        records: list[Record],
        column: str,
        value: Decimal,
        decimals: int,
        displayed_decimals: int | None,
    ) -> int:
        """Return `value` in units of 10^-decimals. Digits that the owner never saw are rounded off."""
        units = value.scaleb(decimals, _EXACT)
        if units == (integer := int(units)):
            return integer
        is_hidden = displayed_decimals is not None and displayed_decimals <= decimals
        nearest = units.to_integral_value(ROUND_HALF_UP if is_hidden else ROUND_HALF_EVEN)
        is_binary_error = _SPREADSHEET_PRECISION.plus(units) == nearest
        if self._options.rounding == "error" and not is_hidden and not is_binary_error:
            raise _LaneError(
                records,
                f"{column} {value:f} has more than {decimals} decimals; round it, or set rounding to nearest",
            )
        self._findings.counts["rounded_value_count"] += 1
        return int(nearest)
