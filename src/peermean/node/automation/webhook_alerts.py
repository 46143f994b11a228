"""Turns alerts, which are conditions, into webhook events with stable IDs."""

import time
from collections.abc import Iterable

from peermean.api.monitoring import Alert
from peermean.node.monitoring.alerts import STANDING_FAILURE_REASON
from peermean.storage.store import Store

MIN_ALERT_SECONDS = 20.0
"""A condition that ends sooner, such as a normal submission's `pending`, has no event."""
RESTART_GRACE_SECONDS = 60.0
"""An alert that returns this soon after a start is the one from before it."""
_REQUEST_FAILURE = b"request"
"""Marks an alert that ends with the process, because a restart forgets a failed request."""


class AlertDebouncer:
    """An alert that ends and recurs gets the next number in its ID. One that outlasts a restart keeps it."""

    def __init__(self, store: Store, key_prefix: str) -> None:
        self._store = store
        self._key_prefix = key_prefix
        self._lasting_prefix = f"{key_prefix}lasting/"
        self._first_seen_seconds: dict[str, float] = {}
        self._lasting_names: set[str] = set()
        self._awaited_names: set[str] = set()
        """Those that were lasting before the start, and may return until `_grace_end_seconds`."""
        self._grace_end_seconds: float | None = None

    def select_lasting_alerts(self, alerts: Iterable[Alert]) -> dict[str, Alert]:
        """Return, by event ID, those of the current `alerts` that have held for long enough."""
        now_seconds = time.monotonic()
        if self._grace_end_seconds is None:
            self._grace_end_seconds = now_seconds + RESTART_GRACE_SECONDS
            self._load_lasting_names()
        alerts_by_name = {f"{alert.session}-{alert.kind}": alert for alert in alerts}
        self._first_seen_seconds = {
            name: self._first_seen_seconds.get(name, now_seconds) for name in alerts_by_name
        }
        lasting_names = {
            name
            for name, seen_seconds in self._first_seen_seconds.items()
            if now_seconds - seen_seconds >= MIN_ALERT_SECONDS or alerts_by_name[name].kind == "not_counted"
        }
        self._awaited_names -= lasting_names
        ended_names = self._lasting_names - lasting_names
        if now_seconds > self._grace_end_seconds:
            ended_names |= self._awaited_names - alerts_by_name.keys()
            self._awaited_names -= ended_names
        for name in ended_names:
            self._record_end(name)
        for name in lasting_names - self._lasting_names:
            alert = alerts_by_name[name]
            is_request = alert.kind == "submission_failed" and alert.reason != STANDING_FAILURE_REASON
            self._store.write(self._lasting_prefix + name, _REQUEST_FAILURE if is_request else b"condition")
            self._store.call_when_durable(lambda: None)  # Otherwise the write waits for the next commit.
        self._lasting_names = lasting_names
        return {f"{name}-{self._read_number(name)}": alerts_by_name[name] for name in lasting_names}

    def _load_lasting_names(self) -> None:
        for key in self._store.list_keys(self._lasting_prefix):
            name = key.removeprefix(self._lasting_prefix)
            if self._store.read(key) == _REQUEST_FAILURE:
                self._record_end(name)
            else:
                self._awaited_names.add(name)

    def _record_end(self, name: str) -> None:
        self._store.write(self._key_prefix + name, b"%d" % (self._read_number(name) + 1))
        self._store.delete_prefix(self._lasting_prefix + name)
        self._store.call_when_durable(lambda: None)

    def _read_number(self, name: str) -> int:
        return int(self._store.read(self._key_prefix + name) or 1)
