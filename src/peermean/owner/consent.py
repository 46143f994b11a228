"""What the owner has agreed to, so that an organizer cannot query a member by changing a session's terms.

Other members see whether this one has an input. That must not depend on how its costs compare with limits
that the organizer chooses. `files.costs.approved_terms` has the rule for the owner's own submissions.

A standing submission is always limited, and is read under terms that
the owner has approved. If lanes have changed since, it is projected onto the unchanged ones, and remains an
input even if it serves none of them. The organizer thus gets only a part of what the owner has approved.
"""

import contextlib
from collections.abc import Callable
from functools import lru_cache

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.errors import ConflictError, NotFoundError
from peermean.files.costs.approved_terms import MIN_APPROVED_ID_LENGTH, TermsStore
from peermean.files.periods import get_period_format
from peermean.owner.sessions import MemberStore
from peermean.statistics.names import normalize_name, normalize_session_name
from peermean.statistics.projection import are_parameters_approved, find_unchanged_lanes
from peermean.statistics.spec import UNENCODED_GRACE_SECONDS, SessionSpec, encode_spec

_APPROVED_TERMS_PREFIX = "node/approved-terms/"
_WITHDRAWN_PERIOD_PREFIX = "node/withdrawn-periods/"
_REVOCATION_PREFIX = "node/withdrawal-revocations/"
_LATEST_SESSION_NAME = "latest"
_PREVIOUS_SESSION_NAME = "previous"
_APPROVED, _REVOKED = b"1", b"revoked"
"""Values of an approval. One that a withdrawal can still revoke is the ID of its session instead."""
_DIGEST_SIZE = 16
MIN_UNCHANGED_SHARE = 0.5
"""Of the approved lanes. A much smaller catalog could be opened at a finer resolution."""


class ConsentStore(TermsStore):
    """`find_withdrawn_session` searches the sessions with a result of `normalize_session_name`."""

    def __init__(
        self, store: MemberStore, find_withdrawn_session: Callable[[str], str | None] = lambda _: None
    ) -> None:
        super().__init__(store)
        self._store: MemberStore = store
        self._find_withdrawn_session = lru_cache(maxsize=1024)(find_withdrawn_session)

    def approve_terms(self, session_id: str, spec: SessionSpec) -> None:
        """Record the owner's submission. A withdrawal revokes what it has added to the topic's approvals."""
        prefix = _get_topic_prefix(spec)
        latest_id = self._store.read(prefix + _LATEST_SESSION_NAME)
        for key in (_get_terms_key(spec), _get_period_format_key(spec)):
            if not self._is_approved(key):
                self._store.write(key, _APPROVED if latest_id is None else session_id.encode())
        if latest_id != session_id.encode():
            self._store.write(prefix + _PREVIOUS_SESSION_NAME, latest_id or session_id.encode())
            self._store.write(prefix + _LATEST_SESSION_NAME, session_id.encode())

    def prepare_revocation(self, session_id: str, spec: SessionSpec) -> None:
        """Let the session's submission revoke the period's withdrawal, if it commits before another one."""
        if self._find_withdrawal(spec) is not None:
            self._store.write(_get_revocation_key(spec), session_id.encode())

    def revoke_withdrawal(self, session_id: str, spec: SessionSpec) -> None:
        """Call it once a manual request to the session has committed."""
        if self._store.read(key := _get_revocation_key(spec)) == session_id.encode():
            self._store.delete_prefix(key)
            self._store.write(_get_withdrawal_key(spec), _REVOKED)

    def record_withdrawal(self, session_id: str, spec: SessionSpec) -> None:
        """It shows what the owner wants, so it also holds if the session closes before its commit."""
        encoded_id = session_id.encode()
        self._store.write(_get_withdrawal_key(spec), encoded_id)
        self._store.delete_prefix(_get_revocation_key(spec))
        keys = _get_terms_key(spec), _get_period_format_key(spec)
        values = {key: _REVOKED for key in keys if self._store.read(key) == encoded_id}
        prefix = _get_topic_prefix(spec)
        previous_id = self._store.read(prefix + _PREVIOUS_SESSION_NAME)
        if previous_id and self._store.read(prefix + _LATEST_SESSION_NAME) == encoded_id:
            values[prefix + _LATEST_SESSION_NAME] = previous_id
        for key, value in values.items():
            self._store.write(key, value)

    def check_not_withdrawn(self, spec: SessionSpec) -> None:
        """A withdrawal covers every session with its topic and period, until the owner submits to one."""
        if session_id := self._find_withdrawal(spec):
            raise ConflictError(
                f"you withdrew from session {session_id}, which has the same topic and period; "
                "submit to this session yourself to be counted"
            )

    def check_period_format(self, spec: SessionSpec, get_spec: Callable[[str], SessionSpec]) -> None:
        """A period that selects rows or a file must have an approved format, so a day is not a month."""
        key = _get_period_format_key(spec)
        if not self._is_approved(key):
            # The latest submission also approves its format. The key lacks that after a withdrawal from
            # the session that had set it, and in a store of a release before 0.4.0.
            latest_id = self._store.read(_get_topic_prefix(spec) + _LATEST_SESSION_NAME)
            with contextlib.suppress(NotFoundError):
                latest = get_spec((latest_id or b"").decode())
                if _get_period_format_key(latest) == key and not self._find_withdrawal(latest):
                    self._store.write(key, _APPROVED)
        if not self._is_approved(key):
            raise ConflictError(
                f"period {spec.period!r} selects your data, and its format is not approved for topic "
                f"{spec.topic!r}; submit to this session yourself, which approves it for later periods"
            )

    def _find_withdrawal(self, spec: SessionSpec) -> str | None:
        stored = self._store.read(_get_withdrawal_key(spec))
        if stored is None:  # The key may be lost to damage, and releases before 0.4.0 did not write it.
            return self._find_withdrawn_session(normalize_session_name(spec.topic, spec.period))
        return None if stored == _REVOKED else stored.decode()

    def _is_approved(self, key: str) -> bool:
        return self._store.read(key) not in (None, _REVOKED)

    def select_approved_terms(self, session_id: str, get_spec: Callable[[str], SessionSpec]) -> SessionSpec:
        """Return the specification to read a standing file with, or raise ConflictError.

        The terms of the topic's first session count as approved, except for its markets. The choice depends
        only on public data.
        """
        spec = get_spec(session_id)
        if not self.are_markets_approved(spec):
            raise ConflictError(
                "the session's markets, which assign your rows to lanes, are not approved; review and "
                "approve them in the dashboard, or with "
                f"`peermean session terms {session_id[:MIN_APPROVED_ID_LENGTH]}`"
            )
        prefix = _get_topic_prefix(spec)
        latest_id = self._store.read(prefix + _LATEST_SESSION_NAME)
        is_first = not self._store.list_keys(prefix) and not self._store.list_lost_keys(prefix)
        # The approval of a session with the default grace period of 0.2.0 covers today's default.
        equivalent = msgspec.structs.replace(
            spec, grace_seconds=spec.grace_seconds or UNENCODED_GRACE_SECONDS
        )
        if is_first or any(self._is_approved(_get_terms_key(item)) for item in (spec, equivalent)):
            if latest_id is None:
                self.approve_terms(session_id, spec)
            return spec
        with contextlib.suppress(NotFoundError):
            approved = get_spec((latest_id or b"").decode())
            unchanged_count = (find_unchanged_lanes(approved, spec) >= 0).sum()
            if (
                self._store.read(_get_terms_key(approved)) != _REVOKED
                and are_parameters_approved(approved, spec)
                and unchanged_count >= MIN_UNCHANGED_SHARE * approved.lane_count
            ):
                return msgspec.structs.replace(approved, period=spec.period)
        raise ConflictError(
            f"the session's lanes, ranges or parameters are not approved for topic {spec.topic!r}; "
            "review them and submit to this session yourself, which approves them for later periods"
        )


def _get_revocation_key(spec: SessionSpec) -> str:
    return _REVOCATION_PREFIX + _get_withdrawal_key(spec).rpartition("/")[2]


def _get_withdrawal_key(spec: SessionSpec) -> str:
    name = normalize_session_name(spec.topic, spec.period)
    return _WITHDRAWN_PERIOD_PREFIX + compute_digest("period", name)[:_DIGEST_SIZE].hex()


def _get_period_format_key(spec: SessionSpec) -> str:
    digest = compute_digest("period format", get_period_format(spec.period))
    return _get_topic_prefix(spec) + digest[:_DIGEST_SIZE].hex()


def _get_topic_prefix(spec: SessionSpec) -> str:
    return f"{_APPROVED_TERMS_PREFIX}{compute_digest('topic', normalize_name(spec.topic))[:16].hex()}/"


def _get_terms_key(spec: SessionSpec) -> str:
    terms = encode_spec(msgspec.structs.replace(spec, topic="", period="", closes_at=None))
    return _get_topic_prefix(spec) + compute_digest("terms", terms)[:16].hex()
