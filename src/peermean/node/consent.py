"""What the owner has agreed to, so that an organizer cannot query a member by changing a session's terms.

Other members see whether this one has an input. That must not depend on how its costs compare with limits
that the organizer chooses. So a file is rejected only under the first limits that it meets, which catches
typos, and is limited under any others. A standing submission is always limited, and follows only terms that
the owner has approved.
"""

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.errors import ConflictError
from peermean.statistics.names import normalize_name
from peermean.statistics.spec import SessionSpec, encode_spec
from peermean.statistics.submission import remove_limits
from peermean.storage.store import Store

_CHECKED_FILE_PREFIX = "node/checked-files/"
_APPROVED_TERMS_PREFIX = "node/approved-terms/"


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

    def approve_terms(self, spec: SessionSpec) -> None:
        if self._store.read(key := _get_terms_key(spec)) is None:
            self._store.write(key, b"1")

    def require_approved_terms(self, spec: SessionSpec) -> None:
        """Raise ConflictError for new terms. Those of the topic's first session count as approved."""
        if not self._store.list_keys(_get_topic_prefix(spec)):
            self.approve_terms(spec)
        elif self._store.read(_get_terms_key(spec)) is None:
            raise ConflictError(
                f"the session's lanes, ranges or parameters are not approved for topic {spec.topic!r}; "
                "review them and submit to this session yourself, which approves them for later periods"
            )


def _get_topic_prefix(spec: SessionSpec) -> str:
    return f"{_APPROVED_TERMS_PREFIX}{compute_digest('topic', normalize_name(spec.topic))[:16].hex()}/"


def _get_terms_key(spec: SessionSpec) -> str:
    terms = encode_spec(msgspec.structs.replace(spec, topic="", period="", closes_at=None))
    return _get_topic_prefix(spec) + compute_digest("terms", terms)[:16].hex()
