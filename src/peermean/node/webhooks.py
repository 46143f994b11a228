"""Tells the owner's servers of open and finished sessions. An event holds no cost and no result.

Events are derived from the sessions, and a delivery is recorded after its 2xx response. Each event therefore
arrives at least once, also across restarts.
"""

import asyncio
import hmac
import logging
import time
from collections.abc import Callable

import aiohttp
import msgspec

from peermean.api.config import Webhook
from peermean.api.documents import SessionInfo, WebhookEvent
from peermean.crypto.hashing import compute_digest
from peermean.errors import UnavailableError
from peermean.node.sessions import SessionService
from peermean.storage.store import Store

REQUEST_TIMEOUT_SECONDS = 10.0
FIRST_RETRY_SECONDS = 1.0
MAX_RETRY_SECONDS = 600.0
MAX_EVENT_AGE_SECONDS = 3 * 86_400
"""After this time, the event of a finished session is dropped."""
MAX_CLOCK_STEP_SECONDS = 7200
"""Each check covers the sessions that finished up to this long before the previous one."""
SIGNATURE_HEADER = "Peermean-Signature"

logger = logging.getLogger(__name__)


class WebhookSender:
    """`error` describes the latest failure. It omits the URL, which may hold a secret."""

    def __init__(
        self,
        webhook: Webhook,
        member_name: str,
        sessions: SessionService,
        store: Store,
        status_listeners: list[Callable[[str], None]],
    ) -> None:
        self.error: str | None = None
        self._webhook = webhook
        self._member_name = member_name
        self._sessions = sessions
        self._store = store
        self._key_prefix = f"webhook/{compute_digest('webhook', webhook.url)[:12].hex()}/"
        self._delivered_until_seconds = 0.0
        self._status_changed = asyncio.Event()
        status_listeners.append(lambda _: self._status_changed.set())

    async def run(self) -> None:
        """Deliver events until cancelled."""
        delay_seconds = FIRST_RETRY_SECONDS
        while True:
            self._status_changed.clear()
            try:
                events = self._list_pending_events()
            except UnavailableError:
                await asyncio.sleep(FIRST_RETRY_SECONDS)
                continue
            # A rejected event must not block the later ones.
            failures = [failure for event in events if (failure := await self._deliver_event(event))]
            self.error = f"webhook: {failures[0]}; undelivered events: {len(failures)}" if failures else None
            if not failures:
                delay_seconds = FIRST_RETRY_SECONDS
                await self._status_changed.wait()
                continue
            logger.warning("webhook delivery failed", extra={"error": self.error})
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, MAX_RETRY_SECONDS)

    def _list_pending_events(self) -> list[WebhookEvent]:
        """A new URL gets no event of a session that finished before it was configured."""
        start_key = f"{self._key_prefix}start"
        if (start := self._store.read(start_key)) is None:
            self._store.write(start_key, start := b"%f" % time.time())
            self._store.call_when_durable(lambda: None)
        now_seconds = time.time()
        rows = self._sessions.find_finished_rows(
            max(float(start), now_seconds - MAX_EVENT_AGE_SECONDS, self._delivered_until_seconds)
        )
        statuses = {row.id.hex(): row.status for row in rows}
        statuses |= {session.id: session.status for session in self._sessions.list_unfinished_sessions()}
        events = [
            self._create_event(self._sessions.get_session(session_id))
            for session_id, status in statuses.items()
            if status in self._webhook.events
            and self._store.read(f"{self._key_prefix}{session_id}-{status}") is None
        ]
        if not events:
            self._delivered_until_seconds = now_seconds - MAX_CLOCK_STEP_SECONDS
        return events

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
        timeout = aiohttp.ClientTimeout(REQUEST_TIMEOUT_SECONDS)
        try:
            async with aiohttp.request(
                "POST", self._webhook.url, data=body, headers=headers, timeout=timeout, allow_redirects=False
            ) as response:
                if response.status // 100 != 2:
                    return f"the server answered with status {response.status}"
        except (aiohttp.ClientError, TimeoutError, ValueError) as error:
            return f"the request failed with {type(error).__name__}"
        self._store.write(self._key_prefix + event.id, b"1")
        self._store.call_when_durable(lambda: None)  # Otherwise the write waits for the next commit.
        return None
