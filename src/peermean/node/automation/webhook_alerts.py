"""Turns alerts, which are conditions, into webhook events with stable IDs."""

import time
from collections.abc import Iterable

from peermean.api.monitoring import Alert
from peermean.storage.store import Store

MIN_ALERT_SECONDS = 20.0
"""A condition that ends sooner, such as a normal submission's `pending`, has no event."""


class AlertDebouncer:
    """An alert that ends and recurs gets the next number in its ID. A restart alone keeps the ID."""

    def __init__(self, store: Store, key_prefix: str) -> None:
        self._store = store
        self._key_prefix = key_prefix
        self._first_seen_seconds: dict[str, float] = {}
        self._lasting_names: set[str] = set()

    def select_lasting_alerts(self, alerts: Iterable[Alert]) -> dict[str, Alert]:
        """Return, by event ID, those of the current `alerts` that have held for long enough."""
        now_seconds = time.monotonic()
        alerts_by_name = {f"{alert.session}-{alert.kind}": alert for alert in alerts}
        self._first_seen_seconds = {
            name: self._first_seen_seconds.get(name, now_seconds) for name in alerts_by_name
        }
        lasting_names = {
            name
            for name, seen_seconds in self._first_seen_seconds.items()
            if now_seconds - seen_seconds >= MIN_ALERT_SECONDS or alerts_by_name[name].kind == "not_counted"
        }
        for name in self._lasting_names - lasting_names:
            self._store.write(self._key_prefix + name, b"%d" % (self._read_number(name) + 1))
            self._store.call_when_durable(lambda: None)  # Otherwise the write waits for the next commit.
        self._lasting_names = lasting_names
        return {f"{name}-{self._read_number(name)}": alerts_by_name[name] for name in lasting_names}

    def _read_number(self, name: str) -> int:
        return int(self._store.read(self._key_prefix + name) or 1)
