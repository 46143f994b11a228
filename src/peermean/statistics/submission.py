"""One member's private input to a session, as arrays in catalog order."""

from dataclasses import dataclass
from typing import Annotated, Self

import msgspec
import numpy as np

from peermean.errors import InvalidInputError
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec

# More than any valid session has; it bounds what a malformed encoding can allocate.
_MAX_VALUE_COUNT = 1_000_000
_Count = Annotated[int, msgspec.Meta(ge=0, le=_MAX_VALUE_COUNT)]


class _EncodedSubmission(msgspec.Struct, array_like=True):
    """The arrays of a Submission, restricted to the lanes that are present."""

    lane_count: _Count
    present: bytes
    costs: bytes
    volumes: bytes | None
    slopes: bytes | None
    grid_size: _Count


@dataclass(frozen=True, eq=False)
class Submission:
    """Values on lanes that are not `present` are ignored.

    `costs` are in units of 10^-decimals. `slopes` has one row per lane with the slope of the member's
    cost curve at each grid price, and `costs` then holds the price that minimizes each curve.
    """

    present: BooleanArray
    costs: IntegerArray
    volumes: IntegerArray | None = None
    slopes: FloatArray | None = None

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Submission) and self.to_bytes() == other.to_bytes()

    def __repr__(self) -> str:
        """Omit the private values, so that they cannot reach a log."""
        return f"Submission(lane_count={len(self.present)})"

    def to_bytes(self) -> bytes:
        encoded = _EncodedSubmission(
            lane_count=len(self.present),
            present=np.packbits(self.present).tobytes(),
            costs=self.costs[self.present].astype("<i8").tobytes(),
            volumes=None if self.volumes is None else self.volumes[self.present].astype("<i8").tobytes(),
            slopes=None if self.slopes is None else self.slopes[self.present].astype("<f8").tobytes(),
            grid_size=0 if self.slopes is None else self.slopes.shape[1],
        )
        return msgspec.msgpack.encode(encoded)

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        """Invert `to_bytes`, with zeros on absent lanes. Raise ValueError if `data` is malformed."""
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
        )


def create_extreme_submission(spec: SessionSpec) -> Submission:
    """Return the valid submission that raises every statistic of every lane the most."""
    slopes = None
    if spec.objective is not None and spec.objective.max_slope is not None:
        slopes = np.full((spec.lane_count, spec.objective.grid_size), -float(spec.objective.max_slope))
    volumes = np.full(spec.lane_count, spec.max_volume or 1)
    return Submission(np.ones(spec.lane_count, bool), spec.maximums, volumes, slopes)


def validate_submission(spec: SessionSpec, submission: Submission) -> None:
    """Raise InvalidInputError, naming the lane and value, unless `submission` can be proved in range."""
    _check_array("present", submission.present, (spec.lane_count,), np.bool_)
    _check_array("costs", submission.costs, (spec.lane_count,), np.integer)
    is_outside = (submission.costs < spec.minimums) | (submission.costs > spec.maximums)
    for index in np.flatnonzero(submission.present & is_outside)[:1]:
        lane = spec.lanes[index]
        raise InvalidInputError(
            f"lane {lane.lane!r}: cost {submission.costs[index] / spec.scale:.{spec.decimals}f} is outside "
            f"the range {lane.min:.{spec.decimals}f} to {lane.max:.{spec.decimals}f}"
        )
    if spec.needs_volumes and submission.present.any():
        _check_volumes(spec, submission)
    if spec.objective is not None and spec.objective.max_slope is not None and submission.present.any():
        _check_slopes(spec, submission, spec.objective.grid_size, spec.objective.max_slope)


def _check_array(name: str, array: np.ndarray, shape: tuple[int, ...], dtype: type) -> None:
    if array.shape != shape or not np.issubdtype(array.dtype, dtype):
        raise InvalidInputError(
            f"{name} must be a {dtype.__name__} array of shape {shape}, not {array.dtype} {array.shape}"
        )


def _check_volumes(spec: SessionSpec, submission: Submission) -> None:
    volumes = submission.volumes
    if volumes is None:
        raise InvalidInputError("this session weights costs by volume, so the input needs a volume column")
    _check_array("volumes", volumes, (spec.lane_count,), np.integer)
    for index in np.flatnonzero(submission.present & ((volumes < 1) | (volumes > (spec.max_volume or 1))))[
        :1
    ]:
        raise InvalidInputError(
            f"lane {spec.lanes[index].lane!r}: volume {volumes[index]} is outside "
            f"the range 1 to {spec.max_volume} (max_volume)"
        )


def _check_slopes(spec: SessionSpec, submission: Submission, grid_size: int, max_slope: float) -> None:
    slopes = submission.slopes
    if slopes is None:
        raise InvalidInputError(
            "this session minimizes curves, so the input needs lane, price and cost points"
        )
    _check_array("slopes", slopes, (spec.lane_count, grid_size), np.floating)
    steepest = np.abs(slopes).max(axis=1)
    for index in np.flatnonzero(submission.present & ~(steepest <= max_slope))[:1]:
        raise InvalidInputError(
            f"lane {spec.lanes[index].lane!r}: the curve's slope reaches {steepest[index]:g}, "
            f"beyond max_slope {max_slope:g}"
        )
    for index in np.flatnonzero(submission.present & (slopes[:, 1:] < slopes[:, :-1]).any(axis=1))[:1]:
        raise InvalidInputError(f"lane {spec.lanes[index].lane!r}: the curve is not convex")
