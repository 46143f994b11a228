"""Reads an owner's input only under terms that the owner has approved.

An organizer sees whether a member has an input, so each limit that can reject one is a query.

- The first limits that some costs meet count as approved, and reject a value beyond them.
- Similar costs, in any file and topic, meet another limit only after the option `approve_terms`. The input
  needs none if it is also valid with the changed limits rounded to powers of two, in both directions.
  Without approval, an organizer thus learns one comparison per limit, and a cost's power of two.
- Changed lane names with numbers need that option too, unless the input is plain.
- `markets` assign rows to lanes only after `approve_terms`.

journal/approved-terms.md has the alternatives.
"""

import math
import re
from collections.abc import Awaitable, Callable, Iterator
from typing import NamedTuple

import msgspec
import numpy as np

from peermean.crypto.hashing import compute_digest
from peermean.errors import InvalidInputError
from peermean.files.costs import lane_limits
from peermean.files.costs.file_records import RecordStore
from peermean.files.costs.lane_limits import CURVE_ROW, LIMIT_NAMES, NAMES_ROW
from peermean.files.costs.submissions import ParsedFile
from peermean.files.options import ReadOptions
from peermean.statistics.markets import encode_markets
from peermean.statistics.names import normalize_name
from peermean.statistics.spec import BooleanArray, FloatArray, SessionSpec

MIN_APPROVED_ID_LENGTH = 16
_MARKETS_PREFIX = "node/approved-markets/"
_LIMITS_PREFIX = "node/approved-limits/"
_READING_PREFIX = "node/limit-readings/"
_DIGEST_SIZE = 16
_MAX_LEVEL_DISTANCE = math.log(1.2)
"""Between similar costs. A level is the signed logarithm of a cost."""
_MAX_LISTED_CHANGE_COUNT = 3
_PLAIN_HEADER = re.compile(rb"(?:\xef\xbb\xbf)?lane(?:,(?:cost|volume|price|min|max))+\r?\n", re.I)

InputReader = Callable[[SessionSpec, ReadOptions, bool], Awaitable[ParsedFile]]
"""It takes the terms, the options, and whether a value beyond a limit is an error."""


class Upload(NamedTuple):
    """`data` is a file, or the encoding of a `Submission` if `is_encoded`."""

    session_id: str
    data: bytes
    options: ReadOptions
    is_encoded: bool = False

    @property
    def approves_terms(self) -> bool:
        values = self.options.approve_terms or ()
        prefixes = [values] if isinstance(values, str) else values
        return any(
            len(prefix) >= MIN_APPROVED_ID_LENGTH and self.session_id.startswith(prefix)
            for prefix in prefixes
        )

    @property
    def has_plain_header(self) -> bool:
        return _PLAIN_HEADER.match(self.data) is not None

    def create_refusal(self, reason: str, error: InvalidInputError | None) -> InvalidInputError:
        return InvalidInputError(
            f"{reason}. Review the session, and set approve_terms to "
            f"{self.session_id[:MIN_APPROVED_ID_LENGTH]}" + (f".\nBesides: {error}" if error else "")
        )


class _Reading(msgspec.Struct, array_like=True):
    """Identifies the costs that have met some limits. `levels` is NaN on a lane without a known cost."""

    file_digest: bytes
    levels: bytes

    @property
    def level_array(self) -> np.ndarray:
        return np.frombuffer(self.levels, "<f4")


class TermsStore:
    def __init__(self, store: RecordStore) -> None:
        self._store = store

    def are_markets_approved(self, spec: SessionSpec) -> bool:
        return not spec.markets or self._store.read(_get_markets_key(spec)) is not None

    async def read_input(self, spec: SessionSpec, upload: Upload, read: InputReader) -> ParsedFile:
        """Raise InvalidInputError for a bad input or unapproved terms. Commit the store, then report it."""
        if upload.approves_terms and spec.markets:
            self._store.write(_get_markets_key(spec), b"1")
        if upload.is_encoded or self.are_markets_approved(spec):
            return await self._read_under_limits(spec, upload, read)
        reason = (
            "you have not approved the session's markets, which assign your rows to lanes; a wrong table "
            "can show its organizer your costs"
        )
        # A plain file may name only catalog lanes. In other files, rows could go unnoticed without the table.
        if not upload.has_plain_header or spec.needs_fleet:
            raise upload.create_refusal(reason, None)
        try:
            parsed = await self._read_under_limits(msgspec.structs.replace(spec, markets=()), upload, read)
        except InvalidInputError as error:
            raise upload.create_refusal(reason, error) from None
        if parsed.report.skipped_row_count:
            raise upload.create_refusal(reason, None)
        return parsed

    async def _read_under_limits(self, spec: SessionSpec, upload: Upload, read: InputReader) -> ParsedFile:
        options = msgspec.structs.replace(upload.options, approve_terms=None)
        limits = lane_limits.build_limits(spec)
        if self._store.read(_get_reading_key(spec, limits)) is not None:
            return await read(spec, options, True)
        result = costs = await _try_reader(read(spec, options, True))
        error = result if isinstance(result, InvalidInputError) else None
        if error:
            costs = await _try_reader(read(spec, options, False))
        reading = _create_reading(spec, upload.data, costs)
        is_partial = isinstance(costs, ParsedFile) and costs.report.skipped_row_count > 0
        approved_matrices = self._list_approved_limits(spec, limits, reading, is_partial)
        changes = lane_limits.compare_limits(limits, () if upload.approves_terms else approved_matrices)
        self._save_reading(spec, np.where(changes.is_changed, np.nan, limits), reading)

        if upload.is_encoded or spec.needs_fleet or (upload.has_plain_header and not is_partial):
            changes.is_changed[NAMES_ROW] = False  # Only cells that name a lane are matched.
        if changes.is_changed[CURVE_ROW:].any():
            raise upload.create_refusal(_describe_changes(spec, changes.is_changed), error)
        for coarse_spec in lane_limits.list_coarse_specs(spec, changes):
            if isinstance(await _try_reader(read(coarse_spec, options, True)), InvalidInputError):
                raise upload.create_refusal(_describe_changes(spec, changes.is_changed), error)
        if isinstance(result, InvalidInputError):
            raise result
        return result

    def _list_approved_limits(
        self, spec: SessionSpec, limits: FloatArray, reading: _Reading, is_partial: bool
    ) -> Iterator[FloatArray]:
        """Yield the limits that the same file or similar costs have met, on the lanes of `spec`."""
        keys_by_digest: dict[str, list[str]] = {}
        for key in self._store.list_keys(_READING_PREFIX):
            keys_by_digest.setdefault(key.removeprefix(_READING_PREFIX).partition("/")[0], []).append(key)
        if keys_by_digest.keys() <= {_compute_limits_digest(spec, limits)}:
            return
        lane_ids = lane_limits.compute_lane_ids(spec.catalog.shared_names)
        for digest, keys in keys_by_digest.items():
            if (stored := self._store.read(_LIMITS_PREFIX + digest)) is None:
                continue
            rows = np.frombuffer(stored, "<u8").reshape(1 + len(LIMIT_NAMES), -1)
            indexes = lane_limits.find_lane_indexes(rows[0], lane_ids)
            readings = (
                msgspec.msgpack.decode(data, type=_Reading) for data in map(self._store.read, keys) if data
            )
            for earlier in readings:
                if (is_similar := _find_similar_lanes(reading, earlier, indexes, is_partial)).any():
                    yield np.where(is_similar, rows[1:].view("<f8")[:, indexes], np.nan)

    def _save_reading(self, spec: SessionSpec, limits: FloatArray, reading: _Reading) -> None:
        limits_key = _LIMITS_PREFIX + _compute_limits_digest(spec, limits)
        if self._store.read(limits_key) is None:
            lane_ids = lane_limits.compute_lane_ids(spec.catalog.shared_names)
            self._store.write(limits_key, lane_ids.tobytes() + limits.astype("<f8").tobytes())
        # An unreadable file has its own key, so that the costs of its correction are recorded too.
        suffix = f"/{reading.file_digest.hex()}" if np.isnan(reading.level_array).all() else ""
        key = _get_reading_key(spec, limits) + suffix
        if self._store.read(key) is None:
            self._store.write(key, msgspec.msgpack.encode(reading))


async def _try_reader(call: Awaitable[ParsedFile]) -> ParsedFile | InvalidInputError:
    try:
        return await call
    except InvalidInputError as error:
        return error


def _create_reading(spec: SessionSpec, data: bytes, parsed: ParsedFile | InvalidInputError) -> _Reading:
    levels = np.full(spec.lane_count, np.nan, "<f4")
    if isinstance(parsed, ParsedFile):
        present = parsed.submission.present
        costs = parsed.submission.unrounded_costs[present] / spec.scale
        levels[present] = np.arcsinh(costs * 1e9)
    return _Reading(compute_digest("checked file", data)[:_DIGEST_SIZE], levels.tobytes())


def _find_similar_lanes(
    reading: _Reading, earlier: _Reading, indexes: np.ndarray, is_partial: bool
) -> BooleanArray:
    """Return the lanes of `reading` on which `earlier` had the same data. `indexes` maps them to its lanes.

    Unrelated files have a few similar costs by chance. So three quarters of the shared lanes must match, and
    those must be half of the smaller file, unless the catalog has selected the rows or the costs are equal.
    """
    if reading.file_digest == earlier.file_digest:
        return np.asarray(indexes >= 0)
    distances = np.where(indexes >= 0, np.abs(reading.level_array - earlier.level_array[indexes]), np.nan)
    is_similar: BooleanArray = distances <= _MAX_LEVEL_DISTANCE
    shared_count, *served_counts = (
        np.isfinite(values).sum() for values in (distances, reading.level_array, earlier.level_array)
    )
    is_selection = is_partial or 2 * (distances == 0).sum() >= shared_count
    has_enough_lanes = is_selection or 2 * shared_count >= min(served_counts)
    return is_similar & bool(has_enough_lanes and 4 * is_similar.sum() >= 3 * shared_count)


def _describe_changes(spec: SessionSpec, is_changed: BooleanArray) -> str:
    positions = np.argwhere(is_changed[:NAMES_ROW].T)
    names = [
        f"{LIMIT_NAMES[row]} of lane {spec.lane_names[index]!r}"
        for index, row in positions[:_MAX_LISTED_CHANGE_COUNT]
    ]
    remainder = f" and {len(positions) - len(names):,} more" if len(positions) > len(names) else ""
    names = [LIMIT_NAMES[NAMES_ROW]] * bool(is_changed[NAMES_ROW].any()) + names
    return (
        f"you have not approved limits that differ from those for your earlier, similar costs: "
        f"{', '.join(names)}{remainder}; by varying them, an organizer can find your costs"
    )


def _compute_limits_digest(spec: SessionSpec, limits: FloatArray) -> str:
    names = spec.catalog.shared_names.canonical_encoding
    return compute_digest("lane limits", names, limits.tobytes())[:_DIGEST_SIZE].hex()


def _get_reading_key(spec: SessionSpec, limits: FloatArray) -> str:
    topic_digest = compute_digest("topic", normalize_name(spec.topic))[:_DIGEST_SIZE].hex()
    return f"{_READING_PREFIX}{_compute_limits_digest(spec, limits)}/{topic_digest}"


def _get_markets_key(spec: SessionSpec) -> str:
    return _MARKETS_PREFIX + compute_digest("markets", encode_markets(spec.markets))[:_DIGEST_SIZE].hex()
