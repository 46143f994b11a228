"""Reads an owner's input only under terms that the owner has approved.

An organizer sees whether a member has an input, so each limit that can reject one is a query.

- The first limits that some costs meet count as approved, and reject a value beyond them.
- Similar costs, in any file and topic, meet another limit only after the option `approve_terms`. The input
  needs none if it is also valid with the changed limits rounded to powers of two, in both directions.
  Without approval, an organizer thus learns one comparison per limit, and a cost's power of two.
- Changed lane names with numbers need that option too, unless the input is plain.
- Under the policy's `approve_changed_terms`, nothing is rounded. Similar costs also need the option for
  another topic, spelling or kind of statistic, which would replace their lane's band by a grid.
- `markets` assign rows to lanes only after `approve_terms`.
- `approve_session` has the effect of that option on every later input to the session.
- A dry run approves nothing. It records only which limits its file has met, because its verdict can reach
  the organizer through the owner's next action.

journal/approved-terms.md has the alternatives.
"""

import re
from collections.abc import Awaitable, Callable
from typing import NamedTuple

import msgspec
import numpy as np

from peermean.crypto.batch_hashing import hash_rows
from peermean.crypto.hashing import compute_digest
from peermean.errors import InvalidInputError
from peermean.files.costs import lane_limits
from peermean.files.costs.file_records import RecordStore
from peermean.files.costs.lane_limits import CURVE_ROW, LIMIT_NAMES, NAMES_ROW
from peermean.files.costs.limit_readings import ReadingStore, create_reading
from peermean.files.costs.submissions import ParsedFile
from peermean.files.options import ReadOptions
from peermean.statistics.lane_text import get_lane_text
from peermean.statistics.markets import encode_markets
from peermean.statistics.names import normalize_name
from peermean.statistics.protected.bands import has_price_table
from peermean.statistics.spec import BooleanArray, FloatArray, SessionSpec

MIN_APPROVED_ID_LENGTH = 16
_MARKETS_PREFIX = "node/approved-markets/"
_SESSIONS_PREFIX = "node/approved-sessions/"
_DIGEST_SIZE = 16
_MAX_LISTED_CHANGE_COUNT = 3
_TERMS_ROW = len(LIMIT_NAMES)
"""Only a strict matrix of limits has it."""
_PLAIN_HEADER = re.compile(rb"(?:\xef\xbb\xbf)?lane(?:,(?:cost|volume|price|min|max))+\r?\n", re.I)

InputReader = Callable[[SessionSpec, ReadOptions, bool], Awaitable[ParsedFile]]
"""It takes the terms, the options, and whether a value beyond a limit is an error."""


class Upload(NamedTuple):
    """`data` is a file, or the encoding of a `Submission` if `is_encoded`."""

    session_id: str
    data: bytes
    options: ReadOptions
    is_encoded: bool = False
    is_dry_run: bool = False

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
            f"{reason}. Review them with `peermean session terms`, and set approve_terms to "
            f"{self.session_id[:MIN_APPROVED_ID_LENGTH]}" + (f".\nBesides: {error}" if error else "")
        )


class TermsStore:
    def __init__(self, store: RecordStore) -> None:
        self._store = store
        self._readings = ReadingStore(store)

    def are_markets_approved(self, spec: SessionSpec) -> bool:
        return not spec.markets or self._store.read(_get_markets_key(spec)) is not None

    def is_session_approved(self, session_id: str) -> bool:
        return self._store.read(_SESSIONS_PREFIX + session_id) is not None

    def approve_session(self, session_id: str, spec: SessionSpec) -> None:
        """`session_id` is a digest of the announcement of `spec`, so it identifies exactly these terms."""
        self._store.write(_SESSIONS_PREFIX + session_id, b"1")
        if spec.markets:
            self._store.write(_get_markets_key(spec), b"1")

    async def read_input(
        self, spec: SessionSpec, upload: Upload, read: InputReader, is_strict: bool = False
    ) -> ParsedFile:
        """Raise InvalidInputError for a bad input or unapproved terms. Commit the store, then report it.

        `is_strict` is the policy's `approve_changed_terms`.
        """
        if upload.approves_terms and not upload.is_dry_run:
            self.approve_session(upload.session_id, spec)
        if upload.is_encoded or upload.approves_terms or self.are_markets_approved(spec):
            return await self._read_under_limits(spec, upload, read, is_strict)
        reason = (
            "you have not approved the session's markets, which assign your rows to lanes; a wrong table "
            "can show its organizer your costs"
        )
        # A plain file may name only catalog lanes. In other files, rows could go unnoticed without the table.
        if not upload.has_plain_header or spec.needs_fleet:
            raise upload.create_refusal(reason, None)
        try:
            parsed = await self._read_under_limits(
                msgspec.structs.replace(spec, markets=()), upload, read, is_strict
            )
        except InvalidInputError as error:
            raise upload.create_refusal(reason, error) from None
        if parsed.report.skipped_row_count:
            raise upload.create_refusal(reason, None)
        return parsed

    async def _read_under_limits(
        self, spec: SessionSpec, upload: Upload, read: InputReader, is_strict: bool
    ) -> ParsedFile:
        options = msgspec.structs.replace(upload.options, approve_terms=None)
        limits = lane_limits.build_limits(spec)
        if is_strict:
            limits = np.vstack([limits, _hash_lane_terms(spec)])
        if self._readings.has_reading(spec, limits):
            return await read(spec, options, True)
        result = costs = await _try_reader(read(spec, options, True))
        error = result if isinstance(result, InvalidInputError) else None
        if error:
            costs = await _try_reader(read(spec, options, False))
        reading = create_reading(
            spec, upload.data, costs.submission if isinstance(costs, ParsedFile) else None
        )
        is_partial = isinstance(costs, ParsedFile) and costs.report.skipped_row_count > 0
        stored_matrices = self._readings.list_approved_limits(spec, reading, is_partial)
        approved_matrices = (_resize_matrix(item, len(limits)) for item in stored_matrices)
        is_approved = self.is_session_approved(upload.session_id)
        changes = lane_limits.compare_limits(limits, () if is_approved else approved_matrices)
        met_limits = np.where(changes.is_changed, np.nan, limits)
        self._readings.save_reading(spec, met_limits, reading, upload.is_dry_run)

        if upload.approves_terms:
            changes.is_changed[:] = False  # A dry run shows what the approval would submit.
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


async def _try_reader(call: Awaitable[ParsedFile]) -> ParsedFile | InvalidInputError:
    try:
        return await call
    except InvalidInputError as error:
        return error


def _hash_lane_terms(spec: SessionSpec) -> FloatArray:
    """Return per lane a digest of all that selects its history or can reject its values."""
    kind = spec.mode, spec.needs_volumes, spec.needs_curves, has_price_table(spec)
    max_volume = spec.max_volume if spec.mode == "exact" else 0
    common = compute_digest("lane terms", normalize_name(spec.topic), repr((*kind, max_volume)))
    keys = get_lane_text(spec.catalog).keys ^ np.frombuffer(common, "<u8")[0]
    bounds = np.ascontiguousarray(spec.catalog.bounds.T, "<f8").view("<u4")
    digests = hash_rows(bounds, keys.astype("<u8").reshape(-1, 1).view("<u4"), 0)
    return np.asarray(digests[:, 0] * 2.0**16 + (digests[:, 1] >> 16))  # A float holds 48 bits exactly.


def _resize_matrix(limits: FloatArray, row_count: int) -> FloatArray:
    """Limits that were stored under another policy lack `_TERMS_ROW`, or have it in excess."""
    return np.vstack([limits, np.full((1, limits.shape[1]), np.nan)])[:row_count]


def _describe_changes(spec: SessionSpec, is_changed: BooleanArray) -> str:
    if not is_changed[:_TERMS_ROW].any():
        return (
            "you have submitted similar costs under another topic, range, spelling or kind of statistic, as "
            f"on lane {spec.lane_names[int(is_changed[_TERMS_ROW].argmax())]!r}, and have not approved this "
            "change; such lanes start without a band, so the result reveals more about your costs"
        )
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


def _get_markets_key(spec: SessionSpec) -> str:
    return _MARKETS_PREFIX + compute_digest("markets", encode_markets(spec.markets))[:_DIGEST_SIZE].hex()
