"""What the owner has agreed to, so that an organizer cannot query a member by changing a session's terms.

Other members see whether this one has an input. That must not depend on how its costs compare with limits
that the organizer chooses. So a file is rejected only under the first limits that it meets, which catches
typos, and is limited under any others. A standing submission is always limited, and is read under terms that
the owner has approved. If lanes have changed since, it is projected onto the unchanged ones, and remains an
input even if it serves none of them. The organizer thus gets only a part of what the owner has approved.
"""

import contextlib
from collections.abc import Callable

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.errors import ConflictError, NotFoundError
from peermean.statistics.names import normalize_name
from peermean.statistics.projection import are_parameters_approved, find_unchanged_lanes
from peermean.statistics.spec import UNENCODED_GRACE_SECONDS, SessionSpec, encode_spec
from peermean.statistics.submission import remove_limits
from peermean.storage.store import Store

_CHECKED_FILE_PREFIX = "node/checked-files/"
_APPROVED_TERMS_PREFIX = "node/approved-terms/"
_LATEST_SESSION_NAME = "latest"
MIN_UNCHANGED_SHARE = 0.5
"""Of the approved lanes. A much smaller catalog could be opened at a finer resolution."""


class ConsentStore:
    def __init__(self, store: Store) -> None:
        self._store = store

    def select_limits(self, data: bytes, spec: SessionSpec) -> SessionSpec:
        """Return the specification to read `data` with: without limits, unless they are the file's first."""
        key = _CHECKED_FILE_PREFIX + compute_digest("checked file", data)[:16].hex()
        max_slope = spec.objective and spec.objective.max_slope
        limits = compute_digest("limits", spec.bounds.tobytes(), spec.decimals, spec.max_volume, max_slope)
        # The names tie each range to its lane.
        digest = compute_digest("lane limits", limits, spec.lane_names)[:16]
        first_digest = self._store.read(key)
        if first_digest is None:
            self._store.write(key, digest)
        return spec if first_digest in (None, digest) else remove_limits(spec)

    def approve_terms(self, session_id: str, spec: SessionSpec) -> None:
        if self._store.read(key := _get_terms_key(spec)) is None:
            self._store.write(key, b"1")
        self._store.write(_get_topic_prefix(spec) + _LATEST_SESSION_NAME, session_id.encode())

    def select_approved_terms(self, session_id: str, get_spec: Callable[[str], SessionSpec]) -> SessionSpec:
        """Return the specification to read a standing file with, or raise ConflictError.

        The terms of the topic's first session count as approved. The choice depends only on public data.
        """
        spec = get_spec(session_id)
        prefix = _get_topic_prefix(spec)
        latest_id = self._store.read(prefix + _LATEST_SESSION_NAME)
        is_first = not self._store.list_keys(prefix) and not self._store.list_lost_keys(prefix)
        # The approval of a session with the default grace period of 0.2.0 covers today's default.
        equivalent = msgspec.structs.replace(
            spec, grace_seconds=spec.grace_seconds or UNENCODED_GRACE_SECONDS
        )
        if is_first or any(self._store.read(_get_terms_key(item)) for item in (spec, equivalent)):
            if latest_id is None:
                self.approve_terms(session_id, spec)
            return spec
        with contextlib.suppress(NotFoundError):
            approved = get_spec((latest_id or b"").decode())
            unchanged_count = (find_unchanged_lanes(approved, spec) >= 0).sum()
            if (
                are_parameters_approved(approved, spec)
                and unchanged_count >= MIN_UNCHANGED_SHARE * approved.lane_count
            ):
                return msgspec.structs.replace(approved, period=spec.period)
        raise ConflictError(
            f"the session's lanes, ranges or parameters are not approved for topic {spec.topic!r}; "
            "review them and submit to this session yourself, which approves them for later periods"
        )


def _get_topic_prefix(spec: SessionSpec) -> str:
    return f"{_APPROVED_TERMS_PREFIX}{compute_digest('topic', normalize_name(spec.topic))[:16].hex()}/"


def _get_terms_key(spec: SessionSpec) -> str:
    terms = encode_spec(msgspec.structs.replace(spec, topic="", period="", closes_at=None))
    return _get_topic_prefix(spec) + compute_digest("terms", terms)[:16].hex()
