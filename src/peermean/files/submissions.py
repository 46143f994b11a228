"""Reads a member's CSV, TSV or xlsx file into a submission.

Nothing is clipped, merged, skipped or rounded unless an option says so. Every error names the row, the lane
and the value, and all errors of a file are reported together. Arithmetic is exact; where an option permits
rounding, ties go to the even unit.
"""

from collections.abc import Callable
from decimal import Decimal
from fractions import Fraction

import numpy as np

from peermean.files.options import DEFAULT_OPTIONS, ReadOptions
from peermean.files.plain import read_plain_submission
from peermean.files.previews import SubmissionPreview, SubmittedLane
from peermean.files.records import ErrorList, Record, RecordReader, describe_rows
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission, validate_submission

_COST, _VOLUME = 0, 1  # Indexes into a record's values.

_SELECTORS: dict[str, Callable[[list[Record]], Record]] = {
    "first": lambda records: records[0],
    "last": lambda records: records[-1],
    "min": lambda records: min(records, key=lambda record: record[1][_COST]),
    "max": lambda records: max(records, key=lambda record: record[1][_COST]),
}


def read_submission(data: bytes, spec: SessionSpec, options: ReadOptions = DEFAULT_OPTIONS) -> Submission:
    """Raise InvalidInputError or LimitExceededError unless every row of `data` is acceptable."""
    if spec.needs_curves:
        from peermean.files.curves import read_curve_submission  # Loads the compiled kernels.

        return read_curve_submission(data, spec, options)
    return read_plain_submission(data, spec, options) or _SubmissionReader(spec, options).read_file(data)


def preview_submission(
    data: bytes, spec: SessionSpec, options: ReadOptions = DEFAULT_OPTIONS
) -> SubmissionPreview:
    """Read `data` as `read_submission` does, for a dry run."""
    if spec.needs_curves:
        return _preview_curves(data, spec, options)
    reader = _SubmissionReader(spec, options)
    submission = reader.read_file(data)
    return SubmissionPreview(
        row_count=reader.records.row_count,
        skipped_row_count=reader.records.skipped_row_count,
        merged_row_count=reader.merged_row_count,
        rounded_value_count=reader.rounded_value_count,
        lanes=describe_submission(spec, submission),
    )


def describe_submission(spec: SessionSpec, submission: Submission) -> list[SubmittedLane]:
    """List the served lanes in catalog order, with costs in the catalog's currency unit."""
    indexes = np.flatnonzero(submission.present)
    costs = (submission.costs[indexes] / spec.scale).tolist()
    volumes = [None] * len(costs) if submission.volumes is None else submission.volumes[indexes].tolist()
    return list(map(SubmittedLane, (spec.lane_names[index] for index in indexes), costs, volumes))


def _preview_curves(data: bytes, spec: SessionSpec, options: ReadOptions) -> SubmissionPreview:
    """A lane's `cost` in the preview is the price that minimizes its curve."""
    from peermean.files.curves import PRICE_COLUMN  # Loads the compiled kernels.

    lanes = describe_submission(spec, read_submission(data, spec, options))
    reader = RecordReader(spec, options, [options.cost_column, PRICE_COLUMN], ErrorList())
    reader.read_records(data)
    return SubmissionPreview(reader.row_count, reader.skipped_row_count, 0, 0, lanes)


class _LaneError(Exception):
    """A lane's records cannot be submitted. `records` are those to name in the message."""

    def __init__(self, records: list[Record], message: str) -> None:
        super().__init__(message)
        self.records = records


class _SubmissionReader:
    def __init__(self, spec: SessionSpec, options: ReadOptions) -> None:
        self._spec = spec
        self._options = options
        self._scale = spec.scale
        self._needs_volumes = spec.needs_volumes
        self._errors = ErrorList()
        columns = [options.cost_column]
        if spec.needs_volumes or options.duplicates == "weighted-mean":
            columns.append(options.volume_column)
        self.records = RecordReader(spec, options, columns, self._errors)
        self.merged_row_count = 0
        self.rounded_value_count = 0

    def read_file(self, data: bytes) -> Submission:
        spec = self._spec
        present = np.zeros(spec.lane_count, np.bool_)
        costs, volumes = np.zeros((2, spec.lane_count), np.int64)
        for index, records in self.records.read_records(data).items():
            try:
                costs[index], volumes[index] = self._read_lane(index, records)
                present[index] = True
            except _LaneError as error:
                self._errors.add_error(
                    f"{describe_rows(error.records)}, lane {spec.lane_names[index]!r}: {error}"
                )
        self._errors.raise_errors()
        submission = Submission(present, costs, volumes if self._needs_volumes else None)
        validate_submission(spec, submission)
        return submission

    def _read_lane(self, index: int, records: list[Record]) -> tuple[int, int]:
        """Return the lane's cost in fixed-point units, and its volume."""
        if len(records) > 1:
            records = self._apply_duplicate_rule(records)
        cost = records[0][1][_COST] if len(records) == 1 else self._average_costs(records)
        units = self._convert_to_integer(records, self._options.cost_column, cost, self._spec.decimals)
        if not self._spec.minimums.item(index) <= units <= self._spec.maximums.item(index):
            lane, decimals = self._spec.lanes[index], self._spec.decimals
            raise _LaneError(
                records,
                f"{self._options.cost_column} {cost:f} is outside the range "
                f"{lane.min:.{decimals}f} to {lane.max:.{decimals}f}",
            )
        return units, self._sum_volumes(records) if self._needs_volumes else 0

    def _apply_duplicate_rule(self, records: list[Record]) -> list[Record]:
        """Return the records that determine the lane's cost."""
        rule = self._options.duplicates
        if rule == "error":
            costs = ", ".join(f"{values[_COST]:f}" for _, values in records[:5])
            raise _LaneError(
                records,
                f"duplicate lane, with {self._options.cost_column} {costs}; keep one row, or set duplicates "
                "to mean, weighted-mean, min, max, first or last",
            )
        for record in records:
            if any(volume < 0 for volume in record[1][_VOLUME:]):
                raise _LaneError(
                    [record], f"{self._options.volume_column} {record[1][_VOLUME]:f} is negative"
                )
        self.merged_row_count += len(records) - 1
        return [_SELECTORS[rule](records)] if rule in _SELECTORS else records

    def _average_costs(self, records: list[Record]) -> Decimal:
        """Return the mean or weighted mean, rounded to the session's decimals."""
        is_weighted = self._options.duplicates == "weighted-mean"
        weights = [Fraction(values[_VOLUME] if is_weighted else 1) for _, values in records]
        if not any(weights):
            raise _LaneError(records, f"{self._options.volume_column} is 0 on every row")
        total = sum(
            Fraction(values[_COST]) * weight for (_, values), weight in zip(records, weights, strict=True)
        )
        units = Fraction(total * self._scale, sum(weights))
        self.rounded_value_count += units.denominator != 1
        return Decimal(f"{round(units)}e-{self._spec.decimals}")

    def _sum_volumes(self, records: list[Record]) -> int:
        column = self._options.volume_column
        total = sum((values[_VOLUME] for _, values in records), Decimal(0))
        volume = self._convert_to_integer(records, column, total, decimals=0)
        if not 1 <= volume <= (self._spec.max_volume or 1):
            raise _LaneError(
                records, f"{column} {total:f} is outside the range 1 to {self._spec.max_volume} (max_volume)"
            )
        return volume

    def _convert_to_integer(self, records: list[Record], column: str, value: Decimal, decimals: int) -> int:
        """Return `value` in units of 10^-decimals."""
        numerator, denominator = value.as_integer_ratio()
        numerator *= int(10**decimals)
        if numerator % denominator == 0:
            return numerator // denominator
        if self._options.rounding == "error":
            raise _LaneError(
                records,
                f"{column} {value:f} has more than {decimals} decimals; round it, or set rounding to nearest",
            )
        self.rounded_value_count += 1
        return round(Fraction(numerator, denominator))
