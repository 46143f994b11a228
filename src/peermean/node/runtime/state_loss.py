"""Reports an old or empty disk to the owner, and pauses the standing submissions that may be as old.

Such a disk can lack a withdrawal, and its configuration and cost files may have been restored with it. A
topic stays paused until the owner submits to one of its sessions. The sessions that were open at that time
stay paused, because the owner may have withdrawn from them. So does each period that had a session by the
time that its roster version caught up, because a withdrawal covers the whole period.
"""

import logging
import time
from collections.abc import Callable, Iterable, Mapping
from datetime import UTC, datetime

import msgspec

from peermean.api.documents import StateLoss
from peermean.errors import ConflictError
from peermean.protocol.status import LossCause, SessionStatus
from peermean.statistics.names import normalize_name
from peermean.storage.store import Store

_KEY = "node/state-loss"
_CAUSE_DESCRIPTIONS: dict[LossCause, str] = {
    "old-disk": "lost state: its store is an old copy",
    "empty-disk": "lost state: its store was empty",
    "unverified-disk": "may have lost state: too few neighbors could confirm that its store is current",
}

logger = logging.getLogger(__name__)


class _LossRecord(msgspec.Struct):
    detected_at: float
    cause: LossCause
    paused_sessions: dict[str, list[str]] = {}
    """For each normalized topic that the owner has confirmed, the sessions that were open at that time."""
    announcement_counts: dict[int, dict[int, int] | None] = {}
    """Per roster version that existed at the loss, each organizer's count once the version had caught up."""


class StateLossTracker:
    def __init__(self, store: Store) -> None:
        self._store = store
        stored = store.read(_KEY)
        self._record = msgspec.json.decode(stored, type=_LossRecord) if stored else None
        self._is_detected_since_start = False
        if store.list_lost_keys(_KEY):
            self.handle_loss("unverified-disk")

    def handle_loss(self, cause: LossCause, roster_versions: Iterable[int] = ()) -> None:
        logger.warning("node lost state; check the inputs of open sessions", extra={"cause": cause})
        self._is_detected_since_start = True
        self._record = _LossRecord(time.time(), cause, announcement_counts=dict.fromkeys(roster_versions))
        self._store.write(_KEY, msgspec.json.encode(self._record))

    def record_catch_up(self, roster_version: int, announcement_counts: Mapping[int, int]) -> None:
        if self._record is not None and self._record.announcement_counts.get(roster_version, {}) is None:
            self._record.announcement_counts[roster_version] = dict(announcement_counts)
            self._store.write(_KEY, msgspec.json.encode(self._record))

    def may_precede_loss(self, roster_version: int, organizer: int, sequence: int) -> bool:
        counts = self._record.announcement_counts.get(roster_version, {}) if self._record else {}
        return counts is None or sequence < counts.get(organizer, 0)

    def confirm_topic(self, topic: str, list_sessions: Callable[[], Iterable[SessionStatus]]) -> None:
        if self._record is not None and self._is_topic_paused(topic):
            name = normalize_name(topic)
            self._record.paused_sessions[name] = [
                item.id
                for item in list_sessions()
                if not item.is_final and normalize_name(item.topic) == name
            ]
            self._store.write(_KEY, msgspec.json.encode(self._record))

    def check_standing_submission(self, topic: str, session_id: str) -> None:
        paused_sessions = self._record.paused_sessions if self._record else {}
        if self._is_topic_paused(topic) or session_id in paused_sessions.get(normalize_name(topic), ()):
            raise ConflictError(
                "it is paused because this node lost state; check the file and submit it yourself"
            )

    def describe_loss(
        self, discarded_sessions: list[str], standing_topics: Iterable[str]
    ) -> StateLoss | None:
        """Report the latest loss until the node has restarted and nothing awaits the owner."""
        paused_topics = list(filter(self._is_topic_paused, standing_topics))
        if self._record is None or not (self._is_detected_since_start or discarded_sessions or paused_topics):
            return None
        return StateLoss(self._record.detected_at, self._record.cause, discarded_sessions, paused_topics)

    def _is_topic_paused(self, topic: str) -> bool:
        return self._record is not None and normalize_name(topic) not in self._record.paused_sessions


def has_lost_state(store: Store) -> bool:
    """Return whether `store` has ever recorded a loss."""
    return store.read(_KEY) is not None


def list_loss_warnings(loss: StateLoss | None) -> list[str]:
    if loss is None:
        return []
    detection_time = datetime.fromtimestamp(loss.detected_at, UTC)
    return [
        f"this node {_CAUSE_DESCRIPTIONS[loss.cause]} (detected {detection_time:%Y-%m-%d %H:%M} UTC); "
        "acknowledged submissions and withdrawals still hold, so check input_state of each open session",
        *(
            f"its copy of the submission to session {session_id} was discarded because it may be stale"
            for session_id in loss.discarded_sessions
        ),
        *(
            f"standing submissions to topic {topic!r} are paused until you submit to one of its sessions"
            for topic in loss.paused_topics
        ),
    ]
