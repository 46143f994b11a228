"""One member's private input to a session, as arrays in catalog order."""

from dataclasses import dataclass
from typing import Annotated, Self

import msgspec
import numpy as np

from peermean.frozen.statistics.contribution import Limit, LimitedField
from peermean.frozen.statistics.grids import RELATIVE_GRID_SIZES
from peermean.frozen.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec

# At least `MAX_LANE_COUNT` times the largest table; it bounds what a malformed encoding can allocate.
_MAX_VALUE_COUNT = 50_000 * RELATIVE_GRID_SIZES.stop
_Count = Annotated[int, msgspec.Meta(ge=0, le=_MAX_VALUE_COUNT)]


class _EncodedSubmission(msgspec.Struct, array_like=True):
    """The arrays of a Submission, restricted to the lanes that are present."""

    lane_count: _Count
    present: bytes
    costs: bytes
    volumes: bytes | None
    slopes: bytes | None
    grid_size: _Count
    remainders: bytes | None = None


@dataclass(frozen=True, eq=False)
class Submission:
    """Values on lanes that are not `present` are ignored.

    `costs` are in units of 10^-decimals. `slopes` has one row per lane with the slope of the member's
    cost curve at each grid price, and `costs` then holds the price that minimizes each curve.
    `remainders` are the fractions of a unit that rounding took from `costs`. A protected session adds
    them before its noise, which two roundings of a cost with the organizer's `decimals` would reveal.
    """

    present: BooleanArray
    costs: IntegerArray
    volumes: IntegerArray | None = None
    slopes: FloatArray | None = None
    remainders: FloatArray | None = None

    @property
    def unrounded_costs(self) -> FloatArray:
        costs = self.costs.astype(np.float64)
        return costs if self.remainders is None else costs + self.remainders

    def __repr__(self) -> str:
        """Omit the private values, so that they cannot reach a log."""
        return f"Submission(lane_count={len(self.present)})"

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        """Decode a stored submission, with zeros on absent lanes. Raise ValueError if `data` is malformed."""
        try:
            encoded = msgspec.msgpack.decode(data, type=_EncodedSubmission)
        except msgspec.DecodeError as error:
            raise ValueError(f"malformed submission: {error}") from error
        if len(encoded.present) != (encoded.lane_count + 7) // 8:
            raise ValueError(f"malformed submission: presence bits for {encoded.lane_count} lanes expected")
        if encoded.lane_count * max(encoded.grid_size, 1) > _MAX_VALUE_COUNT:
            raise ValueError(f"malformed submission: more than {_MAX_VALUE_COUNT} values")
        present = np.unpackbits(np.frombuffer(encoded.present, np.uint8))[: encoded.lane_count].astype(bool)

        def expand_column(column: bytes, dtype: str, *row_shape: int) -> np.ndarray:
            values = np.zeros((len(present), *row_shape), dtype)
            values[present] = np.frombuffer(column, dtype).reshape(int(present.sum()), *row_shape)
            return values

        return cls(
            present,
            expand_column(encoded.costs, "<i8"),
            None if encoded.volumes is None else expand_column(encoded.volumes, "<i8"),
            None if encoded.slopes is None else expand_column(encoded.slopes, "<f8", encoded.grid_size),
            None if encoded.remainders is None else expand_column(encoded.remainders, "<f8"),
        )


def limit_submission(spec: SessionSpec, submission: Submission) -> Submission:
    """Return `submission` with every value within its range, `max_volume` or `max_slope`."""
    volumes, slopes = submission.volumes, submission.slopes
    if volumes is not None and spec.needs_volumes:
        volumes = np.minimum(volumes, spec.max_volume or 1)
    if slopes is not None and spec.objective is not None and spec.objective.max_slope is not None:
        slopes = np.clip(slopes, -spec.objective.max_slope, spec.objective.max_slope)
    costs = np.clip(submission.costs, spec.minimums, spec.maximums)
    return Submission(submission.present, costs, volumes, slopes)


def list_limits(spec: SessionSpec, submission: Submission) -> list[Limit]:
    """Return the values that `limit_submission` changes."""
    return list_changes(spec, submission, limit_submission(spec, submission))


def list_changes(spec: SessionSpec, submission: Submission, limited: Submission) -> list[Limit]:
    """Return the values that differ in `limited`. A curve is listed with its steepest slope."""
    limits: list[Limit] = []

    def add_limits(
        field: LimitedField, values: np.ndarray, limited_values: np.ndarray, scale: int = 1
    ) -> None:
        for index in np.flatnonzero(submission.present & (values != limited_values)).tolist():
            lane = spec.lane_names[index]
            limits.append(Limit(lane, field, values.item(index) / scale, limited_values.item(index) / scale))

    add_limits("cost", submission.costs, limited.costs, spec.scale)
    if spec.needs_volumes and submission.volumes is not None and limited.volumes is not None:
        add_limits("volume", submission.volumes, limited.volumes)
    if spec.needs_curves and submission.slopes is not None and limited.slopes is not None:
        add_limits("slope", np.abs(submission.slopes).max(axis=1), np.abs(limited.slopes).max(axis=1))
    return limits
