"""Tells the owner's servers of open and finished sessions, and of alerts. An event holds no cost or result.

Events are derived from the sessions and the alerts, and a delivery is recorded after its 2xx response. Each
event therefore arrives at least once while it holds, also across restarts.
"""

import asyncio
import contextlib
import hmac
import logging
import socket
import time
from dataclasses import dataclass

import aiohttp
import msgspec
from aiohttp.abc import AbstractResolver, ResolveResult

from peermean.api.config import Webhook
from peermean.api.documents import SessionInfo, WebhookEvent
from peermean.api.monitoring import ALERT_KINDS, Alert
from peermean.crypto.hashing import compute_digest
from peermean.errors import UnavailableError
from peermean.network.name_lookup import resolve_host
from peermean.node.automation.webhook_alerts import AlertDebouncer
from peermean.node.automation.webhook_baseline import WebhookBaseline, is_open_at_neighbors
from peermean.node.monitoring.alerts import AlertMonitor
from peermean.node.owner.sessions import SessionService
from peermean.node.runtime.engines import EngineGroup
from peermean.storage.store import Store

REQUEST_TIMEOUT_SECONDS = 10.0
ALERT_POLL_SECONDS = 2.0
FIRST_RETRY_SECONDS = 1.0
MAX_RETRY_SECONDS = 600.0
MAX_CONCURRENT_REQUESTS = 16
MAX_EVENT_AGE_SECONDS = 3 * 86_400
"""After this time, the event of a finished session is dropped."""
MAX_CLOCK_STEP_SECONDS = 7200
"""Each check covers the sessions that finished up to this long before the previous one."""
SIGNATURE_HEADER = "Peermean-Signature"

logger = logging.getLogger(__name__)


@dataclass
class _Delivery:
    event: WebhookEvent
    due_seconds: float = 0.0
    """The monotonic time of the next attempt."""
    delay_seconds: float = 0.0
    """The backoff after the latest failure."""
    failure: str | None = None


class _Resolver(AbstractResolver):
    """The default one would queue a lookup per attempt, ahead of those of other webhooks."""

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        families = {ip: socket.AF_INET6 if ":" in ip else socket.AF_INET for ip in await resolve_host(host)}
        return [
            ResolveResult(hostname=host, host=ip, port=port, family=families[ip], proto=0, flags=0)
            for ip in families
        ]

    async def close(self) -> None:
        pass


class WebhookSender:
    """Each event has its own backoff. A session has one request at a time, so its events stay in order."""

    def __init__(
        self,
        webhook: Webhook,
        member_name: str,
        sessions: SessionService,
        store: Store,
        engines: EngineGroup,
        alerts: AlertMonitor,
    ) -> None:
        self._webhook = webhook
        self._member_name = member_name
        self._sessions = sessions
        self._store = store
        self._engines = engines
        self._key_prefix = f"webhook/{compute_digest('webhook', webhook.url)[:12].hex()}/"
        self._alerts = alerts
        self._has_alert_events = not set(ALERT_KINDS).isdisjoint(webhook.events)
        self._debouncer = AlertDebouncer(store, f"{self._key_prefix}number/")
        self._alerts_due_seconds = 0.0
        self._baseline: WebhookBaseline | None = None
        self._created_seconds = time.time()
        self._delivered_until_seconds = 0.0
        self._deliveries: dict[str, _Delivery] = {}
        """The undelivered events by ID."""
        self._requests: dict[str, asyncio.Task[None]] = {}
        """By session ID."""
        self._needs_update = True
        self._wakeup = asyncio.Event()
        engines.status_listeners.append(self._handle_status_change)

    @property
    def error(self) -> str | None:
        """Describes a failure. It omits the URL, which may hold a secret."""
        failures = [delivery.failure for delivery in self._deliveries.values() if delivery.failure]
        return f"webhook: {failures[0]}; undelivered events: {len(failures)}" if failures else None

    async def run(self) -> None:
        """Deliver events until cancelled."""
        try:
            while True:
                self._wakeup.clear()
                for session_id in [key for key, request in self._requests.items() if request.done()]:
                    self._requests.pop(session_id).result()
                if self._needs_update:
                    with contextlib.suppress(UnavailableError):
                        self._needs_update = not self._update_deliveries()
                if self._has_alert_events and time.monotonic() >= self._alerts_due_seconds:
                    with contextlib.suppress(UnavailableError):
                        self._update_alert_deliveries()
                self._start_due_requests()
                is_idle = not (self._needs_update or self._deliveries or self._has_alert_events)
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._wakeup.wait(), None if is_idle else FIRST_RETRY_SECONDS)
        finally:
            for request in self._requests.values():
                request.cancel()
            self._requests.clear()  # The task runs again after an exception.

    def _handle_status_change(self, _session_id: str) -> None:
        self._needs_update = True
        self._wakeup.set()

    def _start_due_requests(self) -> None:
        """First attempts take precedence over retries."""
        now_seconds = time.monotonic()
        due = [delivery for delivery in self._deliveries.values() if delivery.due_seconds <= now_seconds]
        for delivery in sorted(due, key=lambda delivery: delivery.due_seconds):
            session_id = delivery.event.session
            if session_id not in self._requests and len(self._requests) < MAX_CONCURRENT_REQUESTS:
                request = self._requests[session_id] = asyncio.create_task(self._attempt_delivery(delivery))
                request.add_done_callback(lambda _: self._wakeup.set())

    async def _attempt_delivery(self, delivery: _Delivery) -> None:
        delivery.failure = await self._deliver_event(delivery.event)
        if delivery.failure is None:
            self._deliveries.pop(delivery.event.id, None)
            return
        delivery.delay_seconds = min(2 * delivery.delay_seconds or FIRST_RETRY_SECONDS, MAX_RETRY_SECONDS)
        delivery.due_seconds = time.monotonic() + delivery.delay_seconds
        self._needs_update |= delivery.delay_seconds == MAX_RETRY_SECONDS  # The event may have expired.
        logger.warning("webhook delivery failed", extra={"error": self.error})

    def _load_baseline(self) -> tuple[float, WebhookBaseline]:
        """Return the time at which the URL was configured, and the neighbors' progress at that time."""
        start_key = f"{self._key_prefix}start"
        self._baseline = self._baseline or WebhookBaseline(self._store, f"{self._key_prefix}baseline")
        if (start := self._store.read(start_key)) is None:
            self._baseline.add_versions(self._engines.versions)
            self._store.write(start_key, start := b"%f" % self._created_seconds)
            self._store.call_when_durable(lambda: None)
        return float(start), self._baseline

    def _update_deliveries(self) -> bool:
        """Derive the undelivered events. Return False if some of them depend on the neighbors' inventories.

        A new URL gets no event of a session that finished before it was configured.
        """
        statuses = {
            session.id: (session.status, session.roster_version)
            for session in self._sessions.list_unfinished_sessions()
        }
        versions = {version.roster.version: version for version in self._engines.versions}
        if not versions:
            return False
        start_seconds, baseline = self._load_baseline()
        is_settled, now_seconds = baseline.record_inventories(versions.values()), time.time()
        rows = self._sessions.find_finished_rows(
            max(start_seconds, now_seconds - MAX_EVENT_AGE_SECONDS, self._delivered_until_seconds)
        )
        states = {row.id.hex(): (row.status, row.roster_version) for row in rows} | statuses
        deliveries = {}
        for session_id, (status, roster_version) in states.items():
            event_id, version = f"{session_id}-{status}", versions[roster_version]
            if status not in self._webhook.events or self._store.read(self._key_prefix + event_id):
                continue
            if event_id in self._deliveries:
                deliveries[event_id] = self._deliveries[event_id]
                continue
            is_old = baseline.has_finished(version, session_id)
            if is_old:
                continue
            if is_old is None or (status == "open" and not is_open_at_neighbors(version, session_id)):
                is_settled = False
            else:
                deliveries[event_id] = _Delivery(self._create_event(self._sessions.get_session(session_id)))
        self._deliveries = deliveries | {
            key: item for key, item in self._deliveries.items() if item.event.event in ALERT_KINDS
        }
        if is_settled and not deliveries:
            self._delivered_until_seconds = now_seconds - MAX_CLOCK_STEP_SECONDS
        return is_settled

    def _update_alert_deliveries(self) -> None:
        """An alert that has ended is no longer retried."""
        self._alerts_due_seconds = time.monotonic() + ALERT_POLL_SECONDS
        alerts = self._debouncer.select_lasting_alerts(
            alert for alert in self._alerts.list_alerts() if alert.kind in self._webhook.events
        )
        self._deliveries = {
            key: item
            for key, item in self._deliveries.items()
            if key in alerts or item.event.event not in ALERT_KINDS
        }
        for event_id, alert in alerts.items():
            if event_id not in self._deliveries and not self._store.read(self._key_prefix + event_id):
                self._deliveries[event_id] = _Delivery(self._create_alert_event(event_id, alert))

    def _create_alert_event(self, event_id: str, alert: Alert) -> WebhookEvent:
        event = self._create_event(self._sessions.get_session(alert.session))
        return msgspec.structs.replace(event, id=event_id, event=alert.kind, reason=alert.reason)

    def _create_event(self, session: SessionInfo) -> WebhookEvent:
        return WebhookEvent(
            id=f"{session.id}-{session.status}",
            event=session.status,
            member=self._member_name,
            session=session.id,
            topic=session.topic,
            period=session.period,
            closes_at=self._sessions.get_spec(session.id).closes_at,
            reason=session.reason,
        )

    async def _deliver_event(self, event: WebhookEvent) -> str | None:
        """Return the cause of a failure."""
        body, headers = msgspec.json.encode(event), {"Content-Type": "application/json"}
        if self._webhook.secret is not None:
            digest = hmac.digest(self._webhook.secret.encode(), body, "sha256")
            headers[SIGNATURE_HEADER] = f"sha256={digest.hex()}"
        timeout, url = aiohttp.ClientTimeout(REQUEST_TIMEOUT_SECONDS), self._webhook.url
        connector = aiohttp.TCPConnector(resolver=_Resolver())
        try:
            async with (
                aiohttp.ClientSession(connector=connector, timeout=timeout) as session,
                session.post(url, data=body, headers=headers, allow_redirects=False) as response,
            ):
                if response.status // 100 != 2:
                    return f"the server answered with status {response.status}"
        except (aiohttp.ClientError, TimeoutError, ValueError) as error:
            return f"the request failed with {type(error).__name__}"
        self._store.write(self._key_prefix + event.id, b"1")
        self._store.call_when_durable(lambda: None)  # Otherwise the write waits for the next commit.
        return None
