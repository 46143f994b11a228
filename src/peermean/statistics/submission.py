"""One member's private input to a session, as arrays in catalog order."""

import sys
from dataclasses import dataclass
from typing import Annotated, Self

import msgspec
import numpy as np

from peermean.errors import InvalidInputError
from peermean.statistics.contribution import Limit, LimitedField
from peermean.statistics.grids import RELATIVE_GRID_SIZES
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec

MAX_SUBMITTED_VOLUME = 10**18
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
    fleet: bytes | None = None


@dataclass(frozen=True, eq=False)
class Submission:
    """Values on lanes that are not `present` are ignored.

    `costs` are in units of 10^-decimals. `slopes` has one row per lane with the slope of the member's
    cost curve at each grid price, and `costs` then holds the price that minimizes each curve.
    `remainders` are the fractions of a unit that rounding took from `costs`. A protected session adds
    them before its noise, which two roundings of a cost with the organizer's `decimals` would reveal.
    `fleet` is the encoded `Fleet` from which an input to a profit session derives.
    """

    present: BooleanArray
    costs: IntegerArray
    volumes: IntegerArray | None = None
    slopes: FloatArray | None = None
    remainders: FloatArray | None = None
    fleet: bytes | None = None

    @property
    def unrounded_costs(self) -> FloatArray:
        costs = self.costs.astype(np.float64)
        return costs if self.remainders is None else costs + self.remainders

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Submission) and self.to_bytes() == other.to_bytes()

    def __repr__(self) -> str:
        """Omit the private values, so that they cannot reach a log."""
        return f"Submission(lane_count={len(self.present)})"

    def to_bytes(self) -> bytes:
        """Raise InvalidInputError if an array has the wrong shape, or a value that encoding would change."""
        present = self.present
        if type(present) is not np.ndarray or present.dtype != np.bool_ or present.ndim != 1:
            raise InvalidInputError("present must be a one-dimensional numpy array with dtype bool")
        remainders = self.remainders
        encoded = _EncodedSubmission(
            lane_count=len(present),
            present=np.packbits(present).tobytes(),
            costs=_encode_array("costs", self.costs, present, "<i8"),
            volumes=None if self.volumes is None else _encode_array("volumes", self.volumes, present, "<i8"),
            slopes=None if self.slopes is None else _encode_array("slopes", self.slopes, present, "<f8", 2),
            grid_size=0 if self.slopes is None else self.slopes.shape[1],
            remainders=None
            if remainders is None
            else _encode_array("remainders", remainders, present, "<f8"),
            fleet=self.fleet,
        )
        # Without the last fields, the bytes equal those that earlier releases stored.
        stop = None if self.fleet is not None else -1 if remainders is not None else -2
        return msgspec.msgpack.encode(msgspec.structs.astuple(encoded)[:stop])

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
            None if encoded.remainders is None else expand_column(encoded.remainders, "<f8"),
            encoded.fleet,
        )


def _encode_array(
    name: str, array: np.ndarray, present: BooleanArray, dtype: str, dimension_count: int = 1
) -> bytes:
    is_numeric = type(array) is np.ndarray and array.dtype.kind in "iuf"
    if not is_numeric or array.ndim != dimension_count or len(array) != len(present):
        raise InvalidInputError(
            f"{name} must be a {dimension_count}-dimensional numpy array of numbers for {len(present)} lanes"
        )
    values = array[present]
    with np.errstate(invalid="ignore"):
        converted = values.astype(dtype)
    if converted.dtype.kind == "i":
        for index in np.flatnonzero(present)[converted != values][:1]:
            raise InvalidInputError(
                f"{name}[{index}] is {array.item(index)!r}, which is not a 64-bit integer; round it first"
            )
    return converted.tobytes()


def create_empty_submission(spec: SessionSpec) -> Submission:
    return Submission(np.zeros(spec.lane_count, np.bool_), np.zeros(spec.lane_count, np.int64))


def create_extreme_submission(spec: SessionSpec) -> Submission:
    """Return the valid submission that raises every statistic of every lane the most."""
    slopes = None
    if spec.objective is not None and spec.objective.max_slope is not None:
        slopes = np.full((spec.lane_count, spec.objective.grid_size), -float(spec.objective.max_slope))
    volumes = np.full(spec.lane_count, spec.max_volume or 1)
    return Submission(np.ones(spec.lane_count, bool), spec.maximums, volumes, slopes)


def validate_submission(spec: SessionSpec, submission: Submission) -> None:
    """Raise InvalidInputError, naming the lane and value, if `submission` is malformed or out of range.

    A protected session limits a volume above `max_volume`, a curve's minimizer and a fleet's preferred
    price, so those are no errors.
    """
    validate_structure(spec, submission)
    for limit in list_limits(spec, submission):
        lane = spec.lanes[spec.lane_indexes[limit.lane]]
        if limit.field == "cost" and not (
            spec.needs_fleet or (spec.needs_curves and spec.mode == "protected")
        ):
            raise InvalidInputError(
                f"lane {lane.lane!r}: cost {limit.submitted:.{spec.decimals}f} is outside "
                f"the range {lane.min:.{spec.decimals}f} to {lane.max:.{spec.decimals}f}"
            )
        if limit.field == "slope":
            raise InvalidInputError(
                f"lane {lane.lane!r}: the curve's slope reaches {limit.submitted:g}, "
                f"beyond max_slope {limit.limited:g}"
            )
        if spec.mode == "exact":
            raise _create_volume_error(spec, lane.lane, int(limit.submitted))


def validate_structure(spec: SessionSpec, submission: Submission) -> None:
    """Raise InvalidInputError unless the result of `limit_submission` can be proved in range."""
    _check_array("present", submission.present, (spec.lane_count,), np.bool_)
    _check_array("costs", submission.costs, (spec.lane_count,), np.integer)
    if (remainders := submission.remainders) is not None:
        _check_array("remainders", remainders, (spec.lane_count,), np.floating)
        if not (np.abs(remainders[submission.present]) <= 0.5).all():
            raise InvalidInputError("remainders must be from -0.5 to 0.5")
    if spec.needs_fleet and submission.present.any() and submission.fleet is None:
        raise InvalidInputError("this session maximizes profit, so the input must derive from a Fleet")
    if spec.needs_volumes and submission.present.any():
        _check_volumes(spec, submission)
    if spec.objective is not None and spec.needs_curves and submission.present.any():
        _check_slopes(spec, submission, spec.objective.grid_size)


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


def remove_limits(spec: SessionSpec) -> SessionSpec:
    """Return a specification for validation, under which no value is out of range."""
    spec = msgspec.structs.replace(spec, max_volume=MAX_SUBMITTED_VOLUME if spec.needs_volumes else None)
    if spec.objective is not None and spec.needs_curves:
        # The ranges define the grid, and never reject a curve.
        objective = msgspec.structs.replace(spec.objective, max_slope=sys.float_info.max)
        return msgspec.structs.replace(spec, objective=objective)
    return replace_ranges(spec, np.repeat([[-np.inf], [np.inf]], spec.lane_count, axis=1))


def replace_ranges(spec: SessionSpec, ranges: FloatArray) -> SessionSpec:
    """`ranges` has the minimum costs in row 0 and the maximum costs in row 1."""
    bound = 10**18 // spec.scale
    lanes = tuple(
        msgspec.structs.replace(lane, min=minimum, max=maximum)
        for lane, minimum, maximum in zip(spec.lanes, *ranges.clip(-bound, bound).tolist(), strict=True)
    )
    return msgspec.structs.replace(spec, lanes=lanes)


def _create_volume_error(spec: SessionSpec, lane: str, volume: int) -> InvalidInputError:
    return InvalidInputError(
        f"lane {lane!r}: volume {volume} is outside the range 1 to {spec.max_volume} (max_volume)"
    )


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
    for index in np.flatnonzero(submission.present & (volumes < 1))[:1]:
        raise _create_volume_error(spec, spec.lane_names[index], volumes[index])


def _check_slopes(spec: SessionSpec, submission: Submission, grid_size: int) -> None:
    slopes = submission.slopes
    if slopes is None:
        raise InvalidInputError(
            "this session minimizes curves, so the input needs lane, price and cost points"
        )
    if spec.mode == "protected" and slopes.ndim == 2 and slopes.shape[1] in RELATIVE_GRID_SIZES:
        grid_size = slopes.shape[1]
    _check_array("slopes", slopes, (spec.lane_count, grid_size), np.floating)
    for index in np.flatnonzero(submission.present & ~np.isfinite(slopes).all(axis=1))[:1]:
        raise InvalidInputError(f"lane {spec.lane_names[index]!r}: the curve's slope is not finite")
    for index in np.flatnonzero(submission.present & (slopes[:, 1:] < slopes[:, :-1]).any(axis=1))[:1]:
        raise InvalidInputError(f"lane {spec.lanes[index].lane!r}: the curve is not convex")
