"""Checks each of a lane's values only against the first limits that it meets, whichever file has it.

A fresh export has other bytes but nearly the same values. If each one could be rejected, an organizer would
find a value by bisecting its limit. A typo is far from the lane's earlier values, so it remains an error.
"""

import contextlib
import dataclasses
from collections.abc import Awaitable, Callable
from functools import cached_property

import msgspec
import numpy as np

from peermean.crypto.hashing import compute_digest
from peermean.errors import InvalidInputError
from peermean.files.submissions import ParsedFile
from peermean.statistics.differencing import compute_lane_keys
from peermean.statistics.spec import FloatArray, SessionSpec
from peermean.statistics.submission import (
    Submission,
    limit_submission,
    remove_limits,
    validate_structure,
    validate_submission,
)
from peermean.storage.store import Store

BUCKET_RATIO = 1.1
"""Values in one bucket of this relative width count as the same."""
_PREFIX = "node/checked-values/"
_LANE, _COST, _VOLUME, _SLOPE = range(_FIELD_COUNT := 4)
"""`_LANE` has one bucket, with the lane's first range."""
_Limits = dict[int, tuple[float, float]]


class ValueChecker:
    """`ranges` is always the file's result of `ConsentStore.select_ranges`."""

    def __init__(self, store: Store) -> None:
        self._store = store

    async def parse_file(
        self,
        spec: SessionSpec,
        parse: Callable[[FloatArray | None], Awaitable[ParsedFile]],
        ranges: FloatArray | None,
    ) -> ParsedFile:
        """Return `parse(ranges)`. If that rejects the file, read each known cost under its first range."""
        try:
            parsed = await parse(ranges)
        except InvalidInputError:
            if ranges is None:
                with contextlib.suppress(InvalidInputError):
                    if known := await self._parse_known_values(spec, parse):
                        return known
            raise
        self._limit_known_values(spec, parsed.submission)
        return parsed

    def check_submission(self, spec: SessionSpec, submission: Submission, ranges: FloatArray | None) -> None:
        validate_structure(spec, submission)
        limited, _, _ = self._limit_known_values(spec, submission)
        validate_submission(spec if ranges is None else remove_limits(spec), limited)

    async def _parse_known_values(
        self, spec: SessionSpec, parse: Callable[[FloatArray], Awaitable[ParsedFile]]
    ) -> ParsedFile | None:
        try:
            parsed = await parse(spec.catalog.bounds)
        except InvalidInputError:  # The ranges also decide what is a rate per mile.
            keys = _compute_keys(spec, np.arange(spec.lane_count), _LANE, np.ones(spec.lane_count))
            lane_ranges = np.array(list(map(self._limits.get, keys, spec.catalog.bounds.T.tolist()))).T
            if np.array_equal(lane_ranges, spec.catalog.bounds):
                return None
            parsed = await parse(lane_ranges)
        _, first_ranges, has_known_value = self._limit_known_values(spec, parsed.submission)
        if not has_known_value:
            return None
        parsed = await parse(first_ranges)
        self.check_submission(spec, parsed.submission, None)
        return parsed

    def _limit_known_values(
        self, spec: SessionSpec, submission: Submission
    ) -> tuple[Submission, FloatArray, bool]:
        """Record the limits of `spec` for the new values of `submission`.

        Return it with the values limited that have other first limits, each cost's first range, and whether
        any value has other first limits.
        """
        indexes, bounds = np.flatnonzero(submission.present), spec.catalog.bounds
        added: _Limits = {}

        def select_limits(field: int, values: np.ndarray, limits: FloatArray | float) -> FloatArray:
            first = np.broadcast_to(limits, bounds.shape).astype(np.float64)
            keys = _compute_keys(spec, indexes, field, values[indexes])
            items = zip(keys, zip(*first[:, indexes].tolist(), strict=True), strict=True)
            added.update(item for item in items if item[0] not in self._limits)
            self._limits.update(added)
            first[:, indexes] = np.array([self._limits[key] for key in keys]).T
            return first

        select_limits(_LANE, np.ones(spec.lane_count), bounds)
        first_ranges, known = bounds, {}
        if not spec.needs_curves:
            first_ranges = select_limits(_COST, submission.costs / spec.scale, bounds)
            known["costs"] = (first_ranges != bounds).any(axis=0)
        if submission.volumes is not None and spec.max_volume and spec.needs_volumes and spec.mode == "exact":
            known["volumes"] = (
                select_limits(_VOLUME, submission.volumes, spec.max_volume)[0] != spec.max_volume
            )
        if submission.slopes is not None and (max_slope := spec.objective and spec.objective.max_slope):
            first_slopes = select_limits(_SLOPE, np.abs(submission.slopes).max(axis=1), max_slope)
            known["slopes"] = first_slopes[0, :, None] != max_slope
        if added:
            encoded = msgspec.msgpack.encode(added)
            self._store.write(_PREFIX + compute_digest("checked values", encoded)[:16].hex(), encoded)
        limited = limit_submission(spec, submission)
        fields = {
            name: np.where(mask, getattr(limited, name), getattr(submission, name))
            for name, mask in known.items()
            if mask.any()
        }
        return dataclasses.replace(submission, **fields), first_ranges, bool(fields)

    @cached_property
    def _limits(self) -> _Limits:
        limits: _Limits = {}
        for stored in filter(None, map(self._store.read, self._store.list_keys(_PREFIX))):
            limits |= msgspec.msgpack.decode(stored, type=_Limits)
        return limits


def _compute_keys(spec: SessionSpec, indexes: np.ndarray, field: int, values: np.ndarray) -> list[int]:
    buckets = np.floor(np.log(np.maximum(np.abs(values), 1e-30)) / np.log(BUCKET_RATIO)).astype(np.int64)
    offsets = _FIELD_COUNT * (2 * buckets + (values < 0)) + field
    return list((compute_lane_keys(spec, indexes) + offsets.view(np.uint64)).tolist())
